# Prices from a table of capped slopes

## Problem

0.4.0 sent a curve as its minimizer, its steepness and four slopes. Flat bottoms that meet were 12% off, and floors 8%. `price_tolerance` covered the optimum on under 10% of the lanes with a distant steep
minority, and was under 1% for weighted prices that were 4% off. A model-made study proposed one table of capped slopes, with two passes in a topic's first period. Inputs that are shared at submission allow only one.

## Design

[The manual](../docs/protected-sessions.md#curves-and-penalties) has the rule and the current figures. The constants were chosen on seeds 1 to 4, where the numbers below come from. The later cap was then lowered from 1.5 to 1.38 units, to keep one liar under the tested limits. They are medians in percent.

- **The table is part of the mean's statement,** behind the same counted bit. Members that omit themselves do so from both, so the whole table opens in one stage, and the mean's public count guards the packing:
  three sums per element up to 63 contributors, two up to about 2,200, then one.
- **The first period** has a grid of curves scaled to a steepness of 1, plus the shift from the mean's weight tiers. Weighted curves are 4.4 off, against 4.0 later; parabolas 1.1 against 1.0. The tolerance is 5 instead of 0.5.
  Tables under several caps were not built. Four of them were computed to take 130,000 elements on narrow ranges and 500,000 on wide ones, and the highest one holds the largest carrier's curve alone.
- **The steepness is limited to 3 caps.** A far steeper curve would be a visible step in the fine points.
- **The margin uses separate histograms** of minimizers and weights, and pairs the heaviest members with the most extreme. An uncapped table would be tighter, but its root is the largest carrier's cost.
  A coarse table of the excess over the cap covers asymmetry and barriers.
- **Weighted quadratic prices keep the band,** at a fifth of the length and about the same error. A histogram of volumes for their margin takes them from 4,852 to about 7,000 elements.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Centering the window where 35% of the members pull | One liar moved floors by 9 | The window moves only if that point is over 10% from the median: 3.4 |
| A window of a fixed 28% | Markets with a spread of 3% failed their limits for one liar | It follows the interquartile range |
| The later periods' cap in a first period | A liar counts in the table and in the shift: 5.9 with a penalty | A cap of 1.3 and an unfolded grid: 3.7, against 2.7 in 0.4.0 |
| Withholding every lane that three members decide | Ten liars of 30 got prices withheld | Only halves are withheld. Other split lanes get a window of 10%, where one liar gets 4 (0.4.0: 10; the study: 23) |
| The worst-case weighted median as the margin | It covered 52% to 76% with a distant steep minority | A quantile farther out, and a factor that grows with the distance: 98% |
| Capped slopes alone on linked lanes | Half budgets were over 8 off | Extending the table's own slope left 9 at slopes of 3 to 1, because the cap depends on the count. Two sums of distant slopes: 4.7 (0.4.0: 3.2) |
| The level's own offset, or its whole rounding error, as the curve's noise | The subtraction attacker's cost error was 0.82 and 0.83. With the second, parabolas were 1.18 off on seeds 101 to 112 | An independent factor, and distant members omit themselves twice as often, as on unfolded bands: 0.85, and 1.06 on seeds 301 to 312 |
| `price_influence` with a fixed scaling bias and a fixed axis | One member changes both in a first period, and moved prices by up to 1.16 times their influence | The bias is bounded by the extreme medians and spreads. It and the window are evaluated at both ends of the minimum magnitude's interval: no excess in 576 pairs of sessions |

## Limits

- One liar that claims a distant, steep curve widens `price_margin` to its claim. An honest member can send the same.
- On flat bottoms the margin is about five times the error's 95th percentile.
- The margin of linked lanes is a first-order estimate.
- An omitted member that alone decides the optimum is in no sum.
- The excess still locates a member that is 30 times steeper than the others: a median error of 6.5 in a later period, against 9.9 in 0.4.0 and 10.2 for a guess. Computing the excess for a steepness of at most one cap was not tried.
- A first period's `price_influence` is not proven: the weight tiers' part is an estimate, and a fitted axis is evaluated at three magnitudes.
- With a penalty and costs around 0 on a wide range, every honest member can be on the second period's lowest steepness knot. The lane then counts as flat, and one liar got 2 of 60 prices withheld.
  `tests/statistics/test_negative_ranges.py` has the expected failure.
