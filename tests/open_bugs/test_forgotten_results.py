"""A session has one outcome, although every honest member that knew its manifest has been restored."""

from peermean.protocol.chain.gap_reopening import ReopeningRequest
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.core.frames import OutcomeReply
from peermean.protocol.sessions.outcome import verify_outcome
from tests.alliance.test_forgotten_earlier_results import fetch_forgotten_result
from tests.faults.test_failed_openings import withhold_result_certificate
from tests.faults.test_forgotten_results import (
    CHEATER,
    MEMBERS,
    TARGET,
    finish_and_restore,
    forget_result,
    get_chain,
    get_outcome,
    restart_on_disk,
    send_from_cheater,
)
from tests.open_bugs.support import parametrize_trigger, require_condition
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


@parametrize_trigger("is_refusal_reachable", True, False, "a seal from before the restore shows no gap")
def test_fetch_earlier_takes_no_result_of_a_session_that_was_refused_after_the_seal(
    tmp_path, is_refusal_reachable
):
    assert fetch_forgotten_result(tmp_path, is_refusal_reachable, is_sealed_first=True) == []


@parametrize_trigger("remaining_count", 3, 2, "with 2 neighbors, a disk takes an outcome before its check")
def test_member_on_a_file_copy_with_few_neighbors_gets_the_answer_of_the_others(remaining_count):
    members = range(16)
    network = Network(len(members))
    network.submit_inputs(session_id := network.announce_session("first"))
    backups, disk = create_backups(network, members), network.nodes[TARGET].disk
    # A new disk has this mark until one of its votes is in a certificate.
    file_copy = {key: value for key, value in disk.items() if not key.endswith("witness/replaced")}
    network.finish_session(session_id)
    neighbors = sorted(network.roster.neighbors[TARGET])
    reply = OutcomeReply(bytes.fromhex(session_id), get_outcome(network, TARGET, session_id))
    restore_backups(network, backups)
    network.run_for(60)
    refusals = {("refused", LOST_SESSION_REASON)}
    require_condition(collect_answers(network, session_id, members) == refusals, "it is not refused")
    network.amend_roster(suspended=tuple(map(network.get_name, neighbors[remaining_count:])))
    network.run_for(10)
    for member in members:
        network.crash(member)
    first_roster, *later_rosters = network.roster_directories[TARGET]
    network.roster_directories[TARGET] = [first_roster]
    restart_on_disk(network, TARGET, file_copy)
    for roster in later_rosters:  # The cheater sends them.
        network.install_file(roster, [TARGET])
    network.run_for(1)
    send_from_cheater(network, reply, neighbors[0])
    for member in sorted(set(members) - {TARGET, *neighbors[remaining_count:]}):
        network.restart(member)
    network.run_for(60)
    assert collect_answers(network, session_id, [TARGET]) == refusals


@parametrize_trigger("is_round_requested", False, True, "an unsigned request voids all confirmations")
def test_gap_is_confirmed_although_two_members_never_run_together(is_round_requested):
    *running_members, first_member, second_member = (item for item in MEMBERS if item != CHEATER)
    network, session_id, _ = forget_result(MEMBERS)
    network.crash(second_member)
    chain = get_chain(network, TARGET)

    def request_round():
        if gap := chain.succession.gap:
            request = ReopeningRequest(gap.round_slot_number)
            network.run_on_member(TARGET, lambda: chain.reopening._handle_request(CHEATER, request))
        network.call_later(1, request_round)

    if is_round_requested:
        request_round()
    for _ in range(4):
        network.run_for(40)
        network.crash(first_member)
        network.run_for(15)
        network.restart(second_member)
        first_member, second_member = second_member, first_member
    assert collect_answers(network, session_id, running_members) == {("refused", LOST_SESSION_REASON)}
