"""The disk check at start, when a member's disks come from diverging histories."""

import pytest

from peermean.testing.cheaters.trials import get_first_leader
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.history import History
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 12
MEMBER = 5


def interrupt_start(simulation):
    """Crash `MEMBER` after its start has raised the counter on its disk, and before a neighbor has it."""
    node = simulation.nodes[MEMBER]
    simulation.restart(MEMBER)
    record = node.disk["witness/own"]
    simulation.run_until(lambda: node.disk["witness/own"] != record, step_seconds=0.0001)
    simulation.crash(MEMBER)


def restore_disk(simulation, disk):
    simulation.crash(MEMBER)
    simulation.nodes[MEMBER].disk = disk
    simulation.restart(MEMBER)


@pytest.mark.parametrize("start_count", [1, 2])
def test_old_disk_with_unwitnessed_starts_causes_no_second_dealing(start_count):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    history = History(simulation.roster, {})
    simulation.frame_listeners.append(FrameRecorder(history).handle_frame)
    session, node = FreightSession(simulation, dense=True), simulation.nodes[MEMBER]
    simulation.run_for(1)
    backup = dict(node.disk)
    for _ in range(start_count):
        interrupt_start(simulation)
    abandoned_disk = node.disk
    restore_disk(simulation, backup)
    simulation.run_for(1)
    session.close()
    simulation.run_until(lambda: node.engine.get_status(session.id).phase == "agreement", step_seconds=0.001)
    simulation.pause(get_first_leader(simulation.roster, "manifest"))
    restore_disk(simulation, abandoned_disk)
    simulation.wait_until_final(session.id, simulation.list_live_members())
    assert history.find_violations() == []
    assert not node.engine.is_storage_intact


def test_current_disk_passes_the_check_after_unwitnessed_starts():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation)
    session.close()
    session.wait_for_result(range(MEMBER_COUNT))
    for _ in range(2):
        interrupt_start(simulation)
    simulation.restart(MEMBER)
    simulation.run_for(1)
    assert simulation.nodes[MEMBER].engine.is_storage_intact
