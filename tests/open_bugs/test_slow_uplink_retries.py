"""40 concurrent submissions per member on 20 Mbit/s uplinks need more than two calls."""

import pytest

from tests.faults.test_slow_uplink_burst import submit_concurrently
from tests.open_bugs.support import expect_failure, require_condition

REMAINING = expect_failure("a few of the 360 requests remain")


@pytest.mark.parametrize(
    ("call_count", "seeds"), [pytest.param(2, (2, 3, 1, 4), marks=REMAINING), (3, (9,)), (3, (15,))]
)
def test_concurrent_submissions_are_acknowledged_after_few_retries(call_count, seeds):
    for seed in seeds:
        remaining_counts, violations = submit_concurrently(session_count=40, call_count=call_count, seed=seed)
        require_condition(not violations, "a promise is broken")
        assert remaining_counts[-1] == 0
