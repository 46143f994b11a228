"""Sessions without faults, from the announcement to the deletion of the shares."""

import pytest

from peermean.protocol.chain.refusals import CANCELLATION_REASON
from peermean.protocol.chain.transitions import (
    SESSION_TRANSITIONS,
    SessionEvent,
    SessionStage,
    get_next_stage,
)
from peermean.protocol.register.records import LocalUsageError
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.resources import Resources
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.protocol.engine.support import (
    MEMBER,
    MEMBER_COUNT,
    MEMBERS,
    OTHERS,
    close_without_decision,
    drop_frames,
    get_frame_name,
    get_input_state,
    get_slot_number,
    get_stage,
    run_on_member,
    wait_for_stage,
)


@pytest.fixture
def network():
    return CheckedNetwork(MEMBER_COUNT, seed=1)


@pytest.mark.parametrize(("member_count", "outbound_only_share"), [(9, 0), (20, 0.25), (64, 0)])
def test_every_member_is_counted(member_count, outbound_only_share):
    network = CheckedNetwork(
        member_count, seed=1, resources=Resources(outbound_only_share=outbound_only_share)
    )
    session_id = network.open_session()
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == list(range(member_count))
    assert decode_outcome(network.get_engine(0).owner.get_outcome(session_id)).format_version == 6
    assert network.count_events("protocol_violations") == 0


def test_no_receipt_precedes_the_admission(network):
    frame_names = set()
    network.simulation.frame_listeners.append(
        lambda *frame: frame_names.add(get_frame_name(network, frame[2]))
    )
    stop_dropping = drop_frames(network, "Vote")
    session_id = network.announce_session()
    network.wait_until_known(session_id, MEMBERS)
    call = network.submit_input(MEMBER, session_id)
    network.simulation.run_for(2)
    assert "Proposal" in frame_names
    assert "Receipt" not in frame_names
    assert get_input_state(network, session_id) == "pending"
    stop_dropping()
    network.wait_for_acknowledgement(call)
    assert "Receipt" in frame_names


def test_admission_fixes_the_history(network):
    market, fields = (
        generate_market(MEMBER_COUNT, 4, 1, True),
        {"mode": "protected", "statistics": ["mean", "median"]},
    )
    first_id = network.open_session(market=market, **fields)
    concurrent_id = network.open_session(market=(market := market.advance_period()), **fields)
    for session_id in (first_id, concurrent_id):
        network.close_session(session_id)
        assert network.wait_for_result(session_id) == MEMBERS
        assert network.simulation.get_result(0, session_id).history_session is None
    later_id = network.open_session(market=market.advance_period(), **fields)
    network.close_session(later_id)
    assert network.wait_for_result(later_id) == MEMBERS
    assert network.simulation.get_result(0, later_id).history_session == concurrent_id
    assert sorted(network.history.sessions[later_id].report_digests) == MEMBERS


def test_sessions_with_linked_prices_share_a_slot_but_not_their_votes(network):
    session_ids = [network.open_session()]
    for seed in (1, 2):
        market = generate_market(MEMBER_COUNT, 4, seed, True)
        constraint = {"terms": dict.fromkeys(market.lane_names[:2], 1), "max": 10**6}
        session_ids.append(
            network.open_session(market=market, objective={"type": "quadratic", "constraints": [constraint]})
        )
    close_without_decision(network, *session_ids)()
    slot = network.get_engine(0).chain.head
    for session_id in session_ids:
        assert network.wait_for_result(session_id) == MEMBERS
        assert get_slot_number(network, session_id) == slot.number
    assert all(lane.price for lane in network.simulation.get_result(0, session_ids[2]).lanes)
    assert len({run.price_agreement.role for run in slot.runs[1:]}) == 2


def test_too_few_inputs_are_refused_without_an_opening(network):
    session_id = network.open_session(submitters=[1, 2])
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == []
    assert network.get_status(0, session_id).reason.startswith("too few inputs: 2 of the required")
    assert network.count_events("milliseconds_in_frozen") == 0


@pytest.mark.parametrize("is_admitted", [False, True])
def test_cancellation_releases_the_period(network, is_admitted):
    session_id = (network.open_session if is_admitted else network.announce_session)(period="may")
    run_on_member(network, 0, lambda engine: engine.owner.cancel_session(session_id))
    network.history.record_cancellation(session_id, is_binding=True)
    assert network.wait_for_result(session_id) == []
    assert network.get_status(MEMBER, session_id).reason == CANCELLATION_REASON
    successor_id = network.open_session(period="may")
    network.close_session(successor_id)
    assert network.wait_for_result(successor_id) == MEMBERS


def test_closes_at_needs_most_clocks_but_not_the_organizer(network):
    session_id = network.open_session(OTHERS, closes_at=UNIX_EPOCH_SECONDS + 10)
    network.simulation.crash(0)
    network.simulation.nodes[1].clock_skew_seconds = 60
    network.simulation.run_for(3)
    assert get_stage(network, 1, session_id) is SessionStage.OPEN
    network.commit_inputs(session_id, [MEMBER])
    assert network.wait_for_result(session_id) == MEMBERS


@pytest.mark.parametrize("grace_seconds", [0, 5])
def test_grace_period_lets_a_request_in_flight_complete(network, grace_seconds):
    session_id = network.open_session(OTHERS, grace_seconds=grace_seconds)
    call = network.submit_input(MEMBER, session_id)
    network.simulation.run_for(2 * network.simulation.max_delay_seconds)
    network.simulation.partition([MEMBER], OTHERS)
    network.close_session(session_id)
    network.simulation.run_for(1)
    network.simulation.heal()
    assert network.wait_for_result(session_id) == (MEMBERS if grace_seconds else OTHERS)
    assert call.has_ended
    assert call.is_acknowledged == bool(grace_seconds)


def test_session_without_totals_holds_up_no_other_of_its_slot(network):
    waiting_id, *other_ids = session_ids = [network.open_session() for _ in range(3)]
    held_calls = []
    for member in MEMBERS:
        slot = network.get_engine(member).chain.head

        def hold_totals(session_id, totals, member=member, add_totals=slot.add_totals):
            if session_id.hex() == waiting_id:
                held_calls.append((member, lambda _: add_totals(session_id, totals)))
            else:
                add_totals(session_id, totals)

        slot.add_totals = hold_totals
    close_without_decision(network, *session_ids)()
    later_id = network.open_session()
    network.close_session(later_id)
    for session_id in (later_id, *other_ids):
        assert network.wait_for_result(session_id) == MEMBERS
    assert not network.get_status(0, waiting_id).is_final
    for member, add_totals in held_calls:
        run_on_member(network, member, add_totals)
    assert network.wait_for_result(waiting_id) == MEMBERS
    assert len({get_slot_number(network, session_id) for session_id in session_ids}) == 1


def test_session_without_a_quorum_is_delayed_with_a_reason(network):
    session_id = network.open_session()
    for member in MEMBERS[5:]:
        network.simulation.pause(member)
    network.close_session(session_id)
    wait_for_stage(network, session_id, SessionStage.FROZEN)
    network.simulation.run_for(6)
    status = network.get_status(0, session_id)
    assert (status.status, status.phase, status.input_state) == ("delayed", "agreement", "committed")
    assert "too few holders have reported" in status.reason
    for member in MEMBERS[5:]:
        network.simulation.resume(member)
    assert network.wait_for_result(session_id) == MEMBERS


@pytest.mark.parametrize("is_restarted", [False, True])
def test_outcome_deletes_the_shares(network, is_restarted):
    def list_key_kinds():
        return {key.split("/")[0] for node in network.simulation.nodes for key in node.disk}

    network.simulation.run_for(1)
    initial_kinds, session_id = list_key_kinds(), network.open_session()
    assert {"register", "admission"} <= list_key_kinds()
    network.close_session(session_id)
    network.wait_for_result(session_id)
    if is_restarted:
        assert "register" in list_key_kinds()
        for member in MEMBERS:
            network.simulation.restart(member)
    network.simulation.run_for(5)
    permanent_kinds = {
        "announcement",
        "announcement-counts",
        "counted-versions",
        "decision",
        "finished",
        "lock",
        "outcome",
    }
    assert list_key_kinds() - initial_kinds == permanent_kinds | {"period", "result-count", "submission"}


def test_illegal_event_raises():
    with pytest.raises(LocalUsageError, match="TOTALS_COMPLETED is illegal in stage OPEN"):
        get_next_stage(SESSION_TRANSITIONS, SessionStage.OPEN, SessionEvent.TOTALS_COMPLETED)
