# Tuning protected sessions

**Superseded:** [one-pass.md](one-pass.md) replaced the mechanism that this entry tunes.

## Problem

The mechanism met its targets narrowly on added vectors and missed them in the year on 64 node processes: two liars moved the first month's mean by 6.2% (target 5),
one moved the weighted price by 4.7% (4), and the mean without a liar was 0.94% off (0.8).

Figures are medians in percent over lanes with 10 to 30 carriers. Current ones are in [the docs](../docs/protected-sessions.md#measured-protection).

## What the benchmarks measured

| Finding | Change |
|---|---|
| The targets are for lanes on which one liar moves a plain mean by 12.5%, with a median of 17 carriers. The year's lanes had 14, and every shift and error is inversely proportional to the count | The year's median lane has 20 carriers, as with 1,000 members, and the report prints the plain mean's shift. `--carriers 8` gives the earlier market, and the docs list both |
| The year took a liar's shift from the plain mean. That adds the clamping error to the 95th percentile, and takes the clamp's downward bias off an upward liar's median | It is taken from a replay without liars and with the same noise, which is stricter for the median: 2.03 against 1.72. The report prints both. Comparing two clusters gave a 95th percentile of 5.0 instead of 3.6, on another seed, because their noise differs. I had assumed that month 1 has no noise, but it has |
| The year's `max-input` liar is weaker than the worst one, which is not counted | Worst cases come from added vectors |
| No strategy claimed both the public bit and `outside` in the measured pass. That dilutes the correction of a displaced center: 7.41 instead of 6.86 for two liars | Added. A search liar also knows the honest sum |
| The year attacks one member, and the attacker learns that member's overall cost level. The error therefore depends on the member, which the shuffled rows of the other benchmark hide | The row is unchanged. Another row gives the member's level. No noise per lane can hide an average over 1,000 lanes, so it is a stated limit |

## Options

From a numpy model of the mean with drifting rates, on 5,914 lanes of eight markets with 64 members (median 14 carriers). Each row changes one thing. "First" and "later" are
the worst shifts by two liars. "Attacker" is the RMS error against the first session, and between two later ones.

| Option | No liar, first | Later | 2 liars, first | Later | Attacker | Verdict |
|---|---|---|---|---|---|---|
| Before | 0.20 | 0.92 | 6.86 | 5.08 | 0.67, 0.76 | |
| Second round of the linear search | 0.20 | 0.92 | 5.60 | 5.05 | 0.67, 0.75 | Costs a pass |
| Window ends compressed more, `_BEND` 4 | 0.22 | 0.92 | 5.74 | 5.08 | 0.67, 0.76 | Works only for costs in the middle of the range |
| A third of the search noise | 0.20 | 0.92 | 6.67 | 5.08 | 0.66, 0.76 | Small gain, less privacy |
| Circular search, period 2 or 1.4 | 0.20 | 0.92 | 5.28, 4.98 | 5.05 | 0.68, 0.76 | **Chosen**, with 1.6. Measured with the added strategy, so against 7.41 |
| Band of 24% without noise | 0.53 | 0.92 | 6.43 | 5.08 | 0.71, 0.76 | **Chosen** |
| Band of 20% without noise | 0.76 | 0.92 | 6.44 | 5.08 | 0.76, 0.76 | No further gain against liars |
| Count smoothed with weight 0.7 | 0.20 | 0.90 | 6.86 | 5.06 | 0.67, 0.75 | **Chosen**: one liar's later 95th percentile falls from 4.7 to 4.3 |
| Band of 34% with noise | 0.20 | 0.87 | 6.86 | 5.60 | 0.69, 0.76 | **Chosen** only for busier lanes: widths grow from 16 carriers |
| Lower edge 15% closer, for the skew | 0.27 | 0.90 | 7.35 | 5.22 | 0.66, 0.75 | Helps liars |
| Constant offset of 0.5% | 0.20 | 0.90 | 6.86 | 5.10 | 0.67, 0.76 | 0.02 worse at 17 carriers |
| Noise after clamping, limited by the distance to the edge | 0.20 | 0.92 | 6.86 | 4.86 | 0.68, 0.74 | Members near an edge add no noise |
| Additive noise | 0.20 | 1.10 | 6.86 | 4.92 | 0.75, 0.81 | The same trade as more noise |
| Noise of two values instead of uniform | 0.20 | 0.97 | 6.86 | 4.87 | 0.70, 0.77 | The same trade |
| Noise variance 0.7 | 0.20 | 0.80 | 6.86 | 5.04 | 0.60, 0.69 | Gives up privacy |
| No fresh noise | 0.20 | 0.36 | 6.86 | 4.94 | 0.38, 0.37 | Shows what the noise costs |
| 1.5 more members in the divisor, as a prior | 0.20 | 0.88 | 6.86 | 5.10 | 0.67, 0.75 | Understates every real change by a tenth |
| Weight of a clamped member 0 or 1 | 0.20 | 0.94, 0.91 | 6.86 | 5.04, 5.10 | 0.67, 0.76 | No effect after the first period |

My first guess was that a narrower first band would fix the first period. Alone it does little, because more honest members fall outside a displaced band. With the circular search,
a band of 25% takes two liars from 4.98 to 4.55.

No option improved accuracy, privacy and the later shift together. A liar's shift is the half-width over the members inside, the clamping error falls with the half-width,
and the attacker's error needs about one member's variance as noise. Taking 0.05 off the error costs 0.5 of shift by two liars, or the privacy target. So 14 carriers, or a spread of 25%, miss
the 0.8%. For the same reason a band that follows the observed spread was not built: at 25% it would trade the liar targets for that one, at 10% all are met, and liars could claim a wide spread.

## The circular search

In a linear mean a liar can stand a whole window from the honest members. On a circle it adds one vector, which turns the sum by at most 1.5 / count radians.
Rounding to 5 bits is small beside the search noise, so a cosine and a sine share an element. Worst shift by one liar in a noisy first period:

| Session | Passes before | Now | Search elements per lane before | Now | Shift before | Now |
|---|---|---|---|---|---|---|
| Mean, generated ranges | 2 | 2 | 1 | 2 | 2.3 (4.6) | 2.0 (3.8) |
| Mean, 0 to 10^11 | 4 | 3 | 3 | 4 | 2.9 (6.2) | 2.1 (3.9) |
| Weighted mean, generated ranges | 3 | 2 | 4 | 3 | | 3.6 (7.8) |
| Weighted mean, 0 to 10^11 | 4 | 3 | 6 | 6 | 5.4 (11.6) | 3.6 (7.4) |

A range from 0 to 10,000 takes 2 passes instead of 3. The cost is one more element in the first period of a mean with narrow ranges; it was not timed on 1,000 nodes.
The search also opens four noisy sums of the costs instead of one, which show their rough spread.

Two equal groups of costs a factor of 2.7 or 3.3 apart put the second pair's angle outside both groups. So that pair counts only if both sums are long.
A search within an ordinary pass has one summand, and stays linear.

## Thin lanes

On lanes with 6 to 9 carriers, two liars that were counted in a search and not in the next pass made the whole market look missed, and every band was doubled: a shift of 25. Expecting two
members fewer after a search left 13, with the band of 36% below. Lanes that then fall below the threshold are still widened.

| Half-width at 8 carriers and fewer | Worst shift by one liar, later | Published at 8 or more, worst period | At 5 to 7, 12 members |
|---|---|---|---|
| 48%, kept | 6.8 | 98.8% | 67 to 73% |
| 42% | 6.0 | 98.8% | 65 to 72% |
| 36% | 5.2 | 98.5% | 63 to 70% |
| 29% | 4.3 | 97.8% | 59 to 65% |

Those are 2,000 lanes. With 500, of which 97 had 8 carriers, every width up to 42% withheld 3 in one period and failed the test for 97%. Only the pass without noise is narrower, at 40%.
It changes the attack on these lanes in the second session from an error of 0.68 and 79% identified to 0.70 and 81%.
In the demo, the thin lanes' mean in months 1 and 3 went from 8.5% and 8.3% off to 6.4% and 8.0%, and their weighted price from 21.8% and 20.5% to 17.3% and 20.4%.
Lanes with exactly 5 carriers stay withheld in about 40% of the periods: publishing them reliably would show who is absent.

The wider bands put a fall of 25% just under the limit for a market move, at a deficit of 21.5%, and its error was 2.7. The limit is now 20% instead of 22%.
