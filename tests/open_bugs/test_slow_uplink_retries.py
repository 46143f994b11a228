"""40 concurrent submissions per member on 20 Mbit/s uplinks need a third call."""

import pytest

from tests.faults.test_slow_uplink_burst import submit_concurrently
from tests.open_bugs.support import require_condition


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="with seeds 2 and 3, 18 of 360 answer 503 twice"
)
def test_concurrent_submissions_are_acknowledged_after_one_retry():
    for seed in (2, 3, 1, 4):
        requests, violations = submit_concurrently(session_count=40, call_count=2, seed=seed)
        require_condition(not violations, "a promise is broken")
        assert requests == []
