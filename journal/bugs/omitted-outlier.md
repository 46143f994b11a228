# The bounds for two liars missed an omitted outlier

**Found by** a model that tested 0.5.0 (K20).

**Symptom.** The honest members' mean was outside `honest_lower` and `honest_upper` on 0.4% of widely spread lanes.

**Cause.** The bounds covered only the contributors.

**Fix.** Outcome format 6 allows for the omitted members; see [omitted-members](../omitted-members.md).

**Cost.** The bounds are over twice as wide, and grow with the range.

**Tests.** `tests/statistics/test_honest_bounds.py`.
