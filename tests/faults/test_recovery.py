"""Restarts, lost disks and outages, each as one scenario in the simulator."""

import pytest

from peermean.errors import ConflictError, UnavailableError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.sessions import registry
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.chain_support import wait_for_manifest

MEMBERS = range(12)
SESSION_PREFIXES = ("scratch/", "register/", "admission/", "entry/", "snapshot/")


def get_status(simulation, member, session):
    return simulation.nodes[member].engine.owner.get_status(session.id)


def replace_disk(simulation, member, disk):
    simulation.crash(member)
    simulation.nodes[member].disk = dict(disk)
    simulation.restart(member)


def run_session(simulation, number):
    session = FreightSession(simulation, number, dense=True)
    session.close()
    return session, session.wait_for_result(MEMBERS)


def test_acknowledged_submissions_survive_a_crash_of_every_member():
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    for member in MEMBERS:
        simulation.restart(member)
    session.close()
    assert session.list_counted(session.wait_for_result(MEMBERS)) == list(MEMBERS)


def test_resumed_member_learns_a_missed_announcement_before_the_next_periodic_inventory():
    simulation = Simulation(len(MEMBERS), seed=1)
    earlier_session = FreightSession(simulation, dense=True)
    simulation.pause(5)
    earlier_session.close()
    earlier_session.wait_for_result(simulation.list_live_members())
    missed_session = FreightSession(simulation, 1, dense=True)
    simulation.resume(5)
    simulation.run_for(0.5)
    assert get_status(simulation, 5, missed_session).status == "open"


def test_session_without_a_quorum_is_delayed_with_names_and_resumes():
    simulation = Simulation(len(MEMBERS), seed=2)
    session = FreightSession(simulation, dense=True)
    absent_members = range(6, 12)
    for member in absent_members:
        simulation.crash(member)
    session.close()
    simulation.run_for(40)
    for member in range(6):
        status = get_status(simulation, member, session)
        absent_neighbor = min(set(simulation.roster.neighbors[member]) & set(absent_members))
        assert status.status == "delayed"
        assert simulation.roster.members[absent_neighbor].name in status.reason
    for member in absent_members:
        simulation.restart(member)
    simulation.wait_until_final(session.id, MEMBERS)
    assert len({get_status(simulation, member, session).status for member in MEMBERS}) == 1


def test_refusal_is_agreed_and_survives_restarts_and_a_lost_disk():
    simulation = Simulation(len(MEMBERS), seed=3)
    session = FreightSession(simulation, submitters=range(4), dense=True)
    session.close()
    simulation.wait_until_final(session.id, MEMBERS)
    reason = get_status(simulation, 0, session).reason
    assert reason.startswith("too few inputs: 4 of the required 5")
    for member in MEMBERS:
        simulation.restart(member)
    replace_disk(simulation, 2, {})
    simulation.wait_until_final(session.id, MEMBERS)
    statuses = [get_status(simulation, member, session) for member in MEMBERS]
    assert {(status.status, status.reason) for status in statuses} == {("refused", reason)}


@pytest.mark.parametrize("member", [0, 5])
@pytest.mark.parametrize("is_disk_empty", [True, False])
def test_member_with_a_lost_disk_fetches_all_results_and_is_counted_again(monkeypatch, member, is_disk_empty):
    monkeypatch.setattr(registry, "MAX_UNFINISHED_SESSIONS", 2)  # Catching up then takes several batches.
    simulation = Simulation(len(MEMBERS), seed=4)
    finished = [run_session(simulation, 0)]
    old_disk = {} if is_disk_empty else dict(simulation.nodes[member].disk)
    finished += [run_session(simulation, number) for number in range(1, 4)]
    replace_disk(simulation, member, old_disk)
    for session, result in finished:
        simulation.wait_until_final(session.id, [member])
        assert simulation.get_result(member, session.id) == result
    session, result = run_session(simulation, 4)
    assert session.list_counted(result) == list(MEMBERS)


def test_member_with_a_lost_disk_accepts_no_correction_of_a_counted_input():
    simulation = Simulation(len(MEMBERS), seed=5)
    session = FreightSession(simulation, dense=True)
    old_disk = dict(simulation.nodes[5].disk)
    session.close()
    assert 5 in session.list_counted(session.wait_for_result(MEMBERS))
    replace_disk(simulation, 5, old_disk)
    engine, correction = simulation.nodes[5].engine, session.market.get_submission(6)
    while get_status(simulation, 5, session).status == "open":
        with pytest.raises((UnavailableError, ConflictError)):
            engine.owner.submit_input(session.id, correction, allow_repeat=False)
        simulation.run_for(0.001)


def test_organizer_that_lost_a_partly_spread_announcement_does_not_split_the_members():
    simulation = Simulation(len(MEMBERS), seed=6)
    simulation.run_for(1)
    holder = simulation.roster.neighbors[0][0]
    others = [member for member in MEMBERS if member not in (0, holder)]
    simulation.partition([0, holder], others)
    lost_session = FreightSession(simulation, 0, submitters=[], dense=True)
    simulation.run_until(lambda: simulation.get_status(holder, lost_session.id))
    simulation.run_for(0.1)
    simulation.crash(holder)
    replace_disk(simulation, 0, {})
    simulation.heal()
    session = FreightSession(simulation, 1, dense=True)
    session.close()
    result = session.wait_for_result([0, *others])

    simulation.restart(holder)
    assert session.wait_for_result(MEMBERS) == result
    for member in MEMBERS:
        simulation.submit(member, lost_session.id, lost_session.market.get_submission(member))
    lost_session.close()
    assert lost_session.list_counted(lost_session.wait_for_result(MEMBERS)) == list(MEMBERS)
    replace_disk(simulation, 5, {})
    session.wait_for_result(MEMBERS)
    lost_session.wait_for_result(MEMBERS)


def test_member_with_an_intact_disk_waits_for_unreachable_witnesses_instead_of_abstaining():
    simulation = Simulation(len(MEMBERS), seed=9)
    session = FreightSession(simulation, dense=True)
    member = 5
    wiped, *unreachable = simulation.roster.neighbors[member][-3:]
    simulation.crash(member)
    replace_disk(simulation, wiped, {})
    simulation.partition([member], unreachable)
    simulation.restart(member)
    simulation.run_for(30)
    simulation.heal()
    session.close()
    assert member in session.list_counted(session.wait_for_result(MEMBERS))


def test_member_that_restarts_with_three_neighbors_off_accepts_a_submission():
    simulation = Simulation(len(MEMBERS), seed=10)
    simulation.run_for(1)
    member = 5
    stopped = simulation.roster.neighbors[member][1:4]
    for neighbor in stopped:
        simulation.crash(neighbor)
    simulation.restart(member)
    session = FreightSession(simulation, dense=True, submitters=[])
    calls = [
        simulation.start_submission(item, session.id, session.market.get_submission(item))
        for item in simulation.list_live_members()
    ]
    assert not simulation.nodes[member].engine.owner.is_ready
    simulation.restart(stopped[0])
    simulation.wait_for_acknowledgement(*calls)
    session.close()
    assert member in session.list_counted(session.wait_for_result(simulation.list_live_members()))


@pytest.mark.parametrize(("stopped_count", "has_old_disk"), [(3, True), (4, False)])
def test_member_with_a_doubtful_disk_accepts_no_submission(stopped_count, has_old_disk):
    simulation = Simulation(len(MEMBERS), seed=10)
    member = 5
    old_disk = dict(simulation.nodes[member].disk)
    simulation.run_for(1)
    for neighbor in simulation.roster.neighbors[member][1 : 1 + stopped_count]:
        simulation.crash(neighbor)
    replace_disk(simulation, member, old_disk if has_old_disk else simulation.nodes[member].disk)
    simulation.run_for(20)
    assert not simulation.nodes[member].engine.owner.accepts_submissions


@pytest.mark.parametrize(("wiped_count", "crashed_count"), [(3, 0), (1, 2)])
def test_member_that_cannot_check_its_disk_is_counted_in_later_sessions(wiped_count, crashed_count):
    simulation = Simulation(len(MEMBERS), seed=10)
    simulation.run_for(1)
    member = 5
    neighbors = simulation.roster.neighbors[member]
    simulation.crash(member)
    for neighbor in neighbors[1 : 1 + wiped_count]:
        replace_disk(simulation, neighbor, {})
        simulation.run_for(1)
    for neighbor in neighbors[4 : 4 + crashed_count]:
        simulation.crash(neighbor)
    simulation.restart(member)
    simulation.run_until(lambda: simulation.nodes[member].engine.owner.is_ready, timeout_seconds=150)
    session = FreightSession(simulation, dense=True)
    session.close()
    assert member in session.list_counted(session.wait_for_result(simulation.list_live_members()))


def test_shares_are_erased_after_the_end_even_if_a_member_crashes_first():
    simulation = Simulation(len(MEMBERS), seed=7)
    session = FreightSession(simulation, dense=True)

    def list_session_keys(member):
        return [key for key in simulation.nodes[member].disk if key.startswith(SESSION_PREFIXES)]

    session.close()
    wait_for_manifest(session)
    simulation.crash(3)
    session.wait_for_result([member for member in MEMBERS if member != 3])
    simulation.crash(4)
    assert list_session_keys(3)
    assert list_session_keys(4)
    simulation.restart(3)
    simulation.restart(4)
    simulation.run_for(10)
    assert list(map(list_session_keys, MEMBERS)) == [[]] * len(MEMBERS)


def test_session_closes_on_time_despite_skew():
    simulation = Simulation(len(MEMBERS), seed=8)
    session = FreightSession(
        simulation, dense=True, closes_at=simulation.nodes[0].host.get_unix_seconds() + 10
    )
    for node in simulation.nodes[1:]:
        node.clock_skew_seconds = 600.0 if node.index <= FAULT_BOUND else -600.0
    simulation.run_for(5)
    statuses = [get_status(simulation, member, session).status for member in MEMBERS]
    assert [status == "open" for status in statuses] == [
        node.clock_skew_seconds <= 0 for node in simulation.nodes
    ]
    assert session.list_counted(session.wait_for_result(MEMBERS)) == list(MEMBERS)
