"""Open bugs that need two processes of one member, or a backup that no witness can confirm."""

from unittest.mock import Mock

from peermean.testing.scenario import FreightSession
from tests.faults.test_marked_backups import MARK, list_version2_disks, restore_all
from tests.open_bugs.support import MEMBER, create_simulation, parametrize_trigger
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


@parametrize_trigger("mark", {}, MARK, "release 0.2.0 told no neighbor of a withdrawal after a backup")
def test_current_disk_of_release_0_2_keeps_its_input_at_the_upgrade(mark):
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    disks = list_version2_disks(simulation)
    disks[MEMBER] |= mark
    restore_all(simulation, disks)
    simulation.run_for(5)
    assert simulation.nodes[MEMBER].engine.owner.get_status(session.id).has_input
