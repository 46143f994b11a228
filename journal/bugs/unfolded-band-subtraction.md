# Subtraction gained more from medians and curves than promised

**Found by** a model that ran `benchmarks.statistics_protection`.

**Symptom.** The attacker's cost error was 0.79 to 0.81 of guessing, not at least 0.85, for medians and for prices from curves or with a penalty. With the knots of a small catalog, means gave 0.80.

**Cause.** An unfolded band has more outer segments, so it shows a distant cost better. The omissions that hide such costs were tuned for folded bands.

**Fix.** In outcome format 4, distant costs on unfolded bands are omitted twice as often, and the margin includes that. The error is 0.87 to 0.88. Doubling the lane's fresh variance instead reached only 0.82 to 0.84.

**Cost.** On such bands, the median error of a mean rises from 0.99% to 1.06%, and that of a median from 1.78% to 1.79%.

**Attempts to remove that cost.** These are for medians and trimmed means over 8 paired seeds, in the second and third period:

| Factor on the omission rate, by distance from the center | Cost error, RMS | Its median | Lanes identified | Error of the trimmed mean |
|---|---|---|---|---|
| 1, as in format 3 | 0.82 | 0.83 | 63.3% | 1.12% |
| **2** | 0.86 | 0.88 | 61.9% | 1.20% |
| 1, and 4 beyond 60% | 0.85 | 0.83 | 63.3% | 1.12% |
| 1 at 50%, rising to 8 at 120% | 0.87 | 0.84 | 63.3% | 1.12% |

Omitting only outliers restores the accuracy and holds the RMS, which they dominate. But an ordinary member loses all of the fix, and over 63% of its lanes are identified. So the factor 2 stays.

**Tests.** `tests/statistics/test_protection_targets.py`.
