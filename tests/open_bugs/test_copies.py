"""Copies of a node's memory or disk that pass for the original, and current backups that do not."""

from unittest.mock import Mock

from peermean.testing.engine_adapter import describe_frame
from peermean.testing.scenario import FreightSession
from tests.faults.test_marked_backups import MARK, list_version2_disks, restore_all
from tests.faults.test_stale_inputs import change_input, close_and_check_counted
from tests.open_bugs.support import MEMBER, create_simulation, parametrize_trigger
from tests.protocol.closing.network import create_session
from tests.protocol.test_concurrent_copies import create_copy, request_vote


@parametrize_trigger("is_clone", False, True, "a clone of a process shares its epoch and its counter")
def test_two_processes_of_a_member_vote_once(monkeypatch, is_clone):
    """Two processes with the same disk, random bytes and frames have the same memory."""
    simulation, send_vote = create_simulation(), Mock()
    simulation.run_for(2.5)
    original, copy = simulation.nodes[MEMBER], create_copy(simulation, MEMBER)
    with monkeypatch.context() as patch:
        if is_clone:
            patch.setattr(type(original.host), "generate_random_bytes", lambda _, size: bytes(size))
        simulation.restart(MEMBER)
        copy.start()
    simulation.run_for(3)
    for node in (original, copy):
        request_vote(node, send_vote)
    simulation.run_for(3)
    assert send_vote.call_count <= 1


@parametrize_trigger("is_restored", False, True, "a joint restore of file copies equals a joint restart")
def test_joint_restore_of_file_copies_revives_no_withdrawn_input(is_restored):
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    simulation.run_for(5)
    disks = [dict(node.disk) for node in simulation.nodes]
    simulation.run_until(change_input(session, None).copy)
    restore_all(simulation, disks if is_restored else [dict(node.disk) for node in simulation.nodes])
    simulation.run_for(10)
    assert not close_and_check_counted(session)


def upgrade_disks(mark):
    """Return whether `MEMBER` has its input after the upgrade from a disk of 0.2.0 with `mark`."""
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    disks = list_version2_disks(simulation)
    disks[MEMBER] |= mark
    restore_all(simulation, disks)
    simulation.run_for(5)
    return simulation.nodes[MEMBER].engine.owner.get_status(session.id).has_input


@parametrize_trigger("mark", {}, MARK, "release 0.2.0 told no neighbor of a withdrawal after a backup")
def test_current_backup_of_release_0_2_keeps_its_input_at_the_upgrade(mark):
    assert upgrade_disks(mark)


@parametrize_trigger("mark", MARK, {}, "a file copy of a store of 0.2.0 passes as current")
def test_copy_of_release_0_2_that_may_precede_a_withdrawal_has_no_confirmed_input(mark):
    assert not upgrade_disks(mark)


@parametrize_trigger(
    "is_witnessed", True, False, "a holder acknowledges before its witnesses have its counter"
)
def test_old_disk_of_a_holder_is_detected(is_witnessed):
    network, session_id, _ = create_session(input_count=0)
    simulation, holder = network.simulation, max(network.assignment.get_home_shard(0).holders)
    simulation.run_for(5)
    backup = dict(simulation.nodes[holder].disk)
    stop_dropping = simulation.drop_frames(
        lambda sender, _, data: (
            sender == holder and not is_witnessed and describe_frame(data)[0] == "WitnessStore"
        )
    )
    network.commit_inputs(session_id, [0])
    simulation.run_for(2)
    simulation.crash(holder)
    stop_dropping()
    simulation.nodes[holder].disk = backup
    simulation.restart(holder)
    simulation.run_for(5)
    assert network.get_engine(holder).services.rollback_detector.is_state_lost(1)
