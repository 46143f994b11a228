"""All honest members report the result that an intact member has kept through two joint restores."""

from functools import partial
from unittest.mock import patch

from peermean.protocol.chain.result_run import ResultRun
from peermean.protocol.core.frames import OutcomeReply
from peermean.protocol.sessions.outcome_store import OutcomeStore
from tests.faults.test_forgotten_results import (
    TARGET,
    get_chain,
    get_outcome,
    restart_on_disk,
    send_from_cheater,
)
from tests.faults.test_repeated_losses import (
    DONE,
    INTACT_MEMBER,
    MEMBERS,
    OTHER_MEMBERS,
    recover_result,
    restore_late_disk,
    restore_two_generations,
)
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.amendments.support import Network
from tests.protocol.amendments.test_joint_restores import (
    collect_answers,
    create_backups,
    restore_backups,
)

CHEATER = 7


@parametrize_trigger("is_cancelled_first", False, True, "one peer can supply a recovered session's outcome")
def test_cheater_gives_no_member_the_outcome_from_before_the_first_restore(is_cancelled_first):
    """The first restore is from file copies of all disks, and the second from backups of all but one."""
    network = Network(len(MEMBERS))
    network.submit_inputs(network.announce_session("lost"))
    network.submit_inputs(session_id := network.announce_session("finished"))
    backups = create_backups(network, OTHER_MEMBERS)
    if is_cancelled_first:
        file_copies = {member: dict(network.nodes[member].disk) for member in MEMBERS}
        owner = network.get_member(0).get_owner(session_id)
        network.run_on_member(0, partial(owner.cancel_session, session_id))
        network.wait_until_ended(session_id, MEMBERS)
        outcome = get_outcome(network, CHEATER, session_id)
        restore_backups(network, file_copies)
        network.run_for(10)
    network.finish_session(session_id)
    if not is_cancelled_first:
        outcome = get_outcome(network, CHEATER, session_id)
    restore_backups(network, backups)
    require_condition(recover_result(network, session_id) == DONE, "the result is not recovered")

    with patch.object(OutcomeStore, "read_outcome", return_value=None):  # The cheater's reply arrives first.
        restart_on_disk(network, TARGET, {})
        network.run_for(3)
        send_from_cheater(network, OutcomeReply(bytes.fromhex(session_id), outcome), CHEATER)
    network.run_for(60)
    assert collect_answers(network, session_id, set(MEMBERS) - {CHEATER}) == DONE


@parametrize_trigger("is_result_kept", True, False, "neither a stored result nor a refusal ever changes")
def test_disk_that_returns_after_the_confirmation_has_the_answer_of_the_others(is_result_kept):
    network, session_id = restore_late_disk(is_result_kept)
    assert len(collect_answers(network, session_id, MEMBERS)) == 1


@parametrize_trigger("result_count", 1, 5, "the voters count different members for the period")
def test_further_session_of_a_period_with_a_disputed_result_ends(result_count):
    """With the trigger, one simulated second has over 100 views, because each proposal is rejected."""
    network, _ = restore_two_generations(MEMBERS[-result_count:])
    network.submit_inputs(session_id := network.announce_session("first"), MEMBERS[:4])
    network.close_session(session_id)
    network.run_for(1)
    assert all(network.find_status(member, session_id).is_final for member in MEMBERS[:4])


def delay_skipped_result(is_gap_confirmed_first):
    """Return the network, the session's ID, the backups, and the held end of each member's result run.

    Only `INTACT_MEMBER` had the session's decision at the restore. Every member has adopted it since.
    """
    network, held_jobs = Network(len(MEMBERS)), {}
    network.submit_inputs(network.announce_session("lost"))
    network.submit_inputs(session_id := network.announce_session("decided"))
    backups, finish_run = create_backups(network, OTHER_MEMBERS), ResultRun._finish_if_certified

    def hold_certificate(run):
        if run.certification.certificate:
            held_jobs[run.context.own_index] = partial(finish_run, run)

    with patch.object(ResultRun, "_finish_if_certified", hold_certificate):
        network.close_session(session_id)
        restore_backups(network, backups)
        held_jobs.clear()
        network.run_for(30)
        network.restart(INTACT_MEMBER)
        network.run_until(lambda: len(held_jobs) == len(MEMBERS), step_seconds=0.002)
        if is_gap_confirmed_first:
            network.run_until(lambda: get_chain(network, 0).succession.gap.is_confirmed, step_seconds=0.002)
    return network, session_id, backups, held_jobs


@parametrize_trigger("is_gap_confirmed_first", False, True, "a confirmation omits a running skipped slot")
def test_session_of_a_running_skipped_slot_is_not_refused(is_gap_confirmed_first):
    network, session_id, _, held_jobs = delay_skipped_result(is_gap_confirmed_first)
    network.run_on_member(INTACT_MEMBER, held_jobs[INTACT_MEMBER])
    network.run_for(60)
    assert collect_answers(network, session_id, MEMBERS) == DONE


@parametrize_trigger("is_gap_confirmed_first", False, True, "a confirmation omits a running skipped slot")
def test_second_restore_keeps_a_result_that_followed_the_confirmation(is_gap_confirmed_first):
    network, session_id, backups, held_jobs = delay_skipped_result(is_gap_confirmed_first)
    for member, finish_run in held_jobs.items():
        network.run_on_member(member, finish_run)
    network.run_for(30)
    require_condition(collect_answers(network, session_id, MEMBERS) == DONE, "the session has no result")
    restore_backups(network, backups)
    assert recover_result(network, session_id) == DONE
