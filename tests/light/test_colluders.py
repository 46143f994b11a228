"""Light members cannot lift a lane over `contributor_threshold`, on the whole engine."""

import pytest

from peermean.protocol.entry.context import EntryContext
from peermean.testing.light_network import LightSimulation

FULL_COUNT, LIGHT_COUNT, VICTIM = 12, 16, 5


@pytest.mark.parametrize(("mode", "light_input_count"), [("protected", 4), ("exact", 4), ("exact", 10)])
def test_lane_with_one_honest_carrier_is_withheld(mode, light_input_count):
    network = LightSimulation(FULL_COUNT, LIGHT_COUNT, seed=1)
    session_id = network.open_session("1", [], mode=mode)
    light_members = network.light_members[:light_input_count]
    submissions = list(map(network.markets[session_id].get_submission, range(FULL_COUNT + LIGHT_COUNT)))
    for member, submission in enumerate(submissions):
        submission.present[:2] = member == VICTIM or member in light_members[:4], member < 5
    network.submit_all(session_id, {member: submissions[member] for member in network.full_members})
    calls = [network.start_light_request(member, session_id, submissions[member]) for member in light_members]
    network.wait_for_acknowledgement(*calls)
    network.finish_session(session_id)
    lanes = network.get_result(0, session_id).lanes
    assert (lanes[0].count, lanes[0].mean, lanes[0].withheld_reason) == (5, None, "too_few_full_members")
    if mode == "exact":  # Only the opened full counter shows that the lane has no light member.
        assert (lanes[1].mean is not None) == (light_input_count == 10)
    assert lanes[2].mean is not None


def test_light_member_that_proves_the_circuit_of_a_full_one_is_rejected(monkeypatch):
    network = LightSimulation(FULL_COUNT, LIGHT_COUNT, seed=1)
    session_id, cheater = network.open_session("1", network.full_members), network.light_members[0]
    get_proof_batch = EntryContext.get_proof_batch

    def select_batch(context, scope):
        is_cheater = context.services.own_index == cheater
        return context.get_batch(scope.session_ids) if is_cheater else get_proof_batch(context, scope)

    monkeypatch.setattr(EntryContext, "get_proof_batch", select_batch)
    call = network.start_light_request(
        cheater, session_id, network.markets[session_id].get_submission(cheater)
    )
    network.run_until(lambda: call.has_ended)
    assert call.error is not None
    counters = [network.nodes[member].engine.services.counters for member in network.full_members]
    assert sum(item["entry_invalid_proofs"] for item in counters) >= 6
    assert network.finish_session(session_id) == list(network.full_members)
