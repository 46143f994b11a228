"""A witnessed waiver replaces the holders' answers, so no process may deal that input as a guest."""

import pytest

from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_guest_inputs import GUEST, NEIGHBORS, lose_guest_dealing, withdraw_input
from tests.faults.test_recovery import replace_disk
from tests.protocol.absence_support import MEMBER_COUNT, ROSTER, create_retry_engine

pytestmark = pytest.mark.dealing_only


def waive_guest_entries(session):
    node = session.simulation.nodes[GUEST]
    session.simulation.run_until(lambda: node.engine.owner.is_ready)
    session.simulation.run_for(2)
    lifecycle = node.engine.lifecycle
    record = lifecycle.registry.unfinished[bytes.fromhex(session.id)]
    node.execute(node.host, lambda: lifecycle.guest_check.waive_guest_entries(record))
    session.simulation.run_for(2)


@pytest.mark.parametrize("state", ["witnessed", "absent", "unwitnessed", "restored"])
def test_only_a_witnessed_waiver_on_a_current_disk_replaces_three_absent_holders(state):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, dense=True)
    simulation.run_for(5)
    if state == "unwitnessed":
        simulation.partition([GUEST], NEIGHBORS)
    if state != "absent":
        waive_guest_entries(session)
    disk = dict(simulation.nodes[GUEST].disk)
    if state == "restored":
        simulation.run_until(withdraw_input(session).copy)
    for holder in sorted(set(ROSTER.neighbors[NEIGHBORS[0]]) - {0, GUEST, *NEIGHBORS})[:3]:
        simulation.crash(holder)
    replace_disk(simulation, GUEST, disk)
    simulation.heal()
    acknowledgements = withdraw_input(session)
    simulation.run_for(10)
    assert bool(acknowledgements) == (state == "witnessed")


@pytest.mark.parametrize("is_waived", [False, True])
def test_waived_input_is_not_dealt_as_a_guest(is_waived):
    engines = dict.fromkeys(range(MEMBER_COUNT), create_retry_engine())
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=engines)
    session = FreightSession(simulation, dense=True)
    if is_waived:
        waive_guest_entries(session)
    simulation.partition(NEIGHBORS[:6], set(range(MEMBER_COUNT)) - set(NEIGHBORS[:6]))
    simulation.run_for(10)
    session.close()
    assert (GUEST in session.list_counted(session.wait_for_result([0]))) != is_waived


def test_disk_from_before_a_guest_entry_cannot_waive_it():
    session, _, _ = lose_guest_dealing(is_disk_empty=False)
    waive_guest_entries(session)
    acknowledgements = withdraw_input(session)
    session.simulation.run_for(10)
    assert not acknowledgements


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_waiver_acknowledges_no_input_that_another_disk_has_dealt_as_a_guest(is_disk_empty):
    engines = dict.fromkeys(range(MEMBER_COUNT), create_retry_engine())
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=engines)
    session, uninformed = FreightSession(simulation, dense=True), NEIGHBORS[:6]
    informed = set(range(MEMBER_COUNT)) - {GUEST, *uninformed}
    other_disk = {} if is_disk_empty else dict(simulation.nodes[GUEST].disk)
    waive_guest_entries(session)
    waived_disk = dict(simulation.nodes[GUEST].disk)

    # Five neighbors answer the disk check, and are disconnected before it ends.
    simulation.partition([GUEST], NEIGHBORS[5:])
    replace_disk(simulation, GUEST, other_disk)
    simulation.run_for(5)
    simulation.heal()
    simulation.partition(uninformed, informed | {GUEST})
    simulation.run_until(lambda: simulation.nodes[GUEST].engine.owner.is_ready)
    simulation.submit(GUEST, session.id, session.market.get_submission(GUEST))
    simulation.run_for(10)
    session.close()
    is_counted = GUEST in session.list_counted(session.wait_for_result([0]))

    replace_disk(simulation, GUEST, waived_disk)
    simulation._blocked_links.clear()
    simulation.partition([GUEST, *uninformed], informed)
    acknowledgements = withdraw_input(session)
    simulation.run_for(10)
    assert not (is_counted and acknowledgements)


def test_guest_with_a_waiver_is_counted_in_the_other_sessions_of_its_batch():
    engines = dict.fromkeys(range(MEMBER_COUNT), create_retry_engine())
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=engines)
    sessions = [FreightSession(simulation, number=number, dense=True) for number in range(2)]
    waive_guest_entries(sessions[0])
    simulation.partition(NEIGHBORS[:6], set(range(MEMBER_COUNT)) - set(NEIGHBORS[:6]))
    simulation.run_for(10)
    for session in sessions:
        session.close()
    assert [GUEST in item.list_counted(item.wait_for_result([0])) for item in sessions] == [False, True]
