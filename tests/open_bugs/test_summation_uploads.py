"""In a small alliance on slow uplinks, the bundles of a long manifest all finish at its end."""

from tests.faults.test_slow_uplink_close import SLOW_BITS_PER_SECOND, close_sessions
from tests.open_bugs.support import expect_failure, wait_for_status

FIRST_RESULT_TIMEOUT_SECONDS = 44
"""From the close. The test of release 0.4.0 allowed that, and that release took 19 s."""


@expect_failure("the uploads of all 74 sessions precede the first result")
def test_first_of_74_sessions_finishes_within_the_limit_of_release_0_4():
    session = close_sessions(74, SLOW_BITS_PER_SECOND)[0]
    assert wait_for_status(session, timeout_seconds=FIRST_RESULT_TIMEOUT_SECONDS).status == "done"
