"""A session has one outcome, although every honest member that knew its manifest has been restored."""

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.sessions.outcome import verify_outcome
from tests.alliance.test_forgotten_earlier_results import fetch_forgotten_result
from tests.faults.test_failed_openings import withhold_result_certificate
from tests.faults.test_forgotten_results import (
    CHEATER,
    MEMBERS,
    finish_and_restore,
    get_outcome,
    replay_forgotten_cancellation,
    restart_on_disk,
)
from tests.open_bugs.support import parametrize_trigger
from tests.protocol.amendments.support import Network
from tests.protocol.amendments.test_joint_restores import (
    collect_answers,
    create_backups,
    restore_backups,
)


@parametrize_trigger("is_result_kept", True, False, "a cheater's confirmation does not void its certificate")
def test_outcomes_that_verify_offline_are_equal(is_result_kept):
    network, session_id, disk_with_result = finish_and_restore(is_result_kept)
    restart_on_disk(network, CHEATER, disk_with_result)
    outcomes = (get_outcome(network, member, session_id) for member in (0, CHEATER))
    assert len({verify_outcome(network.roster, outcome).refusal for outcome in outcomes}) == 1


@parametrize_trigger("is_manifest_kept", True, False, "4 restored members and 2 cheaters are a quorum of 9")
def test_session_with_a_withheld_result_certificate_is_not_refused(is_manifest_kept):
    """No honest member has seen the result. Members 1 and 2 cheat by running on their backups."""
    network, intact_members = Network(len(MEMBERS)), MEMBERS[-3:]
    network.submit_inputs(session_id := network.announce_session("first"))
    backups = create_backups(network, MEMBERS[:-3])
    for member in () if is_manifest_kept else intact_members:
        network.crash(member)
    withhold_result_certificate(network, session_id)
    restore_backups(network, backups)
    for member in intact_members:
        network.restart(member)
    network.run_for(60)
    assert ("refused", LOST_SESSION_REASON) not in collect_answers(network, session_id, MEMBERS)


@parametrize_trigger("is_file_copy", False, True, "an unmarked copy follows a replayed slot before its check")
def test_member_on_an_old_disk_does_not_finish_a_forgotten_slot(is_file_copy):
    assert len(replay_forgotten_cancellation(is_file_copy)) == 1


@parametrize_trigger("is_refusal_reachable", True, False, "only a neighbor's refusal disputes a result")
def test_fetch_earlier_takes_no_result_of_a_refused_session(tmp_path, is_refusal_reachable):
    assert fetch_forgotten_result(tmp_path, is_refusal_reachable) == []
