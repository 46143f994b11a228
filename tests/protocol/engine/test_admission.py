"""A session's history is fixed when a member needs the session, and no organizer blocks another."""

import pytest
from msgspec.structs import replace

from peermean.errors import LimitExceededError
from peermean.protocol.chain.admission import AdmissionRequest
from peermean.protocol.chain.values import Agenda
from peermean.protocol.core.frames import encode
from peermean.protocol.sessions import registry
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.engine_adapter import describe_frame
from tests.protocol.engine.support import MEMBER, get_stage, run_on_member
from tests.protocol.transfer_support import create_announcement_reply, create_spec, inject_frames

MEMBERS = list(range(9))


@pytest.fixture
def network():
    return CheckedNetwork(len(MEMBERS), seed=1, organizer_count=2)


def announce_series(network, count):
    session_ids = [network.announce_session(mode="protected")]
    for _ in range(count - 1):
        market = network.markets[session_ids[-1]].advance_period()
        session_ids.append(network.announce_session(market=market, mode="protected"))
    network.simulation.run_for(1.0)
    return session_ids


def run_session(network, session_id):
    """Return the ID of the session's history."""
    network.commit_inputs(session_id, MEMBERS)
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == MEMBERS
    return network.simulation.get_result(0, session_id).history_session


def list_admitted(network, session_ids):
    return [item for item in session_ids if get_stage(network, MEMBER, item) is not None]


def test_series_that_is_announced_ahead_has_each_predecessor_as_its_history(network):
    session_ids, history_ids = announce_series(network, 3), []
    for index, session_id in enumerate(session_ids):
        assert list_admitted(network, session_ids[index:]) == [session_id]  # No submission awaits a slot.
        history_ids.append(run_session(network, session_id))
        network.simulation.run_for(1.0)
    assert history_ids == [None, *session_ids[:-1]]
    assert {network.get_status(MEMBER, item).early_submitter for item in session_ids} == {None}


def test_organizer_that_announces_in_reverse_order_fixes_only_one_history(network):
    last_id, second_id, first_id = announce_series(network, 3)
    assert [run_session(network, item) for item in (first_id, second_id, last_id)] == [None, first_id, None]


@pytest.mark.parametrize("is_request_lost", [False, True])
def test_submission_admits_a_concurrent_session_and_names_its_member(network, is_request_lost):
    simulation, (_, session_id) = network.simulation, announce_series(network, 2)
    started_at_seconds = simulation.now_seconds
    if is_request_lost:
        stop_dropping = simulation.drop_frames(
            lambda *frame: describe_frame(frame[2])[0] == "AdmissionRequest"
        )
        simulation.call_later(0.5, stop_dropping)
    network.commit_inputs(session_id, [MEMBER])
    assert simulation.now_seconds - started_at_seconds < 0.5 + 2 * is_request_lost
    simulation.restart(0)
    names = {network.get_status(member, session_id).early_submitter for member in MEMBERS}
    assert names == {network.roster.members[MEMBER].name}


def test_deferred_session_is_refused_at_its_close(network):
    _, session_id = announce_series(network, 2)
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == []


@pytest.mark.parametrize("forgery", ["no request", "signature", "other session"])
def test_coordinator_cannot_admit_a_deferred_session_in_another_name(network, forgery):
    _, deferred_id, needed_id = announce_series(network, 3)
    leader = network.get_engine(0).chain.head.agreement.consensus.clock.leader
    agreement, key = network.get_engine(leader).chain.head.agreement, bytes.fromhex(deferred_id)
    build_value = agreement.build_value

    def forge_value():
        if (value := build_value()) is None:
            return None
        (request,), admission = value.agenda.requests, value.admissions[-1]
        requests = {"signature": (replace(request, session_id=key),), "other session": (request,)}
        participant = replace(admission.participant, session_id=key)
        requester = request.member if forgery == "signature" else None
        return replace(
            value,
            agenda=Agenda((participant,), requests=requests.get(forgery, ())),
            admissions=(
                *value.admissions[:-1],
                replace(admission, participant=participant, requester=requester),
            ),
        )

    agreement.build_value = forge_value
    network.commit_inputs(needed_id, [MEMBER])
    assert agreement.proposed_views == {0, 1}
    assert list_admitted(network, [deferred_id]) == []


@pytest.mark.parametrize("member", [-1, 0, len(MEMBERS)])
def test_forged_request_is_a_violation(network, member):
    _, session_id = announce_series(network, 2)
    frame = encode(AdmissionRequest(bytes.fromhex(session_id), member, bytes(64)))
    run_on_member(network, MEMBER, lambda engine: engine.receive_frames(0, [frame, frame]))
    assert network.get_engine(MEMBER).counters["protocol_violations"] == 1  # The sender is muted for a round.
    network.simulation.run_for(2.0)
    assert list_admitted(network, [session_id]) == []


def test_announcement_beyond_the_organizers_sums_is_refused_until_a_session_ends(network, monkeypatch):
    monkeypatch.setattr(registry, "MAX_UNFINISHED_SUMS", 8)
    first_id, _ = announce_series(network, 2)
    with pytest.raises(LimitExceededError, match=r"has 4 separately opened sums.* leave 0 of"):
        network.announce_session()
    network.open_session(organizer=1)
    run_session(network, first_id)
    network.announce_session()


def test_cheating_organizer_has_no_more_sums_admitted_and_blocks_no_other(network, monkeypatch):
    monkeypatch.setattr(registry, "MAX_UNFINISHED_SUMS", 8)
    simulation = network.simulation
    for sequence in range(3):
        spec = replace(create_spec(sequence, lane_count=4), topic=f"topic {sequence}")
        inject_frames(
            simulation, 1, MEMBER, create_announcement_reply(simulation, sequence, spec, organizer=1)
        )
    simulation.run_for(5.0)
    session_ids = [status.id for status in network.get_engine(0).owner.list_sessions()]
    assert (len(session_ids), len(list_admitted(network, session_ids))) == (3, 2)
    network.commit_inputs(network.announce_session(), MEMBERS)
