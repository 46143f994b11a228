"""Only a committed version frees the budget, so a long series of lost attempts can still use it up."""

import pytest

from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.budget import MAX_VERSIONS_ABOVE_FLOOR
from peermean.testing.entry_network import EntryNetwork
from tests.open_bugs.support import expect_failure
from tests.protocol.entry.support import OWNER, open_ready_session
from tests.protocol.entry.test_floors import count_stored_versions, fail_attempts_while_quorums_answer


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the member must withdraw first")
def test_submission_follows_80_attempts_that_failed_although_their_quorums_answered():
    network = EntryNetwork(9)
    session_id = open_ready_session(network)
    fail_attempts_while_quorums_answer(network, session_id)
    assert network.wait_for_results([network.submit_input(OWNER, session_id)]) == [WriteResult.COMMITTED]


@expect_failure("holders cannot tell whether an attempt has a hidden certificate")
def test_owner_that_certifies_nothing_uses_no_more_storage_than_one_that_corrects_its_input():
    network = EntryNetwork(9)
    session_id = open_ready_session(network)
    fail_attempts_while_quorums_answer(network, session_id)
    assert count_stored_versions(network, session_id) <= MAX_VERSIONS_ABOVE_FLOOR + 1
