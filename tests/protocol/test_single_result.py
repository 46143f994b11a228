"""No proposal, and no order of frames and restarts, opens a session twice or stalls it."""

import pytest
from msgspec.structs import replace

from peermean.protocol.core.frames import (
    AnnouncementReply,
    encode,
)
from peermean.protocol.sessions.announcement import sign_announcement
from peermean.statistics.spec import encode_spec
from peermean.testing.scenario import FreightSession
from tests.protocol.chain_support import (
    MEMBERS,
    assert_all_counted,
    close_in_one_slot,
    create_sessions,
    create_simulation,
    deliver_frames,
    filter_frames,
    list_statuses,
    record_openings,
    wait_for_manifest,
)


@pytest.fixture
def simulation():
    return create_simulation()


@pytest.fixture
def openings(monkeypatch):
    return record_openings(monkeypatch)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_restart_after_fetching_one_outcome_of_a_slot_opens_no_other_again(seed, monkeypatch, openings):
    simulation = create_simulation(seed)
    fetched, hidden = create_sessions(simulation, 2, mode="protected")

    def reveals_certificate(source, destination, type_name, subject_id):
        return type_name == "ResultAnnouncement" or (type_name, subject_id.hex()) == (
            "OutcomeReply",
            hidden.id,
        )

    with monkeypatch.context() as patch:
        filter_frames(simulation, patch, reveals_certificate)
        close_in_one_slot(fetched, hidden)
        simulation.wait_until_final(fetched.id, MEMBERS)
    collectors = [member for member in MEMBERS if simulation.get_status(member, hidden.id) == "done"]
    assert 1 <= len(collectors) <= 3
    first_result, others = simulation.get_result(collectors[0], hidden.id), set(MEMBERS) - set(collectors)
    for member in MEMBERS:
        (simulation.restart if member in others else simulation.crash)(member)
    simulation.wait_until_final(hidden.id, others)
    assert all(simulation.get_result(member, hidden.id) == first_result for member in others)
    assert len(openings[hidden.id]) == 1


def test_member_that_skips_a_slot_joins_it_later(simulation, monkeypatch):
    """One slot cannot finish while two later ones do. Then its quorum needs the members that were away."""
    first, *later_sessions = create_sessions(simulation, 3)
    away_members, consensus_id = [4, 5], simulation.nodes[0].engine.chain.head.context.consensus_id
    for member in away_members:
        simulation.crash(member)
    first.close()
    wait_for_manifest(first)
    with monkeypatch.context() as patch:
        filter_frames(simulation, patch, lambda _, __, *description: description == ("Vote", consensus_id))
        for session in later_sessions:
            session.close()
            session.wait_for_result(simulation.list_live_members())
    assert "done" not in list_statuses(simulation, first, simulation.list_live_members())
    for member in MEMBERS:
        (simulation.restart if member < simulation.roster.quorum else simulation.crash)(member)
    simulation.restart(MEMBERS[-1])
    first.wait_for_result(simulation.list_live_members())


def test_empty_disk_continues_from_the_latest_decision_and_joins_an_older_open_session(simulation):
    old_session = FreightSession(simulation, 100, dense=True, organizer=2)
    for number in range(3):
        session = FreightSession(simulation, number, dense=True, organizer=2)
        session.close()
        assert_all_counted([session])
    simulation.run_for(5)
    assert all(sum(key.startswith("decision/") for key in node.disk) == 1 for node in simulation.nodes)
    simulation.crash(5)
    simulation.nodes[5].disk = {}
    simulation.restart(5)
    simulation.submit(5, old_session.id, old_session.market.get_submission(5))
    sessions = [FreightSession(simulation, 50, dense=True), old_session]
    for session in sessions:
        session.close()
    assert_all_counted(sessions)


def test_two_announcements_with_one_sequence_number_are_each_opened_once(simulation, openings):
    first = FreightSession(simulation, 0, dense=True, mode="protected")
    fork = sign_announcement(
        simulation.roster, simulation.identities[0], 0, encode_spec(replace(first.spec, period="1"))
    )
    deliver_frames(simulation, 0, AnnouncementReply((encode(fork),)))
    fork_id = fork.compute_session_id(simulation.roster).hex()
    for member in MEMBERS:
        simulation.submit(member, fork_id, first.market.get_submission(member))
    for session_id in (fork_id, first.id):
        simulation.close(session_id)
        simulation.wait_until_final(session_id, MEMBERS)
    assert [len(openings[session_id]) for session_id in (fork_id, first.id)] == [1, 1]
    engine = simulation.nodes[5].engine
    assert all(map(engine.chain.eligibility.may_be_consumed, engine.lifecycle.registry.list_records()))


@pytest.mark.parametrize("has_cancellation", [False, True])
def test_close_from_a_minority_partition_finishes_later(simulation, has_cancellation):
    early_session, late_session, cancelled_session = create_sessions(simulation, 3)
    minority, node = [1, 4], simulation.nodes[2]
    majority = sorted(set(MEMBERS) - set(minority))
    simulation.partition(minority, majority)
    if has_cancellation:
        node.execute(node.host, lambda: node.engine.owner.cancel_session(cancelled_session.id))
    early_session.close()
    late_session.close()
    early_session.wait_for_result(majority)
    for member in MEMBERS[9:]:  # The quorum now needs the minority.
        simulation.crash(member)
    simulation.heal()
    late_session.wait_for_result(MEMBERS[:9])
