"""Honest nodes agree on a session after a joint restore, although a cheater has its forgotten result."""

import pytest

from peermean.decoding import ProtocolViolationError
from peermean.protocol.chain.gap_reopening import ReopeningRequest
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.chain.values import Agenda
from peermean.protocol.core.frames import Finished, OutcomeReply
from peermean.protocol.core.slots import compute_consensus_id
from peermean.protocol.instance.certificate import ResultAnnouncement
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.testing.engine_adapter import describe_frame
from tests.open_bugs.support import require_condition
from tests.protocol.amendments.support import NEW_POLICY, Network
from tests.protocol.amendments.test_joint_restores import (
    collect_answers,
    create_backups,
    restore_backups,
    wait_until_recovered,
)

TARGET = 3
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


def get_chain(network, member):
    return network.get_member(member).engines[0].chain


def forget_result(running_members):
    """Return the network, the session's ID, and the replies with its outcome and with its decision."""
    network = Network(len(MEMBERS))
    network.submit_inputs(session_id := network.announce_session("first"))
    backups = create_backups(network, MEMBERS)
    network.finish_session(session_id)
    consensus_id = compute_consensus_id(network.roster, 1)
    replies = {
        "outcome": OutcomeReply(bytes.fromhex(session_id), get_outcome(network, CHEATER, session_id)),
        "decision": OutcomeReply(consensus_id, get_chain(network, CHEATER).read_decision(consensus_id)),
    }
    restore_backups(network, {member: backups[member] for member in running_members})
    return network, session_id, replies


def has_signed(network, member):
    return member in get_chain(network, member).loss_confirmations._signatures and bool(
        get_chain(network, member).succession.gap
    )


def send_from_cheater(network, reply, sender=CHEATER):
    lifecycle = network.get_member(TARGET).engines[0].lifecycle
    network.run_on_member(TARGET, lambda: lifecycle.handle_finished(sender, Finished(reply.result_id)))
    network.run_on_member(TARGET, lambda: lifecycle.handle_outcome_reply(sender, reply))


@pytest.mark.parametrize("is_result_kept", [True, False])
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


@pytest.mark.parametrize("is_gap_confirmed", [False, True])
def test_result_that_follows_the_confirmations_gives_no_second_answer(is_gap_confirmed):
    """The outcomes that `TARGET` serves are delayed until the others have ended the session."""
    network, session_id, replies = forget_result(MEMBERS)
    network.run_until(lambda: has_signed(network, TARGET), step_seconds=0.002)
    if is_gap_confirmed:
        network.run_until(lambda: get_chain(network, TARGET).succession.gap.is_confirmed, step_seconds=0.0005)
    require_condition(not network.find_status(TARGET, session_id).is_final, "the session has ended")
    stop_dropping = network.drop_frames(
        lambda source, _, data: source == TARGET and describe_frame(data).type_name == "Finished"
    )
    send_from_cheater(network, replies["outcome"])
    network.run_for(40)
    stop_dropping()
    network.run_for(60)
    assert collect_answers(network, session_id, HONEST_MEMBERS) == {("refused", LOST_SESSION_REASON)}


@pytest.mark.parametrize("evidence", ["outcome", "decision"])
def test_evidence_that_one_member_gets_after_its_confirmation_is_adopted_in_a_new_round(evidence):
    """`CHEATER` is off, so the gap stays unconfirmed. The backups have the shares for the decision."""
    network, session_id, replies = forget_result(HONEST_MEMBERS)
    network.run_until(lambda: all(has_signed(network, member) for member in HONEST_MEMBERS))
    chain = get_chain(network, TARGET)
    assert chain.head.agreement.rules.derive_value(0, Agenda(reopens_gap=True)) is None
    send_from_cheater(network, replies[evidence])
    assert chain.eligibility.list_pending_ids() == (bytes.fromhex(session_id),)
    network.run_for(60)
    assert chain.succession.gap.round_slot_number == chain.succession.gap.slot_number + 1
    assert collect_answers(network, session_id, HONEST_MEMBERS) == {("done", None)}


def replay_forgotten_cancellation(is_file_copy):
    """Return the honest members' answers. The certificate of a cancellation needs no sum."""
    network = Network(len(MEMBERS))
    network.submit_inputs(session_id := network.announce_session("first"))
    backups = create_backups(network, MEMBERS)
    target_disk = dict(network.nodes[TARGET].disk) if is_file_copy else {}
    network.run_on_member(0, lambda: network.get_member(0).get_owner(session_id).cancel_session(session_id))
    network.wait_until_ended(session_id, MEMBERS)
    network.run_for(3)
    cheater_disk = dict(network.nodes[CHEATER].disk)
    certificate = decode_outcome(get_outcome(network, CHEATER, session_id)).certificate
    restore_backups(network, backups)
    network.run_for(60)
    for member in MEMBERS:
        network.crash(member)
    restart_on_disk(network, CHEATER, cheater_disk)
    restart_on_disk(network, TARGET, target_disk)
    network.run_for(30)
    (run,) = get_chain(network, TARGET).find_slot(bytes.fromhex(session_id)).runs
    network.run_on_member(TARGET, lambda: run.dispatch(CHEATER, ResultAnnouncement(CHEATER, certificate)))
    network.run_for(1)
    for member in set(HONEST_MEMBERS) - {TARGET}:
        network.restart(member)
    network.run_for(60)
    return collect_answers(network, session_id, HONEST_MEMBERS)


def test_empty_disk_does_not_finish_a_forgotten_slot_with_its_replayed_certificate():
    assert replay_forgotten_cancellation(is_file_copy=False) == {("refused", LOST_SESSION_REASON)}


def test_file_copy_does_not_finish_a_forgotten_slot_with_its_replayed_certificate():
    assert replay_forgotten_cancellation(is_file_copy=True) == {("refused", LOST_SESSION_REASON)}


def test_false_requests_for_new_rounds_leave_slots_for_an_amendment():
    network, _, _ = forget_result(HONEST_MEMBERS)
    wait_until_recovered(network)
    chain = get_chain(network, TARGET)

    def request_round():
        request = ReopeningRequest(chain.succession.gap.round_slot_number)
        network.run_on_member(TARGET, lambda: chain.reopening._handle_request(CHEATER, request))
        network.call_later(0.05, request_round)

    request_round()
    network.run_for(35)
    assert chain.succession.gap.round_slot_number - chain.succession.gap.slot_number in (2, 3)
    assert network.amend_roster(policy=NEW_POLICY).version == 2


def test_request_for_a_new_round_from_a_stranger_is_rejected():
    network = Network()
    stranger = next(member for member in range(1, 12) if member not in network.roster.neighbors[0])
    with pytest.raises(ProtocolViolationError, match="not a neighbor"):
        get_chain(network, 0).reopening._handle_request(stranger, ReopeningRequest(0))


@pytest.mark.parametrize("is_expelled_first", [False, True])
def test_expelled_member_and_two_cheaters_give_no_member_a_second_answer(is_expelled_first):
    """`TARGET` has confirmed the gap, and the expelled member never does. Its offers are delayed."""
    network = Network()
    network.submit_inputs(session_id := network.announce_session("first"))
    *cheaters, expelled_member = network.roster.neighbors[TARGET][-3:]
    members = [member for member in range(len(network.nodes)) if member != expelled_member]
    backups = create_backups(network, members)
    network.finish_session(session_id)
    reply = OutcomeReply(bytes.fromhex(session_id), get_outcome(network, TARGET, session_id))
    restore_backups(network, backups)
    network.run_until(lambda: all(has_signed(network, member) for member in members))
    network.run_for(5)
    stop_dropping = network.drop_frames(
        lambda source, _, data: (
            source == TARGET and describe_frame(data).type_name in ("Finished", "ReopeningRequest")
        )
    )

    def send_replies():
        for sender in (*cheaters, expelled_member):
            send_from_cheater(network, reply, sender)

    if not is_expelled_first:
        send_replies()
    network.propose_changes(expelled=(network.get_name(expelled_member),))
    network.run_until(lambda: network.get_roster(TARGET).version == 2, step_seconds=0.0005)
    if is_expelled_first:
        network.run_until(lambda: get_chain(network, TARGET).succession.gap.is_confirmed, step_seconds=0.0005)
        send_replies()
    network.run_for(40)
    stop_dropping()
    network.run_for(90)
    expected_answer = ("refused", LOST_SESSION_REASON) if is_expelled_first else ("done", None)
    assert collect_answers(network, session_id, members) == {expected_answer}


def test_member_on_a_file_copy_from_before_the_gap_gets_the_answer_of_the_others():
    network = Network(len(MEMBERS))
    network.submit_inputs(session_id := network.announce_session("first"))
    backups, file_copy = create_backups(network, MEMBERS), dict(network.nodes[TARGET].disk)
    network.finish_session(session_id)
    reply = OutcomeReply(bytes.fromhex(session_id), get_outcome(network, CHEATER, session_id))
    restore_backups(network, backups)
    network.run_for(60)
    for member in MEMBERS:
        network.crash(member)
    restart_on_disk(network, TARGET, file_copy)
    network.run_for(1)
    send_from_cheater(network, reply)
    for member in set(HONEST_MEMBERS) - {TARGET}:
        network.restart(member)
    network.run_for(60)
    assert collect_answers(network, session_id, HONEST_MEMBERS) == {("refused", LOST_SESSION_REASON)}
