# A bound on what one member does to a figure

## Problem

With 6 carriers near 1,500 and 6 near 4,500, one ordinary claim moved the mean from 2,800 to 1,900 or 3,700. The target: on any market, one member moves a mean or
price by at most `2R / n`, and two by `4R / n`. `R` is the range of the honest contributions, and `n` their count. A *ratio* below is a liar's shift in units of `R / n`.

`python -m benchmarks.steering` makes every lane another market, and tries 16 claims and 30 pairs on the same honest vectors. In format 5 the ratio of a mean exceeded 2 on
5% to 14% of the lanes, and that of a price from curves reached 180.

## Means

Format 5 subtracted up to 49% of the count from a far segment, and multiplied the rest by up to 50. How much it subtracted also depended on a center that the liar moves.

| Option | Ratio | Verdict |
|---|---|---|
| Keep the distances from a center, and lower the share | The center's move adds up to 0.8 to the segments' own 1.6 (calculated) | Rejected |
| Trim 2 members everywhere | 2 | Three liars steer a grid's mean to the end of the range |
| Trim a quarter everywhere | 1.5 | About 30% more error on ordinary lanes (calculated) |
| Trim 2, and limit the mean to intervals around the trims of 5, 12 and 28% | At most 1.90 on 36,000 lanes without folding, and 1.97 with the radius below | **Chosen** |

No rule with a ratio of 2 resists much more than a third of a lane on both sides: a segment's share must get from 0 to 1 between those two thirds.

| Median error in percent, large catalog | Format 5 | Format 6 |
|---|---|---|
| 10 to 30 carriers, calm; new topic | 1.20; 1.75 | 1.20; 1.92 |
| 6 to 9 carriers, calm; new topic | 1.57; 2.41 | 1.56; **2.95** |
| The period of a move by -25%; +60% | 1.40; 2.36 | **1.74; 4.00** |
| Twice the spread; two modes | 3.58; 9.53 | 2.91; 4.03 |

The losses come from coarse segments, where the two outermost members are often just rounded outward. Two liars among 7 leave no alternative to trimming both.
Letting the mean return toward the plain one by a grid step over the count would break the bound on close costs. So the radius of that return comes only from segments
with more members on both sides than the trim: their widths, times up to 2 such members, times a slope, over the count. Its bound is searched, not proven.

| Slope | First period, 6 to 9 carriers | Move by -25%; +60% | Largest ratio on a grid; band |
|---|---|---|---|
| 0 (two seeds, as in the next three rows) | 3.10 | 1.87; 3.73 | 1.86; 1.62 |
| 0.25 | 2.73 | 1.84; 3.40 | 2.09; 1.72 |
| 0.5 | 2.58 | 1.84; 3.12 | 2.32; 1.74 |
| 2, for only 1 member | 2.23 | 1.84; 2.54 | 3.71; 2.31 |
| **0.25 up to 8 contributors, and 0 from 11** (three seeds) | 2.95 instead of 3.23; in a small catalog 2.70 instead of 2.88 | As without it | 1.97 |

Format 5 has 2.41 and 2.33 there, so thin first periods lose 22% and 16%. With exactly 8 carriers the loss is larger; a review measured 65% before this radius. Any larger slope, or a trim below 1.25 at 6 contributors, reached the bound or broke it.
No setting brought the period of a move within a fifth of format 5 without breaking it. A slope of 0.5 on bands alone would regain a sixth after +60%; its effect on liars was not measured.

| Further cause that the search found | Ratio | Change |
|---|---|---|
| A folded band gave all outermost members to one side at once | 10 | A side gets only those that cannot be on the other |
| A folded grid counted cancelled members at the median, which one member moves | 19 | The mean lacks them. Above a fifth of the count, the lane is withheld once as `coarse_grid` |
| The intervals' radius followed 4 interquartile ranges on signed ranges | 2.6 | One interquartile range |
| A band's weight could be 5.5 mean weights | 11 | At most 2. A weighted mean of 30 to 200 carriers has 9% to 13% more error |

A lane that was withheld for cancellation first got the same folded grid again, and stayed withheld. It now keeps a provisional band while it is split.
The larger fill of the cap was first applied to grids too. Interpolating tiers then tripled the error of weights within the cap.

## Prices from a table

A root has no such bound: the summed slope is flat between two groups, and beyond the last corner of asymmetric curves.

| Option | Result | Verdict |
|---|---|---|
| A price whose share of each segment has a slope of 2 | Proven, but it reaches only 0.6 deviations above the median of 20, and slopes of 10 to 1 need 1.3 (calculated) | Rejected |
| Limit how fast the root follows the summed slope | It needs a smooth window too, and the solver's slopes would disagree with it | Not built; the best lead for publishing more |
| Withhold by `price_influence` | 23% to 100% of ordinary first periods, because that bound is loose | Rejected |
| Withhold by bounds on the root and the window | 96% of floors, 45% of slopes of 10 to 1, a third of flat bottoms that meet | Rejected |
| Compute the price without the 1 or 2 members that matter most | 80% to 88%, 28% to 40%, and 2%. Smooth curves: 0% to 4% | **Chosen** |

- The search found a pair with a ratio of 4.8. My guess, one low and one high member, was wrong: two corners at the price hid a split lane and so widened its window. Both are now tried.
- The middle of a fine step jumps by 1%, which is the whole bound at 200 carriers. Above 40, the price is interpolated.
- Withholding a linked lane can drop its constraints, so one liar could move every linked price. Withholding them only beyond 20% per member was not enough:
  a model-made review had one member drop a budget that way, and all prices rose by 30%. Linked lanes are now never withheld as unstable, and so have no bound.
  The next attempt would fix such a lane at its mean and keep its constraints.
- The check takes about 0.15 s for 2,000 lanes on a busy machine, once per node and session.

## What remains

| Case | Why | Share of the searched lanes; largest ratio |
|---|---|---|
| Close costs on a band | The band opens one sum. Nineteen costs at the center and a claim at the edge give the same sum as twenty costs slightly above the center, so no reading separates them | 7% to 10%; about 5 at the 99th percentile |
| A folded grid with an honest pair that cancels | Each other member weighs more. Withholding every such lane would let one liar withhold thin lanes | Up to 1%; 3.5 |
| Prices of close costs | One cap moves parabolas by 40% over the count, whatever their range. A first period's weights add about as much | Up to 20%; 3.5 if the range counts as at least a band's half-width |

These shares are of a mixture of markets. A review found the first case on 55% to 90% of the lanes with a spread of 4%, and the second on 3% to 7% of thin lanes.

A histogram in the band would remove the first, for 79% more elements ([histogram-means](histogram-means.md)). So might a band that narrows with the last grid's spread,
but a grid's steps of 18% cannot tell close costs from ordinary ones on thin lanes.
