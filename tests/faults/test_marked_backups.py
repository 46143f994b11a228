"""The mark in a backup exposes restores of which the witnesses alone show nothing."""

from contextlib import closing

import msgspec
import pytest

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import encode
from peermean.protocol.liveness.progress_record import Progress
from peermean.storage.backup import back_up_database
from peermean.storage.database import DATABASE_FILE_NAME, Database
from peermean.storage.migrations import open_database
from peermean.store_keys import OWN_KEY, RESTORED_KEY
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk
from tests.faults.test_stale_inputs import MEMBER, MEMBERS

MARK = {RESTORED_KEY: b"1"}


def restore_all(simulation, disks):
    for member in MEMBERS:
        simulation.crash(member)
    for member in MEMBERS:
        replace_disk(simulation, member, disks[member])


def list_version2_disks(simulation):
    disks = [
        {key: value for key, value in node.disk.items() if not key.rpartition("peers/")[2].isdigit()}
        for node in simulation.nodes
    ]
    for disk in disks:
        progress = msgspec.msgpack.decode(disk[OWN_KEY], type=Progress)
        disk[OWN_KEY] = encode(msgspec.structs.replace(progress, epoch=b""))
    return disks


def test_joint_restore_revives_no_withdrawn_input():
    """No holder can tell what it has lost, so the session is refused, and its period is free again."""
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    simulation.run_for(1)
    disks = [node.disk | MARK for node in simulation.nodes]
    simulation.withdraw(MEMBER, session.id)
    restore_all(simulation, disks)
    session.close()
    simulation.run_for(20)
    assert simulation.get_status(0, session.id) == "refused"
    simulation.wait_until_final(session.id, MEMBERS)
    session = FreightSession(simulation, dense=True)
    session.close()
    assert session.list_counted(session.wait_for_result(MEMBERS)) == list(MEMBERS)


def test_joint_restore_during_a_slot_does_not_stop_the_chain():
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    session.close()
    agreement = simulation.nodes[MEMBER].engine.chain.head.agreement
    simulation.run_until(lambda: agreement.proposed_views, step_seconds=0.001)
    restore_all(simulation, [node.disk | MARK for node in simulation.nodes])
    simulation.wait_until_final(session.id, MEMBERS)


def test_current_backups_that_are_restored_in_turn_keep_their_inputs():
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    for node in simulation.nodes:
        replace_disk(simulation, node.index, node.disk | MARK)
        simulation.run_for(5)
    session.close()
    assert session.list_counted(session.wait_for_result(MEMBERS)) == list(MEMBERS)


def restore_with_neighbors(neighbor_count):
    """Return an open session, after `MEMBER` and `neighbor_count` neighbors start on current backups."""
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    simulation.run_for(5)
    members = MEMBER, *simulation.roster.neighbors[MEMBER][-neighbor_count:]
    for member in members:
        simulation.crash(member)
    for member in members:
        replace_disk(simulation, member, simulation.nodes[member].disk | MARK)
    simulation.run_for(30)
    return session


@pytest.mark.parametrize("neighbor_count", [1, FAULT_BOUND])
def test_current_backup_keeps_its_input_if_few_neighbors_are_restored_with_it(neighbor_count):
    session = restore_with_neighbors(neighbor_count)
    assert session.simulation.nodes[MEMBER].engine.owner.get_status(session.id).has_input
    session.close()
    assert session.list_counted(session.wait_for_result(MEMBERS)) == list(MEMBERS)


def test_input_counts_although_more_neighbors_are_restored_with_its_member():
    session = restore_with_neighbors(FAULT_BOUND + 1)
    session.close()
    assert session.list_counted(session.wait_for_result(MEMBERS)) == list(MEMBERS)


@pytest.mark.parametrize("is_backup", [False, True])
def test_backup_of_release_0_2_gets_the_mark_when_it_is_opened(tmp_path, is_backup):
    for values in ({"node/new-member": b""}, {f"roster/1/{OWN_KEY}": b"", "roster/1/locks-normalized": b"1"}):
        with closing(Database(tmp_path)) as database:
            database.stage_transaction(values)
            database.commit()
    if is_backup:
        back_up_database(tmp_path, tmp_path / DATABASE_FILE_NAME)
    with closing(open_database(tmp_path)) as database:
        assert (f"roster/1/{RESTORED_KEY}" in database.list_keys()) == is_backup
