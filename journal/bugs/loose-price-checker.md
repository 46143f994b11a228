# The checker accepted a wrong price with a penalty

**Found by** a model that reviewed the tests.

**Symptom.** `check_contributions` accepted a protected price with a penalty up to a whole segment to either side of its reference.

**Cause.** The reference interpolated the slopes linearly and the product with a cubic. When `price_tolerance` was widened, a segment's width replaced it as the allowance for that difference.

**Fix.** The reference computes the same spline with SciPy, and there is no allowance beyond rounding. That is stricter than in 0.3.0.

**Cost.** None.

**Tests.** `tests/statistics/test_random_sessions.py` moves each kind of price by one cent.
