"""On slow uplinks, the summation's hedges and failed groups multiply the uploads of a joint close."""

from tests.faults.test_slow_uplink_close import FAST_BITS_PER_SECOND, SLOW_BITS_PER_SECOND, close_sessions
from tests.open_bugs.support import expect_failure, wait_for_exclusions, wait_for_status

SESSION_COUNT = 24
FIRST_RESULT_TIMEOUT_SECONDS = 44
"""From the close. The test of release 0.4.0 allowed that, and that release took 19 s."""


def count_payload_bytes(bits_per_second):
    sessions = close_sessions(SESSION_COUNT, bits_per_second)
    for session in sessions:
        wait_for_exclusions(session)
    return sum(node.engine.counters["bytes_SummationPayloads"] for node in sessions[0].simulation.nodes)


@expect_failure("a late digest or share counts as a failure, although its sender only waits for uploads")
def test_supported_uplinks_at_most_double_the_uploads_of_a_summation():
    assert count_payload_bytes(SLOW_BITS_PER_SECOND) <= 2 * count_payload_bytes(FAST_BITS_PER_SECOND)


@expect_failure("the repeated uploads of all 74 sessions precede the first result")
def test_first_of_74_sessions_finishes_within_the_limit_of_release_0_4():
    session = close_sessions(74, SLOW_BITS_PER_SECOND)[0]
    assert wait_for_status(session, timeout_seconds=FIRST_RESULT_TIMEOUT_SECONDS).status == "done"
