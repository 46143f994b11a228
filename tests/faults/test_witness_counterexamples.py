"""Executions that refute simpler rules for copied records and late verdicts."""

import pytest

from peermean.protocol.core.frames import WitnessStore
from peermean.store_keys import RESTORED_KEY
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_late_witnesses import LATE_SECONDS, hide_records, restart_with_late_witnesses
from tests.faults.test_recovery import replace_disk
from tests.faults.test_stale_inputs import (
    MEMBER,
    MEMBERS,
    change_input,
    close_and_check_counted,
    get_owner,
    restart_with_disk,
)
from tests.protocol.frame_support import decode_frame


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
    neighbors = simulation.roster.neighbors[MEMBER]
    simulation.crash(MEMBER)
    backup = create_backup(simulation)
    lose_disks_in_turn(simulation, neighbors)
    restart_with_disk(simulation, {})
    simulation.run_for(10)
    FreightSession(simulation, dense=True)

    causes = restart_with_disk(simulation, backup)
    simulation.run_for(10)
    assert causes == ["old-disk"]


def test_acknowledgement_of_a_witness_that_has_restarted_since_does_not_count(simulation):
    neighbors = simulation.roster.neighbors[MEMBER]
    simulation.run_for(3)
    receivers = set(neighbors[-5:-2])
    stop_dropping = restrict_records(simulation, receivers)
    node, acknowledgements = simulation.nodes[MEMBER], []
    detector = node.engine.services.rollback_detector
    node.execute(node.host, lambda: detector.record_action(lambda: acknowledgements.append(True)))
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


def test_copied_records_confirm_the_inputs_but_allow_no_vote_in_a_slot_that_has_begun(simulation):
    session, later_session = (FreightSession(simulation, number, dense=True) for number in range(2))
    simulation.run_for(3)
    simulation.crash(MEMBER)
    lose_disks_in_turn(simulation, simulation.roster.neighbors[MEMBER][-3:])
    simulation.drop_frames(lambda source, destination, data: b"manifest" in data)
    session.close()
    simulation.run_for(1)

    causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(10)
    assert causes == []
    assert get_owner(simulation).get_status(later_session.id).has_input
    assert simulation.nodes[MEMBER].engine.services.rollback_detector.is_state_lost(0)


def test_late_verdict_on_an_earlier_start_keeps_an_input_that_a_later_start_has_confirmed(simulation):
    late_members, _ = restart_with_late_witnesses(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(LATE_SECONDS)
    session = FreightSession(simulation, dense=True)
    simulation.run_for(5)
    simulation.crash(MEMBER)
    for member in late_members:
        replace_disk(simulation, member, {})
    simulation.run_for(10)

    causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(10)
    assert causes == ["unverified-disk"]
    assert close_and_check_counted(session)


def test_late_witnesses_from_a_joint_restore_do_not_confirm_a_backup(simulation):
    session = FreightSession(simulation, dense=True, submitters=set(MEMBERS) - {MEMBER})
    simulation.run_for(3)
    cheater, *restored = witnesses = simulation.roster.neighbors[MEMBER][-5:]
    backups = {member: create_backup(simulation, member) for member in (MEMBER, *restored)}
    stop_dropping = restrict_records(simulation, witnesses)
    simulation.run_until(change_input(session, None).copy)
    for member in backups:
        simulation.crash(member)
    stop_dropping()
    hide_records(simulation, [cheater])
    for member in restored[:2]:
        replace_disk(simulation, member, backups[member])
    causes = restart_with_disk(simulation, backups[MEMBER])
    simulation.run_for(LATE_SECONDS)
    for member in restored[2:]:
        replace_disk(simulation, member, backups[member])
    simulation.run_for(10)
    assert causes == ["unverified-disk"]


def test_discarded_input_stays_discarded_if_the_outcome_commits_after_the_check(simulation):
    session = FreightSession(simulation, dense=True)
    simulation.run_for(3)
    backup = create_backup(simulation)
    simulation.run_until(change_input(session, None).copy)
    assert not close_and_check_counted(session)
    stop_dropping = simulation.drop_frames(
        lambda source, destination, data: (
            destination == MEMBER and type(decode_frame(data)).__name__ == "WitnessAnswer"
        )
    )
    restart_with_disk(simulation, backup)
    engine = simulation.nodes[MEMBER].engine
    while engine.lifecycle.registry.unfinished:
        simulation.run_for(0.00001)
    record = engine.lifecycle.registry.read_required_record(bytes.fromhex(session.id))
    assert record.session_id in engine.lifecycle.unreported_ids
    engine.services.rollback_detector.loss_cause = "old-disk"
    engine.lifecycle.repair._resolve_unchecked_inputs(engine.services.rollback_detector)
    stop_dropping()
    simulation.run_for(10)
    assert not get_owner(simulation).get_status(session.id).has_input
