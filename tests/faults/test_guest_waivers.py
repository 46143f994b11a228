"""A witnessed waiver replaces the holders' answers, so no process may deal that input as a guest."""

import pytest

from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_guest_inputs import GUEST, NEIGHBORS, lose_guest_dealing, withdraw_input
from tests.faults.test_recovery import replace_disk
from tests.protocol.absence_support import MEMBER_COUNT, ROSTER, create_retry_engine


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
