"""Copies that equal their original, so that no rule can treat them differently.

See docs/reliability.md#limits. Each test has a case on either side of its limit.
"""

from unittest.mock import Mock

import pytest

from peermean.testing.scenario import FreightSession
from tests.faults.test_marked_backups import MARK, list_version2_disks, restore_all
from tests.faults.test_stale_inputs import change_input, close_and_check_counted
from tests.open_bugs.support import MEMBER, create_simulation
from tests.protocol.test_concurrent_copies import create_copy, request_vote


@pytest.mark.parametrize("is_clone", [False, True])
def test_only_a_clone_of_a_process_can_vote_twice(monkeypatch, is_clone):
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
    assert (send_vote.call_count > 1) == is_clone


@pytest.mark.parametrize("has_withdrawn", [False, True])
def test_joint_restore_of_file_copies_counts_the_inputs_of_the_copies(has_withdrawn):
    """Both runs continue from the same disks, and the one without a withdrawal must count the input."""
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    simulation.run_for(5)
    disks = [dict(node.disk) for node in simulation.nodes]
    if has_withdrawn:
        simulation.run_until(change_input(session, None).copy)
    restore_all(simulation, disks)
    simulation.run_for(10)
    assert close_and_check_counted(session)


@pytest.mark.parametrize("is_marked", [False, True])
def test_disk_of_release_0_2_keeps_its_input_unless_it_is_marked_as_a_backup(is_marked):
    """That release did not witness inputs, so a current copy equals one that precedes a withdrawal."""
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    disks = list_version2_disks(simulation)
    disks[MEMBER] |= MARK if is_marked else {}
    restore_all(simulation, disks)
    simulation.run_for(5)
    has_inputs = [node.engine.owner.get_status(session.id).has_input for node in simulation.nodes]
    assert has_inputs == [node.index != MEMBER or not is_marked for node in simulation.nodes]
