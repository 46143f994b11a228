"""No copy of a member's disk makes a session count an input that its owner has replaced or withdrawn."""

import pytest

from peermean.errors import ConflictError
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk

MEMBERS = range(12)
MEMBER = 5


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


def get_owner(simulation):
    return simulation.nodes[MEMBER].engine.owner


def change_input(session, submission):
    """Submit `submission`, or withdraw if it is None. The returned list gets an item once it holds."""
    node, acknowledgements = session.simulation.nodes[MEMBER], []

    def send_request():
        if submission is None:
            node.engine.owner.withdraw_input(session.id)
        else:
            node.engine.owner.submit_input(session.id, submission, allow_repeat=False)
        node.engine.owner.call_when_input_confirmed(
            session.id, lambda error: error or acknowledgements.append(True)
        )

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
def test_restored_input_is_discarded_and_the_latest_request_holds(simulation, is_withdrawn, is_resubmitted):
    session = FreightSession(simulation, dense=True)
    submission = session.market.get_submission(MEMBER)
    causes = restart_with_disk(
        simulation, back_up_and_replace_input(session, None if is_withdrawn else submission)
    )
    simulation.run_for(1)
    later_causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(1)
    assert (causes, later_causes) == (["old-disk"], [])
    assert get_owner(simulation).get_submission(session.id) is None
    assert get_owner(simulation).get_status(session.id).input_state != (
        "committed" if is_withdrawn else "none"
    )
    if is_resubmitted:
        simulation.submit(MEMBER, session.id, submission)
        assert get_owner(simulation).get_status(session.id).reason is None
    assert close_and_check_counted(session) == (is_resubmitted or not is_withdrawn)


def test_restored_input_does_not_count_if_the_close_arrives_before_the_disk_check_ends(simulation):
    session = FreightSession(simulation, dense=True)
    restart_with_disk(simulation, back_up_and_replace_input(session, None))
    assert not close_and_check_counted(session)


@pytest.mark.parametrize("commit_count", [1, 2, 3])
def test_crash_during_the_disk_check_does_not_revive_the_input(simulation, commit_count):
    session = FreightSession(simulation, dense=True)
    restart_with_disk(simulation, back_up_and_replace_input(session, None))
    simulation.nodes[MEMBER].commits_until_crash = commit_count
    simulation.run_for(1)
    simulation.nodes[MEMBER].commits_until_crash = None
    simulation.restart(MEMBER)
    simulation.run_for(1)
    assert not close_and_check_counted(session)


def test_stale_input_of_a_finished_session_is_not_shown_as_the_counted_one(simulation):
    session = FreightSession(simulation, dense=True)
    backup = back_up_and_replace_input(session, session.market.get_submission(MEMBER))
    assert close_and_check_counted(session)
    restart_with_disk(simulation, backup)
    simulation.run_for(3)
    assert get_owner(simulation).get_submission(session.id) is None
    with pytest.raises(ConflictError, match="cannot tell which submission"):
        get_owner(simulation).prepare_contribution_report(session.id)()


def test_restored_withdrawal_is_not_acknowledged_after_a_later_input_was_counted(simulation):
    session = FreightSession(simulation, dense=True)
    simulation.run_until(change_input(session, None).copy)
    backup = dict(simulation.nodes[MEMBER].disk)
    simulation.run_until(change_input(session, session.market.get_submission(MEMBER)).copy)
    assert close_and_check_counted(session)
    restart_with_disk(simulation, backup)
    simulation.run_for(3)
    with pytest.raises(ConflictError, match="is closed"):
        change_input(session, None)


def test_withdrawal_on_a_current_disk_is_acknowledged_again_after_the_close(simulation):
    session = FreightSession(simulation, dense=True)
    simulation.run_until(change_input(session, None).copy)
    restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    assert not close_and_check_counted(session)
    simulation.run_until(change_input(session, None).copy)


def test_contribution_to_a_finished_session_needs_no_disk_check(simulation):
    session = FreightSession(simulation, dense=True)
    assert close_and_check_counted(session)
    expected = get_owner(simulation).prepare_contribution_report(session.id)()
    for neighbor in simulation.roster.neighbors[MEMBER]:
        simulation.crash(neighbor)
    simulation.restart(MEMBER)
    assert get_owner(simulation).prepare_contribution_report(session.id)() == expected


def test_current_backup_keeps_its_input(simulation):
    session = FreightSession(simulation, dense=True)
    causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    assert close_and_check_counted(session)
    assert causes == []


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_lost_first_submission_is_reported_and_counts(simulation, is_disk_empty):
    simulation.run_for(1)
    backup = {} if is_disk_empty else dict(simulation.nodes[MEMBER].disk)
    session = FreightSession(simulation, dense=True)
    causes = restart_with_disk(simulation, backup)
    simulation.run_for(1)
    assert causes == ["empty-disk" if is_disk_empty else "old-disk"]
    assert close_and_check_counted(session)


def test_unverifiable_disk_keeps_only_the_inputs_submitted_since_the_start(simulation):
    stale_session, session = (FreightSession(simulation, number, dense=True) for number in range(2))
    wiped, *unreachable = simulation.roster.neighbors[MEMBER][-3:]
    simulation.crash(MEMBER)
    for neighbor in (wiped, *unreachable):
        replace_disk(simulation, neighbor, {})
    simulation.partition([MEMBER], unreachable)
    causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    simulation.start_submission(MEMBER, session.id, session.market.get_submission(0))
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


def test_acknowledged_input_is_counted_while_two_witnesses_stay_unreachable(simulation):
    stale_session, session = (FreightSession(simulation, number, dense=True) for number in range(2))
    wiped, *unreachable = simulation.roster.neighbors[MEMBER][-3:]
    simulation.crash(MEMBER)
    replace_disk(simulation, wiped, {})
    simulation.partition([MEMBER], unreachable)
    causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    simulation.start_submission(MEMBER, session.id, session.market.get_submission(MEMBER))
    simulation.run_for(150)
    assert close_and_check_counted(stale_session)
    assert get_owner(simulation).get_submission(stale_session.id) == stale_session.market.get_submission(
        MEMBER
    )
    assert get_owner(simulation).get_submission(session.id) == session.market.get_submission(MEMBER)
    simulation.heal()
    simulation.run_for(10)
    assert causes == []
    assert close_and_check_counted(session)


def test_no_input_changes_after_closes_at_although_the_organizer_is_off(simulation):
    closes_at = simulation.nodes[0].host.get_unix_seconds() + 10
    session = FreightSession(simulation, dense=True, closes_at=closes_at, submitters=[MEMBER])
    simulation.crash(0)
    simulation.nodes[MEMBER].clock_skew_seconds = simulation.nodes[6].clock_skew_seconds = 10
    for submission in (session.market.get_submission(0), None):
        with pytest.raises(ConflictError, match="closes_at has passed"):
            change_input(session, submission)
    with pytest.raises(ConflictError, match="closes_at has passed"):
        simulation.submit(6, session.id, session.market.get_submission(6))
    simulation.submit(MEMBER, session.id, session.market.get_submission(MEMBER))  # A retry is idempotent.
    simulation.submit(7, session.id, session.market.get_submission(7))
