"""A session has one outcome, although every honest member that knew its manifest has been restored."""

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.sessions.outcome import verify_outcome
from tests.faults.test_failed_openings import withhold_result_certificate
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.amendments.support import Network
from tests.protocol.amendments.test_joint_restores import (
    collect_answers,
    create_backups,
    restore_backups,
    wait_until_recovered,
)

MEMBERS = range(9)
*HONEST_MEMBERS, CHEATER = MEMBERS


def get_outcome(network, member, session_id):
    return network.get_member(member).find_engine(session_id).owner.get_outcome(session_id)


def finish_and_restore(is_result_kept):
    """Return the network, the session's ID, and the disk that `CHEATER` had after the result.

    `CHEATER` runs on its backup, so it confirms that it has no result.
    """
    network = Network(len(MEMBERS))
    network.submit_inputs(session_id := network.announce_session("first"))
    backups = create_backups(network, MEMBERS)
    network.finish_session(session_id)
    network.run_for(3)
    disk_with_result = dict(network.nodes[CHEATER].disk)
    if is_result_kept:
        backups[1] = dict(network.nodes[1].disk)
    restore_backups(network, backups)
    network.run_for(60)
    wait_until_recovered(network)
    expected_answer = ("done", None) if is_result_kept else ("refused", LOST_SESSION_REASON)
    require_condition(collect_answers(network, session_id, MEMBERS) == {expected_answer}, "it has not ended")
    return network, session_id, disk_with_result


def restart_on_disk(network, member, disk):
    network.crash(member)
    network.nodes[member].disk = disk
    network.restart(member)


@parametrize_trigger("is_result_kept", True, False, "a cheater's confirmation does not void its certificate")
def test_outcomes_that_verify_offline_are_equal(is_result_kept):
    network, session_id, disk_with_result = finish_and_restore(is_result_kept)
    restart_on_disk(network, CHEATER, disk_with_result)
    outcomes = (get_outcome(network, member, session_id) for member in (0, CHEATER))
    assert len({verify_outcome(network.roster, outcome).refusal for outcome in outcomes}) == 1


@parametrize_trigger("is_result_kept", True, False, "an empty disk takes the first outcome with a quorum")
def test_member_with_an_empty_disk_gets_the_answer_of_the_others(is_result_kept):
    network, session_id, disk_with_result = finish_and_restore(is_result_kept)
    for member in MEMBERS:
        network.crash(member)
    restart_on_disk(network, CHEATER, disk_with_result)
    restart_on_disk(network, 2, {})
    network.run_for(30)
    for member in set(HONEST_MEMBERS) - {2}:
        network.restart(member)
    network.run_for(60)
    assert len(collect_answers(network, session_id, HONEST_MEMBERS)) == 1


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
