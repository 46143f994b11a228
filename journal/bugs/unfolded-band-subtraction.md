# Subtraction gained more from medians and curves than promised

**Found by** a model that ran `benchmarks.statistics_protection`.

**Symptom.** The attacker's cost error was 0.79 to 0.81 of guessing, not at least 0.85, for medians and for prices from curves or with a penalty. With the knots of a small catalog, means gave 0.80.

**Cause.** An unfolded band has more outer segments, so it shows a distant cost better. The omissions that hide such costs were tuned for folded bands.

**Fix.** In outcome format 4, distant costs on unfolded bands are omitted twice as often, and the margin includes that. The error is 0.87 to 0.88. Doubling the lane's fresh variance instead reached only 0.82 to 0.84.

**Cost.** On such bands, the median error of a mean rises from 0.99% to 1.06%, and that of a median from 1.78% to 1.79%.

**Tests.** `tests/statistics/test_protection_targets.py`.
