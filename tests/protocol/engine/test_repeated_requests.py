"""A client that repeats its request after each timeout, or corrects it very often, is still counted."""

from functools import partial

import pytest

from peermean.errors import RequestQueuedError
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS, OUTAGE_SECONDS
from peermean.protocol.entry.frames import RegisterReply
from peermean.protocol.register.budget import BUDGET_VERSION_COUNT
from peermean.protocol.register.replies import Phase
from peermean.protocol.register.versions import Rank
from peermean.protocol.register.writer import WriterEffects
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, MEMBERS, OTHERS, run_on_member
from tests.protocol.engine.test_inputs import finish_session, submit_automatic_input


@pytest.fixture
def network():
    return CheckedNetwork(MEMBER_COUNT, seed=2)


def count_attempts(network):
    return network.get_engine(MEMBER).counters["entry_attempts"]


def test_repeats_that_are_faster_than_an_entry_continue_one_attempt(network):
    session_id, calls = network.open_session(OTHERS), []
    for _ in range(4):
        calls.append(network.submit_input(MEMBER, session_id))
        network.simulation.run_for(0.004)
    for call in calls:
        network.wait_for_acknowledgement(call)
    assert count_attempts(network) == 1
    assert finish_session(network, session_id) == MEMBERS


def test_repeat_has_its_own_timeout(network):
    session_id = network.open_session(OTHERS)
    network.simulation.partition([MEMBER], OTHERS)
    network.submit_input(MEMBER, session_id)
    network.simulation.run_for(INPUT_CALL_SECONDS - 1)
    repeat = network.submit_input(MEMBER, session_id)
    network.simulation.run_for(INPUT_CALL_SECONDS - 1)
    assert repeat.error is None
    with pytest.raises(RequestQueuedError):
        network.wait_for_acknowledgement(repeat)


@pytest.mark.parametrize(("revision", "expected_attempt_count"), [(0, 1), (1, 2)])
def test_only_a_repeat_continues_the_dealing_of_a_call_that_has_ended(
    network, revision, expected_attempt_count
):
    session_id = network.open_session(OTHERS)
    submitter, receipts = network.get_engine(MEMBER).chain.pipeline.entry.submitter, []
    submitter.handle_reply = lambda *arguments: receipts.append(arguments)
    call = network.submit_input(MEMBER, session_id)
    network.simulation.run_until(lambda: call.has_ended, 2 * OUTAGE_SECONDS)
    assert isinstance(call.error, RequestQueuedError)
    del submitter.handle_reply
    repeat = network.submit_input(MEMBER, session_id, revision)
    for arguments in receipts:
        run_on_member(network, MEMBER, lambda _, arguments=arguments: submitter.handle_reply(*arguments))
    network.wait_for_acknowledgement(repeat)
    assert count_attempts(network) == expected_attempt_count
    assert finish_session(network, session_id) == MEMBERS


def delay_replies(network):
    """Return the list that receives the holders' acknowledgements, and a function that delivers them."""
    writer, replies = network.get_engine(MEMBER).chain.pipeline.entry.submitter.writer, []
    handle_reply = writer.handle_reply

    def record_reply(holder, reply, nonce):
        if reply.phase is Phase.PREPARE:
            return handle_reply(holder, reply, nonce)
        replies.append((holder, RegisterReply(reply, nonce)))
        return WriterEffects()

    def deliver_replies(selected_replies):
        submitter = network.get_engine(MEMBER).chain.pipeline.entry.submitter
        del writer.handle_reply
        for item in list(selected_replies):
            run_on_member(network, MEMBER, lambda _, item=item: submitter.handle_reply(*item))
        writer.handle_reply = record_reply

    writer.handle_reply = record_reply
    return replies, deliver_replies


@pytest.mark.parametrize("is_withdrawal", [False, True])
@pytest.mark.parametrize("is_committed", [False, True])
def test_repeat_registers_the_same_entry_and_counts_only_new_acknowledgements(
    network, is_committed, is_withdrawal
):
    session_id = network.open_session(MEMBERS)
    send_request = partial(network.submit_input, MEMBER, session_id, 1)
    if is_withdrawal:
        send_request = partial(network.withdraw_input, MEMBER, session_id)
    entry = network.get_engine(MEMBER).chain.pipeline.entry
    replies, deliver_replies = delay_replies(network)
    first_call = send_request()
    network.simulation.run_for(INPUT_CALL_SECONDS)
    assert not first_call.has_ended
    version = entry.get_input(bytes.fromhex(session_id)).certified
    if is_committed:
        deliver_replies(replies)
    for _ in range(2):
        earlier_replies, repeat = list(replies), send_request()
        network.simulation.run_for(1)
        deliver_replies(earlier_replies)
        network.simulation.run_for(1)
        assert not repeat.has_ended
    deliver_replies(replies)
    network.wait_for_acknowledgement(repeat)
    assert entry.get_input(bytes.fromhex(session_id)).certified == version
    assert finish_session(network, session_id) == (OTHERS if is_withdrawal else MEMBERS)


def test_repeat_after_a_blocked_withdrawal_gets_a_new_version(network):
    session_id = network.open_session(MEMBERS)
    network.simulation.partition([MEMBER, OTHERS[0]], OTHERS[1:])
    with pytest.raises(RequestQueuedError):
        network.wait_for_acknowledgement(network.withdraw_input(MEMBER, session_id))
    network.simulation.heal()
    network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id))
    record = network.get_engine(MEMBER).chain.pipeline.entry.get_input(bytes.fromhex(session_id))
    assert record.certified.position == record.chosen
    assert finish_session(network, session_id) == MEMBERS


def test_manual_repeat_of_a_standing_submission_gets_the_manual_rank(network):
    session_id = network.open_session(OTHERS)
    submit_automatic_input(network, session_id)
    network.simulation.run_for(0.004)
    network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id))
    entry = network.get_engine(MEMBER).chain.pipeline.entry
    assert entry.get_input(bytes.fromhex(session_id)).certified.rank is Rank.MANUAL


def test_last_of_more_corrections_than_the_budget_is_counted_also_by_a_holder_that_was_off(network):
    session_id = network.open_session(OTHERS)
    network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id))
    network.simulation.crash(OTHERS[-1])
    for number in range(BUDGET_VERSION_COUNT + 1):
        network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id, revision=number % 3))
    network.simulation.restart(OTHERS[-1])
    assert finish_session(network, session_id) == MEMBERS
