"""Executions that refute simpler rules for copied records and late verdicts."""

import pytest

from peermean.protocol.core.frames import WitnessStore, decode_frame
from peermean.protocol.liveness.rollback_detector import RESTORED_KEY
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk
from tests.faults.test_stale_inputs import (
    MEMBER,
    MEMBERS,
    change_input,
    close_and_check_counted,
    restart_with_disk,
)

pytestmark = pytest.mark.dealing_only


@pytest.fixture
def simulation():
    simulation = Simulation(len(MEMBERS), seed=1)
    simulation.run_for(3)
    return simulation


def create_backup(simulation, member=MEMBER):
    return simulation.nodes[member].disk | {RESTORED_KEY: b"1"}


def restrict_records(simulation, receivers):
    """Drop the records of `MEMBER` for other members than `receivers`. The returned function ends that."""
    return simulation.drop_frames(
        lambda source, destination, data: (
            source == MEMBER and destination not in receivers and isinstance(decode_frame(data), WitnessStore)
        )
    )


def lose_disks_in_turn(simulation, members):
    for member in members:
        replace_disk(simulation, member, {})
        simulation.run_for(5)


def test_check_after_copies_does_not_end_in_a_lower_epoch_than_a_backup(simulation):
    for _ in range(2):
        simulation.restart(MEMBER)
        simulation.run_for(3)
    session, neighbors = FreightSession(simulation, dense=True), simulation.roster.neighbors[MEMBER]
    simulation.run_for(3)
    simulation.crash(MEMBER)
    backup = create_backup(simulation)
    lose_disks_in_turn(simulation, neighbors)
    restart_with_disk(simulation, {})
    simulation.run_for(10)
    for neighbor in neighbors:
        simulation.submit(neighbor, session.id, session.market.get_submission(neighbor))
    simulation.run_until(change_input(session, None).copy)

    causes = restart_with_disk(simulation, backup)
    simulation.run_for(10)
    assert causes == ["old-disk"]
    assert not close_and_check_counted(session)


def test_acknowledgement_of_a_witness_that_has_restarted_since_does_not_count(simulation):
    session, neighbors = FreightSession(simulation, dense=True), simulation.roster.neighbors[MEMBER]
    simulation.run_for(3)
    receivers = set(neighbors[-5:-2])
    stop_dropping = restrict_records(simulation, receivers)
    acknowledgements = change_input(session, None)
    simulation.run_for(1)
    receivers.remove(neighbors[-3])
    lose_disks_in_turn(simulation, [neighbors[-3]])
    receivers.update(neighbors[-2:])
    for member in neighbors[-2:]:
        simulation.reset_link(MEMBER, member)
    simulation.run_for(10)
    assert not acknowledgements
    stop_dropping()
    simulation.run_until(acknowledgements.copy)
