"""All honest members report the result that an intact member has kept through two joint restores."""

from functools import partial
from unittest.mock import patch

from peermean.protocol.core.frames import OutcomeReply
from peermean.protocol.sessions.outcome_store import OutcomeStore
from tests.faults.test_forgotten_results import (
    TARGET,
    get_outcome,
    restart_on_disk,
    send_from_cheater,
)
from tests.faults.test_repeated_losses import DONE, MEMBERS, OTHER_MEMBERS, recover_result, restore_late_disk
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
