"""No copy of a member's disk makes a session count an input that its owner has replaced or withdrawn."""

import pytest

from peermean.protocol.core.frames import WitnessAcknowledgement, decode_frame
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk

pytestmark = pytest.mark.dealing_only

MEMBERS = range(12)
MEMBER = 5


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


def get_owner(simulation):
    return simulation.nodes[MEMBER].engine.owner


def change_input(session, submission):
    """Submit `submission`, or withdraw if it is None. The returned list gets an item once witnessed."""
    node, acknowledgements = session.simulation.nodes[MEMBER], []

    def send_request():
        if submission is None:
            node.engine.owner.withdraw_input(session.id)
        else:
            node.engine.owner.submit_input(session.id, submission, allow_repeat=False)
        node.engine.owner.call_when_input_witnessed(session.id, lambda: acknowledgements.append(True))

    node.execute(node.host, send_request)
    return acknowledgements


def restart_with_disk(simulation, disk):
    """Return a list that gets the cause of a detected loss."""
    causes = []
    replace_disk(simulation, MEMBER, disk)
    get_owner(simulation).add_loss_listener(causes.append)
    return causes


def close_and_check_counted(session):
    session.close()
    return MEMBER in session.list_counted(session.wait_for_result(MEMBERS))


def back_up_and_replace_input(session, replacement):
    """Return a copy of the disk with a wrong input, which `replacement` has then replaced."""
    simulation = session.simulation
    simulation.run_until(change_input(session, session.market.get_submission(0)).copy)
    backup = dict(simulation.nodes[MEMBER].disk)
    simulation.run_until(change_input(session, replacement).copy, step_seconds=0.0001)
    return backup


@pytest.mark.parametrize("is_withdrawn", [False, True])
@pytest.mark.parametrize("is_resubmitted", [False, True])
def test_restored_input_is_discarded_until_the_owner_submits_again(simulation, is_withdrawn, is_resubmitted):
    session = FreightSession(simulation, dense=True)
    submission = session.market.get_submission(MEMBER)
    causes = restart_with_disk(
        simulation, back_up_and_replace_input(session, None if is_withdrawn else submission)
    )
    simulation.run_for(1)
    later_causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(1)
    assert (causes, later_causes) == (["old-disk"], [])
    status = get_owner(simulation).get_status(session.id)
    assert not status.has_input
    assert "discarded its submission" in status.reason
    assert get_owner(simulation).list_discarded_inputs() == [session.id]
    if is_resubmitted:
        simulation.submit(MEMBER, session.id, submission)
        assert get_owner(simulation).get_status(session.id).reason is None
    assert close_and_check_counted(session) == is_resubmitted


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_lost_first_submission_is_reported_although_no_neighbor_acknowledged_it(simulation, is_disk_empty):
    simulation.run_for(1)
    backup, frames = {} if is_disk_empty else dict(simulation.nodes[MEMBER].disk), []
    simulation.frame_listeners.append(lambda source, destination, data: frames.append(decode_frame(data)))
    FreightSession(simulation, dense=True)
    assert not any(isinstance(frame, WitnessAcknowledgement) for frame in frames)
    causes = restart_with_disk(simulation, backup)
    simulation.run_for(1)
    assert causes == ["empty-disk" if is_disk_empty else "old-disk"]


def test_withdrawal_is_acknowledged_only_by_five_witnesses(simulation):
    session = FreightSession(simulation, dense=True)
    simulation.partition([MEMBER], simulation.roster.neighbors[MEMBER][:4])
    acknowledgements = change_input(session, None)
    simulation.run_for(10)
    assert not acknowledgements
    simulation.heal()
    simulation.run_until(acknowledgements.copy)


def test_unverifiable_disk_keeps_only_the_inputs_submitted_since_the_start(simulation):
    stale_session, session = (FreightSession(simulation, number, dense=True) for number in range(2))
    wiped, *unreachable = simulation.roster.neighbors[MEMBER][-3:]
    simulation.crash(MEMBER)
    for neighbor in (wiped, *unreachable):
        replace_disk(simulation, neighbor, {})
    simulation.partition([MEMBER], unreachable)
    causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    simulation.submit(MEMBER, session.id, session.market.get_submission(0))
    assert causes == []
    simulation.heal()
    simulation.run_until(causes.copy, timeout_seconds=150)
    assert causes == ["unverified-disk"]
    assert get_owner(simulation).list_discarded_inputs() == [stale_session.id]
    assert get_owner(simulation).get_submission(stale_session.id) == stale_session.market.get_submission(
        MEMBER
    )
    lifecycle = simulation.nodes[MEMBER].engine.lifecycle
    assert (
        lifecycle.submissions.read_submission(lifecycle.registry.get_record(bytes.fromhex(stale_session.id)))
        is None
    )


def test_unchecked_input_is_not_counted_while_two_witnesses_stay_unreachable(simulation):
    stale_session, session = (FreightSession(simulation, number, dense=True) for number in range(2))
    wiped, *unreachable = simulation.roster.neighbors[MEMBER][-3:]
    simulation.crash(MEMBER)
    replace_disk(simulation, wiped, {})
    simulation.partition([MEMBER], unreachable)
    causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    simulation.submit(MEMBER, session.id, session.market.get_submission(MEMBER))
    simulation.run_for(150)
    assert not close_and_check_counted(stale_session)
    assert get_owner(simulation).get_submission(stale_session.id) == stale_session.market.get_submission(
        MEMBER
    )
    assert get_owner(simulation).get_submission(session.id) == session.market.get_submission(MEMBER)
    simulation.heal()
    simulation.run_for(10)
    assert causes == []
    assert close_and_check_counted(session)
