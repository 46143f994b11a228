"""A session gets its topic's newest history, whatever its organizer and its coordinator claim."""

import pytest
from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.protocol.components.runtime import MAX_REQUESTS_PER_ROUND
from peermean.protocol.core.frames import (
    HistoryOffer,
    HistoryRecordRequest,
    HistoryReply,
    HistoryRequest,
)
from peermean.protocol.core.participant import Participant
from peermean.protocol.sessions.history import compute_summary_digest
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics.names import normalize_name
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.chain_support import (
    MEMBERS,
    create_simulation,
    deliver_frames,
    get_coordinator,
)
from tests.protocol.frame_support import decode_frame


@pytest.fixture
def simulation():
    return create_simulation()


def run_period(simulation, number, **fields):
    session = FreightSession(simulation, number, **fields)
    session.close()
    simulation.wait_until_final(session.id, simulation.list_live_members())
    return session


def test_next_period_uses_the_history_and_a_member_without_it_fetches_it(simulation):
    first = run_period(simulation, 0)
    simulation.run_for(5)
    simulation.nodes[(get_coordinator(simulation) + 1) % len(MEMBERS)].host.delete_prefix("lock/history/")
    second = FreightSession(simulation, 1)
    second.close()
    result = second.wait_for_result(MEMBERS)
    assert (len(result.counted), result.history_session) == (len(MEMBERS), first.id)


def forge_admission(simulation, history=None):
    """Make the next coordinator name the result of the session `history`, or none. Return its agreement."""
    agreement = simulation.nodes[get_coordinator(simulation)].engine.chain.head.agreement
    history_id, digests = b"", ()
    if history:  # Reading the member's record instead would end its deferral.
        roster, owner = simulation.roster, simulation.nodes[0].engine.owner
        summary = verify_outcome(roster, owner.get_outcome(history.id)).compute_summary(roster)
        history_id, digests = bytes.fromhex(history.id), (compute_summary_digest(summary),)
    build_value = agreement.build_value

    def forge_value():
        if value := build_value():
            participant = Participant(value.agenda.participants[0].session_id, history_id, (), digests)
            admission = replace(value.admissions[-1], participant=participant)
            agenda = replace(value.agenda, participants=(participant,))
            return replace(value, agenda=agenda, admissions=(*value.admissions[:-1], admission))
        return None

    agreement.build_value = forge_value
    return agreement


@pytest.mark.parametrize("has_old_history", [False, True])
def test_coordinator_cannot_choose_an_old_or_empty_history(simulation, has_old_history):
    first, second = run_period(simulation, 0), run_period(simulation, 1)
    agreement = forge_admission(simulation, first if has_old_history else None)
    assert run_period(simulation, 2).wait_for_result(MEMBERS).history_session == second.id
    assert agreement.proposed_views == {0, 1}


def test_coordinator_cannot_name_a_deferred_history_of_another_topic(simulation):
    """No member could load it after a restart, so the admitted session might never end."""
    other = FreightSession(simulation, 0, submitters=())
    other.id = simulation.announce(replace(other.spec, topic="other"))
    simulation.submit_all(other.id, {member: other.market.get_submission(member) for member in MEMBERS})
    other.close()
    simulation.wait_until_final(other.id, MEMBERS)
    agreement = forge_admission(simulation, other)
    session = FreightSession(simulation, 1)
    for member in MEMBERS:
        simulation.restart(member)
    session.close()
    result = session.wait_for_result(MEMBERS)
    assert (len(result.counted), result.history_session) == (len(MEMBERS), None)
    assert agreement.proposed_views == {0, 1}


def test_result_of_few_members_is_no_history():
    simulation = Simulation(24, seed=1)
    first = FreightSession(simulation, 0, submitters=range(5))
    first.close()
    first.wait_for_result(range(24))
    assert simulation.nodes[1].engine.lifecycle.histories.get_latest_id(first.spec.topic) == b""


def test_history_requests_count_toward_the_quota_of_catch_up_frames(simulation, monkeypatch):
    session = FreightSession(simulation)
    session.close()
    session.wait_for_result(MEMBERS)
    sent_frames = []
    monkeypatch.setattr(simulation.nodes[1].host, "send_frame", lambda _, frame: sent_frames.append(frame))
    request = HistoryRequest(compute_digest("topic", normalize_name(session.spec.topic)), b"")
    deliver_frames(simulation, 1, *[request] * (3 * MAX_REQUESTS_PER_ROUND))
    reply_count = sum(isinstance(decode_frame(frame), HistoryOffer) for frame in sent_frames)
    assert 0 < reply_count <= MAX_REQUESTS_PER_ROUND


def test_record_requests_count_toward_the_quota_of_catch_up_frames(simulation, monkeypatch):
    session = FreightSession(simulation)
    session.close()
    session.wait_for_result(MEMBERS)
    sent_frames = []
    monkeypatch.setattr(simulation.nodes[1].host, "send_frame", lambda _, frame: sent_frames.append(frame))
    request = HistoryRecordRequest(compute_digest("topic", normalize_name(session.spec.topic)), b"")
    deliver_frames(simulation, 1, *[request] * (3 * MAX_REQUESTS_PER_ROUND))
    reply_count = sum(isinstance(decode_frame(frame), HistoryReply) for frame in sent_frames)
    assert 0 < reply_count <= MAX_REQUESTS_PER_ROUND
