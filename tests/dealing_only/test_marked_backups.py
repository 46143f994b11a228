"""The mark in a backup exposes restores of which the witnesses alone show nothing."""

import pytest

from peermean.protocol.liveness.rollback_detector import RESTORED_KEY
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_guest_inputs import GUEST, NEIGHBORS
from tests.faults.test_recovery import replace_disk
from tests.faults.test_stale_inputs import MEMBER, MEMBERS, change_input, get_owner
from tests.protocol.absence_support import MEMBER_COUNT, create_retry_engine

pytestmark = pytest.mark.dealing_only

MARK = {RESTORED_KEY: b"1"}


def restore_all(simulation, disks):
    for member in MEMBERS:
        simulation.crash(member)
    for member in MEMBERS:
        replace_disk(simulation, member, disks[member])


def create_mark_cases(reason):
    unmarked = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return [pytest.param(MARK, id="marked"), pytest.param({}, id="unmarked", marks=unmarked)]


@pytest.mark.parametrize("mark", create_mark_cases("a joint restore of plain copies revives the input"))
def test_joint_restore_revives_no_withdrawn_input(mark):
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    simulation.run_for(1)
    disks = [node.disk | mark for node in simulation.nodes]
    simulation.run_until(change_input(session, None).copy)
    restore_all(simulation, disks)
    for member in set(MEMBERS) - {MEMBER}:
        simulation.submit(member, session.id, session.market.get_submission(member))
    simulation.run_for(1)
    session.close()
    assert session.list_counted(session.wait_for_result(MEMBERS)) == sorted(set(MEMBERS) - {MEMBER})


def test_joint_restore_during_a_slot_does_not_stop_the_chain():
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    session.close()
    simulation.run_until(
        lambda: get_owner(simulation).get_status(session.id).phase == "agreement", step_seconds=0.001
    )
    restore_all(simulation, [node.disk | MARK for node in simulation.nodes])
    simulation.wait_until_final(session.id, MEMBERS)


def test_first_submissions_need_no_witness_once_a_restored_member_has_been_counted():
    simulation = Simulation(len(MEMBERS), seed=1)
    replace_disk(simulation, MEMBER, simulation.nodes[MEMBER].disk | MARK)
    session, later_session = FreightSession(simulation), FreightSession(simulation, 1, submitters=[])
    assert get_owner(simulation).may_have_earlier_input(later_session.id)
    for item in (session, FreightSession(simulation, 2)):
        item.close()
        item.wait_for_result(MEMBERS)
        simulation.run_for(5)
    assert not get_owner(simulation).may_have_earlier_input(later_session.id)


@pytest.mark.parametrize("mark", create_mark_cases("the second submission is taken for a first one"))
def test_replacement_of_a_counted_first_submission_that_no_neighbor_recorded_is_not_acknowledged(mark):
    engines = dict.fromkeys(range(MEMBER_COUNT), create_retry_engine())
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=engines)
    node, uninformed = simulation.nodes[GUEST], NEIGHBORS[:6]
    informed = set(range(MEMBER_COUNT)) - {GUEST, *uninformed}
    session = FreightSession(simulation, dense=True, submitters=informed)
    simulation.run_for(3)
    disk = node.disk | mark
    simulation.partition(uninformed, informed | {GUEST})
    simulation.submit(GUEST, session.id, session.market.get_submission(GUEST))
    simulation.run_for(10)
    session.close()
    if GUEST not in session.list_counted(session.wait_for_result([0])):
        pytest.fail("the guest was not counted")
    replace_disk(simulation, GUEST, disk)
    simulation._blocked_links.clear()
    simulation.partition([GUEST, *uninformed], informed)
    simulation.run_for(10)
    simulation.restart(GUEST)
    simulation.run_until(lambda: node.engine.owner.accepts_submissions)
    owner, acknowledgements = node.engine.owner, []
    is_replacement = owner.may_have_earlier_input(session.id)
    simulation.submit(GUEST, session.id, session.market.get_submission(0))
    owner.call_when_input_witnessed(session.id, lambda: acknowledgements.append(True))
    simulation.run_for(10)
    assert is_replacement
    assert not acknowledgements
