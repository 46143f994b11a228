"""A client that repeats its request after each timeout, or corrects it very often, is still counted."""

import pytest

from peermean.errors import UnavailableError
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from peermean.protocol.register.budget import BUDGET_VERSION_COUNT
from peermean.protocol.register.versions import Rank
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, MEMBERS, OTHERS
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
