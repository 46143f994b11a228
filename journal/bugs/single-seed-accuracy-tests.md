# Accuracy tests of 0.3.0 depended on their seed

**Found by** a model that ran the tests of 0.3.0 on outcome format 4.

**Symptom.** Six cases failed besides the pinned digests, and the tests had been changed without evidence that they were wrong.

**One was right.** After a new weight, `lane_count_without_band` was 0. A provisional band has no caps, so the receipt neither listed a limited volume nor said that the result may limit it. It counts those lanes again, and the released assertion is back.

**Cause of the others.** One seed fixes the persistent factors of only 14 to 30 members, which move all lanes together. These are the unchanged released tests with `Topic(seed=...)` from 1 to 60, on the released source and on format 4:

| Test | Failures, 0.3.0 | Format 4 | Limit in % | 0.3.0, seed 0 | 0.3.0, mean ± deviation | Format 4, mean |
|---|---|---|---|---|---|---|
| First period of a mean, which is also the unweighted price | 56 | 56 | 1.6 | 1.57 | 1.75 ± 0.15 | 1.76 |
| New topic and market moves, 2,000 lanes | 46 | 47 | Several | | | |
| Widely spread costs, first period | 22 | 22 | 7.5 | 7.32 | 7.04 ± 0.69 | 7.00 |
| The same, second period | | | 6.2 | 5.89 | 5.69 ± 0.53 | 5.72 |
| A lane that leaves its knots | 34 | 26 | A mean with symmetric noise exceeds the true one | | | |

With 600 lanes, the second test passes on seed 0, and fails on 12 and 21 of the others. Those bands are unfolded, and format 4 [omits more distant costs](unfolded-band-subtraction.md) there.

**Failed attempt.** A bisection gave every cost exactly the promised minimum of fresh noise. The first period's error was still 1.76, and 1.62 on seed 0, and all five cases failed. On a grid, the minimum adds only 2% to the variance of the rounding. A finer grid would exceed the released limit of 6,800 elements.

**Replacements.**

- The first period may have 1.6 / 1.57 times the error of format 3, over 24 seeds with the same persistent factors. Four seeds must stay within 1.7, and their third period within 1.1 instead of 1.6.
- The market moves keep every limit, over four seeds. The released case with 600 lanes also runs unchanged.
- Widely spread costs have the lower limits 7.3 and 6.0, over eight seeds.
- The moved lane's mean must be within its margin on both sides, and that within 3.5%.

**What remains.** The limit of 3.5% for one liar among asymmetric curves also lies at the mean of its worst case. Three of that test's cases together fail on 9 of 16 other seeds, and on 10 before the [fix of the noise](fresh-noise-between-knots.md). The worst shift of 14 seeds is 4.0%. The subtraction of two periods identifies 63.6% of the lanes over 8 seeds, where the docs of 0.3.0 state up to 63%.

**Cost.** The replacements run more sessions.

**Tests.** `tests/statistics/test_protection_targets.py`, `tests/statistics/test_protected_sessions.py`.
