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

**Second round.** Four seeds were still too few. With an offset added to every seed, 5 to 8 of the 68 targets of means, ranks and weights failed, and 8 to 22 cases in other files.
The targets now pool 32 to 64 seeds for errors on ordinary lanes, 40 markets for the promise against subtraction, and 4 seeds for shifts. Format 3 is compared without persistent noise, against recorded figures.
These are means over 48 paired seeds, or 24 markets for subtraction, on the sources of 0.3.0 and 0.4.0. Format 5 has the encoding of 0.4.0 for all of them.

| Figure, in % unless it is a cost error | 0.3.0 | 0.4.0 | Deviation of one seed | Limit before | Now |
|---|---|---|---|---|---|
| Mean, first period | 1.68 | 1.69 | 0.14 | 1.7 | 1.8 |
| Later | 1.13 | 1.14 | 0.20 | 1.1 | 1.3 |
| Later, up to 500 lanes; its 95th percentile | 1.11; 3.86 | **1.17; 4.15** | 0.20; 0.38 | 1.3; 4.7 | Same |
| The period after costs halved; its 95th percentile | 1.26; 4.73 | 1.25; 4.71 | 0.18; 0.41 | 1.3; 4.7 | 1.4; 5 |
| Two modes on the grid of a narrow range | 3.13 | 3.14 | 0.26 | 3.2 | 3.3 |
| Two modes on busy lanes, first period, 95th percentile | 5.84 | 5.87 | 0.37 | 6 | 6.2 |
| Trimmed mean, first period; later | 1.63; 1.20 | 1.63; **1.27** | 0.14 | 1.6 | 1.75; 1.4 |
| Median | 2.17; 1.94 | 2.17; **1.99** | 0.14 | 2.2 | 2.3; 2.1 |
| Weighted mean | 5.28; 5.10 | 5.29; 5.11 | 0.27 | 5.5 | 5.5; 5.35 |
| One liar at 1.7 times the mean, later; up to 500 lanes | 2.01; 1.98 | 2.01; **2.03** | 0.04 | 2.4 | Same |
| Subtraction from means: cost error; lanes identified | 0.861; 62.0 | 0.862; 62.0 | 0.017; 0.9 | 0.85; 63 | Same |
| From medians | 0.824; 63.5 | 0.870; 61.9 | 0.021; 0.8 | 0.85; 63 | Same |
| Margin when costs halve; its coverage | 11.2; 98.4 | **16.6**; 99.5 | 0.2 | | |
| When they rise by 60% | 8.7; 96.2 | **11.7**; 96.7 | 0.2 | | |

So privacy lost nothing: the failing case was one seed of a figure that had improved. The bold errors and shift are the [price of that improvement](unfolded-band-subtraction.md), and the wider margins that of covering [costs beyond the knots](margin-misses-tail.md).

**Third round.** With four other offsets, `test_scales.py` failed on one: its first means were 2.1% to 2.3% off, with a limit of 2%. It now pools 16 seeds under the same limit. That offset also showed a [fault in the influence](influence-omits-tier.md).

**Fourth round.** Of three further offsets, two passed all 67 targets. The third failed only the length of a weighted price's vector, whose limit of 7,000 was the mean over seeds: 5 of 12 exceed it, by up to 34. It is now 7,100, six deviations above.

**Cost.** The replacements run more sessions.

**Tests.** `tests/statistics/test_protection_targets.py`, `tests/statistics/test_protected_sessions.py`.
