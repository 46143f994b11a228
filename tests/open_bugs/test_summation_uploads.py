"""On slow uplinks, the summation's hedges and failed groups multiply the uploads of a joint close."""

from tests.faults.test_slow_uplink_close import FAST_BITS_PER_SECOND, SLOW_BITS_PER_SECOND, close_sessions
from tests.open_bugs.support import expect_failure, wait_for_exclusions

SESSION_COUNT = 24


def count_payload_bytes(bits_per_second):
    sessions = close_sessions(SESSION_COUNT, bits_per_second)
    for session in sessions:
        wait_for_exclusions(session)
    return sum(node.engine.counters["bytes_SummationPayloads"] for node in sessions[0].simulation.nodes)


@expect_failure("a late digest or share counts as a failure, although its sender only waits for uploads")
def test_supported_uplinks_at_most_double_the_uploads_of_a_summation():
    assert count_payload_bytes(SLOW_BITS_PER_SECOND) <= 2 * count_payload_bytes(FAST_BITS_PER_SECOND)
