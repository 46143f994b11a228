"""A client that repeats its request after each timeout, or corrects it very often, is still counted."""

from functools import partial

import pytest

from peermean.crypto.sharing.parameters import GROUP_THRESHOLD
from peermean.errors import UnavailableError
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from peermean.protocol.entry.frames import RegisterReply
from peermean.protocol.entry.submitter import MAX_SUSPENSION_SECONDS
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
    with pytest.raises(UnavailableError, match="unchanged"):
        network.wait_for_acknowledgement(repeat)


def time_out_before_the_certificate(network, session_id, delay_seconds=0):
    """Withhold the verifiers' signatures until `delay_seconds` after the call, and then deliver them."""
    submitter, signatures = network.get_engine(MEMBER).chain.pipeline.entry.submitter, []
    submitter.handle_signature = lambda *arguments: signatures.append(arguments)
    call = network.submit_input(MEMBER, session_id)
    network.simulation.run_until(lambda: len(signatures) >= GROUP_THRESHOLD, step_seconds=0.001)
    run_on_member(network, MEMBER, lambda engine: engine.chain.inputs.end_call(bytes.fromhex(session_id)))
    network.simulation.run_for(delay_seconds)
    del submitter.handle_signature
    for arguments in signatures:
        run_on_member(network, MEMBER, lambda _, arguments=arguments: submitter.handle_signature(*arguments))
    with pytest.raises(UnavailableError, match="unchanged"):
        network.wait_for_acknowledgement(call)


@pytest.mark.parametrize(
    ("revision", "delay_seconds", "expected_attempt_count"),
    [(0, 1, 1), (1, 1, 2), (0, MAX_SUSPENSION_SECONDS + 1, 1)],
    ids=["repeat", "correction", "late repeat"],
)
def test_only_a_repeat_resumes_the_dealing_of_a_failed_call(
    network, revision, delay_seconds, expected_attempt_count
):
    session_id = network.open_session(OTHERS)
    time_out_before_the_certificate(network, session_id)
    network.simulation.run_for(delay_seconds)
    network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id, revision))
    assert count_attempts(network) == expected_attempt_count
    assert finish_session(network, session_id) == MEMBERS


@pytest.mark.parametrize(
    ("delay_seconds", "expected_attempt_count"),
    [(MAX_SUSPENSION_SECONDS - 2, 1), (MAX_SUSPENSION_SECONDS + 2, 2)],
)
def test_suspended_dealing_without_a_certificate_expires(network, delay_seconds, expected_attempt_count):
    session_id = network.open_session(OTHERS)
    time_out_before_the_certificate(network, session_id, delay_seconds)
    network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id))
    assert count_attempts(network) == expected_attempt_count
    assert finish_session(network, session_id) == MEMBERS


@pytest.mark.parametrize("repeat_count", [1, 2])
def test_batch_continues_only_if_all_its_failed_calls_are_repeated(network, repeat_count):
    session_ids = [network.open_session(OTHERS, topic=str(number)) for number in range(3)]
    submitter, signatures = network.get_engine(MEMBER).chain.pipeline.entry.submitter, []
    submitter.handle_signature = lambda *arguments: signatures.append(arguments)
    calls = [network.submit_input(MEMBER, session_id) for session_id in session_ids]
    network.simulation.run_until(lambda: len(signatures) >= GROUP_THRESHOLD, step_seconds=0.001)
    del submitter.handle_signature
    attempt_count = count_attempts(network)
    for session_id in session_ids[:2]:
        run_on_member(
            network, MEMBER, lambda engine, key=session_id: engine.chain.inputs.end_call(bytes.fromhex(key))
        )
    for arguments in signatures:
        run_on_member(network, MEMBER, lambda _, arguments=arguments: submitter.handle_signature(*arguments))
    repeats = [network.submit_input(MEMBER, session_id) for session_id in session_ids[:repeat_count]]
    network.simulation.wait_for_acknowledgement(calls[2], *repeats)
    assert count_attempts(network) == attempt_count + (repeat_count == 1)
    expected = [MEMBERS, MEMBERS if repeat_count == 2 else OTHERS, MEMBERS]
    assert [finish_session(network, session_id) for session_id in session_ids] == expected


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
    with pytest.raises(UnavailableError, match="pending"):
        network.wait_for_acknowledgement(send_request())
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


def test_repeat_after_a_failed_correction_gets_a_new_version(network):
    session_id = network.open_session(MEMBERS)
    network.simulation.partition([MEMBER, OTHERS[0]], OTHERS[1:])
    with pytest.raises(UnavailableError, match="unchanged"):
        network.wait_for_acknowledgement(network.withdraw_input(MEMBER, session_id))
    network.simulation.heal()
    network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id))
    record = network.get_engine(MEMBER).chain.pipeline.entry.get_input(bytes.fromhex(session_id))
    assert record.certified.position == record.chosen
    assert finish_session(network, session_id) == MEMBERS


def test_suspended_dealing_does_not_count_without_a_repeat(network):
    session_id = network.open_session(OTHERS)
    time_out_before_the_certificate(network, session_id)
    network.simulation.run_for(1)
    assert finish_session(network, session_id) == OTHERS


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
