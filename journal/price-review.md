# A model-made review of the price table

A model that did not write the [price table](price-table.md) checked it with its own generator, seeds and bisection optimizer.
Unless stated, vectors are added directly, on 510 lanes with 10 to 30 carriers, a spread of 13% and weights with a logarithmic deviation of 0.4.
Pairs of figures are a first period and a third one, in percent. Coverage counts only the published lanes.

## What held

- **`price_tolerance` never missed** on about 60 markets with a table, budgets included. The reference evaluates each member's capped, dithered slope between the table's points. In a first period the tolerance is about 5, and after a move by 60% about 13. That of quadratic prices was checked only on one lane of node processes.
- Ordinary lanes are published, and their margin covered 94 to 100: parabolas, V shapes, 100 to 1, floors, penalties, volumes, 5 to 9 carriers, negative ranges, moves by 60%, budgets, and histories that 0.4.0 wrote.
- **The proof.** Of 2,800 witnesses with one or two changed values, 152 satisfied the circuit. All of those decode to ascending slopes within the cap.
- `honest_lower` and `honest_upper` missed on none of 32,621 lanes, with 0 and 2 liars.
- On 9 nodes, the table, CSV, xlsx and dashboard show the margin and the binding constraints. 5,000 linked lanes get their prices.

## The margin's coverage

Constants were chosen on one seed. The last column has two other seeds.

| Market | Before | After |
|---|---|---|
| 2 of 21 parabolas 25 times steeper, at 2.5 times the cost | 99, 98 | 100, 100 |
| 10 times steeper, at 1.5 times | 54, 81 | 97, **92** |
| 10 times steeper, at 1.3 times | 61, 86 | 96, **92.5** |
| 2 of 21 V shapes 12 times steeper, at 0.4 times | 93, 90 | 99, 95 |
| 2 of 21 with 20 times the volume, at 1.5 times | 48, 50 | **91, 78** |
| Steepness correlated with the cost | 82, 96 | 98, 96 |
| Halves of V shapes, a factor of 2.5 apart | 61, 69 | 100, 99 |
| A factor of 1.7 apart | 75, 91 | 99, 98 |
| Flat bottoms of about 30% | 87, 90 | 96, **92.7** |
| Parabolas near 1,700 in a range of ±1,000,000 | 44, 99 | 100, 98 |

| Change | Gain |
|---|---|
| The margin reaches the roots of the summed slope plus and minus its error, and a first period adds the scaling bias | Halves 95 to 100; the wide range 100, where the dither decides the root |
| A first period uses the shift of a high weight tier, which was opened already | Moderately distant steep parabolas from 51–63 to 87–93, with a narrower ordinary margin |
| Weight above the cap counts five times, and measured shifts count more | Those to 93–99. Large volumes at 1.3 times the cost from 64 to 96 in later periods |
| Curves with corners keep the whole worst-case shift | Steep V shapes at 1.5 times from 89, 79 to 100, 95 |

The median margin of the benchmark's weighted markets, parabolas and slopes of 10 to 1 is 1.1 to 1.4 times the error's 95th percentile, over 12 seeds.
The changes cost width where the weights have a logarithmic deviation of 1.2: a later weighted price went from 1.4 to 2.3 times, and a first one from 1.2 to 1.6. Such V shapes have 2.2 to 2.6.
These were too wide before, and still are: curves under a mild budget (2 to 3 times), weighted prices with 100 carriers (at least 3.8), and a weighted price after a move by 60% (15 to 22).

What failed:

- Widening the margin where the worst-case shift is large. The ordinary freight market has larger ones than the minorities, and went to 3 times. A later weighted price opens only separate histograms of costs and volumes, so it cannot tell the two apart.
- Smaller constants for linked lanes gave 1.7 to 2.2 times, but lost the coverage of lanes with different curves under a minimum.

## One liar on split lanes

The share of all lanes of V shapes on which the best of about six strategies moves the price by over 25%, on one seed:

| Market | 0.4.0 | Before | After |
|---|---|---|---|
| Halves, a factor of 2.5 apart | 14, 9 | 29, 24 | 5, 5 |
| The same with 5 to 9 carriers | 17, 27 | 48, 43 | **30, 30** |
| Halves, a factor of 1.7 apart | 0, 4 | **7, 9** | Not measured; 99 are still published |
| 30% at 3 times the cost, 20 times steeper | 0, 9 | 0, **18** | Not measured |

Halves are now also withheld if the summed cost is nearly flat over a factor of 1.6 between them. On the 12 to 15% of the first row's lanes that remain, the median shift is 10 to 13, against 7 in 0.4.0.
A factor of 1.5 left only 4%, but withheld some prices of a 70% majority. The table follows the true optimum of corners, which jumps between the groups. [A later change](price-targets.md#one-liar-on-split-lanes) repaired the second row.

## What the sums show

A regression on one session's sums estimates the minimizer of a member that is 30 times steeper than the others. Guessing the center is a median of 10.2 off.

| | First period | Later |
|---|---|---|
| 0.4.0 | 6.1 | 9.9 |
| The table | 6.9 | **6.5** |
| With the excess computed for a steepness of at most one cap | | 7.5 |

The last variant was not adopted. It closes under a third of the gap, and covers steep parabolas at 0.65 times the cost on 91 instead of 98.
Averaging over periods was not measured, and probably gets closer.

## Heavy members in later periods

A band's sums show the costs and the volumes separately. The ordinary freight market has 91% of its volume above the cap, more than the markets with two heavy members, so no rule on those histograms tells them apart.
Even with exact histograms, the worst assignment of its volumes is a median of 22% to 25% from the mean, 1.5 times the error's 95th percentile. These are weighted prices on the tuning seeds, with 21 carriers:

| Option | Coverage: 2 with 20 times the volume at +50% | With 100 times | 1 with 20 times | Ordinary margin over the error's 95th percentile |
|---|---|---|---|---|
| 0.84 of the worst case, as before | 83 | 66 | 79 | 1.25 |
| 1.2 of it | 96 | 87 | 94 | 1.77 |
| 1.6 of it. Chosen if the history has no shift | 99 | 97 | 98 | 2.34 |
| Inherit the shift that the lane's last grid opened | 97 | 97 | 88 | About 1.45 |
| Also widen it where one member has most hidden weight. Chosen | 97 | 96 | 95 | 1.38 |
| Open a high tier in every period | Not built | | | |

The last option is not free. The high tier is mostly the largest carrier's noisy cost, which a grid shows once. A band would show it in every period, and averaging would remove the fresh noise. The inherited shift opens nothing new.
But it ages, which the [next section](#members-that-move-after-the-grid) repairs.

One heavy member had been missed in first periods too (81%), and with curves (63% to 78% later). Its rounding does not average out, so the share of the worst case now grows with the Herfindahl index of the hidden weight.
That alone brought such curves to 95%, and let the ordinary share fall from 0.38 to 0.18. Flat bottoms, which the survey takes for smooth curves, went from 93.7% to 95% with 2.3 instead of 2.1 deviations. Corners offset that with a larger share of deciding members.

On seeds 301 to 312 the weighted and the penalty market were at 1.50 times the error's 95th percentile, so both shares were lowered once more, by 0.02 to 0.03. On the unused seeds 501 to 508, all 30 markets of the benchmark are covered on at least 94.0% of the lanes.
Weighted prices, penalties, smooth curves, parabolas and slopes up to 10 to 1 have 1.0 to 1.4 times that percentile. Slopes of 100 to 1 and floors have 1.3 to 1.55.

The margin after a move by 60% stays at about 13 times the error's 95th percentile on one seed. On 89% of the lanes a member has rounded to the outermost knot, at 1.5 times the new mean, and no sum bounds its cost below the range's end, at 3.3 times.
Even a cost at that knot would give about 3 times. Narrowing it needs further sums.

### Members that move after the grid

**Superseded:** outcome format 6 [has no second histogram](bugs/distant-volumes.md).

Other moves were worse than the known one: two carriers with 100 times the volume that rise by 30% were covered on 75% of the lanes. Coverage in a fourth period, on seeds 1 to 4 for the two middle rows and 601 to 608 for the others:

| Option | 2 with 20 times, +50% | 2 with 100 times, +30% | 1 with 20 times, +50% | Each freight lane's largest, +50% | Ordinary margin over the error's 95th percentile |
|---|---|---|---|---|---|
| The inherited shift alone | 85 | 75 | 92 | 90 | 1.45 |
| Add twice the growth of the worst case since the grid | 96 | 90 | 96 | 95 | 2.19 |
| Widen by the growth of the costs' tail since the grid | 97 | 93 | 97 | 96 | 2.43 |
| **A second histogram of volumes, for members over 24% from the center** | 98 | 96 | 96 | 98 | 1.42 |

The first two additions open nothing, but rounding and omissions change a tail by as much as a move does. The chosen margin is at least 2.3 times the distant share of the volume, times the distance to the extreme cost.
That let the inherited shift count 0.5 instead of 0.7, and the floor fall from 0.84 to 0.78 of the worst case. A threshold of 15% made ordinary margins 1.8 to 2.4 times the error, and subtracting 0.15 from the share lost the single carrier (90).

- **Length.** The histogram omits its lowest threshold and so takes one element per lane: 9,000 instead of 7,000 for 2,000 lanes. With that threshold it took 10,900 for the same coverage.
- **Width.** With two heavy members at +50% the margin is now 2.5 instead of 1.6 times the error's 95th percentile. In a catalog of up to 500 lanes, the ordinary ratio is 1.57, against 1.61 before.
- **Privacy.** The sum has no sign, and each cost gets a fresh factor of up to 7% before the comparison. A regression on 12 periods locates a freight lane's largest carrier with a median error of 7.1% instead of 7.5%; guessing has 10.2%.

## Later repairs

- **`price_lower` and `price_upper` are the lane's price bounds again,** as in 0.4.0. The table had narrowed them to the capped objective within the window, so the honest members' true optimum could lie outside, which `benchmarks.fault_load` reported on lanes with 5 contributors.
  The narrow bound is now `price_liar_bound`. Widening the interval only where it reaches the window would not have been certain, since the cap also moves the root inside the window.
- **Tried and reverted:** bias factors of 1.0 and 1.6 instead of 1.15 and 1.45. They narrow the median margin at slopes of 10 to 1 from 17.7% to 16.8%, which meets one test's limit of 20% on its own market (20.6% now).
  But the coverage fell below 95% in two others, to 93.3% for a distant steeper group and 94.4% at a barrier. That market is one seed: over 40, the current median margin is 19.2% ± 1.1 in a first period and 17.9% in a second, so the test now pools 32 under the same limits.
