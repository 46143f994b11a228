# Linked prices that exceed the bound on one member's shift

**Not fixed in outcome format 6.** Which prices are withheld derives from the stored sums at each reading, so any better check changes stored results. This entry has the measured change for the next format.

## Method

`python -m benchmarks.alternatives.linked_price_check` patches the check and searches the [generated markets](steering.md): 200 lanes of 5 to 200 carriers in up to three groups, budgets over 2 or 10 lanes that cut by 10%, with and without history, and 6 claims.
A ratio is the shift per liar over the documented bound. These markets are far more uneven than ordinary ones, so they overstate the withheld share.
The candidates were chosen on seed 0, where the solver finds no prices for one of the 8 markets, which is left out. Seeds from 1000 on were then run once.

## Causes

Single excesses of prices from a table, traced through both results:

| Cause | Example |
|---|---|
| A row passed on a lane's free shift only if that lane was itself unstable, and near its free price or not bound | A liar moved a neighbor's free price from 2,181 to 3,185, and a busy lane's price by 4.6 bounds |
| `_extend_slopes` is discontinuous. Its ramp counts from the midpoint of the price and the median, but is switched on at the price | One member moved the price past a knot, and the solver's slope there changed by 23 caps |
| A member changes its lane's weight, and thus the lane's share of the cut. Only the check of means had that term | Ratios up to 1.5 |
| On a grid, the estimate omits a member's part of the weights' shift | Ratios up to 1.3, also on a slack row |

The last two examples are inferred from what their fixes remove. For prices from means, the check counts only three quarters of the summed worst cases.

## Each change by itself, on seed 0

Withheld; over the bound with one liar; largest ratio of one liar.

| Check | With a penalty | From curves |
|---|---|---|
| `format-6` | 26%; 3.5%; 3.6 | 42%; 1.8%; 3.4 |
| `share-1`: the whole sum of worst cases | 31%; 2.8%; 3.6 | 45%; 1.7%; 3.4 |
| `share-1.5` | 41%; 1.7%; 3.1 | 50%; 1.1%; 3.4 |
| `windows`: every free shift is passed on | 32%; 1.3%; 2.1 | 43%; 1.1%; 3.4 |
| `continuous` | 26%; 3.2%; 3.6 | 42%; 1.2%; 2.2 |
| `weights` | 31%; 2.7%; 3.6 | Not run |
| `three`: those three together | 35%; 0.9%; 1.4 | 44%; 0.6%; 1.9 |
| `three-1`: and the whole sum | 45%; 0.5%; 1.3 | 48%; 0.6%; 1.1 |
| `four-0.25`: and a quarter of the weights' shift | 58%; 0.3%; 1.0 | 54%; 0.5%; 1.1 |
| `four-1`: and all of it | 76%; 0; 0.9 | 72%; 0; 0.9 |

Wrong guesses, which withheld more and left the largest ratio with a penalty at 3.6:

| Check | Guess | With a penalty |
|---|---|---|
| `jumps` | A lane without a price of its own jumps | 60%; 2.1%; 3.6 |
| `edges` | A price beyond its window follows the window's edge | 30%; 2.3%; 3.6 |
| `flat` | The solver picks another point of a flat sum | 37%; 4.1%; 3.6 |

A limit of three quarters of the bound on every linked lane changed nothing beyond `three-1`. The first runs also measured unweighted prices without the least range that the bound has, which gave ratios in the millions.

## On new seeds

Five seeds for prices from means, and three for the others: 8,000 and 4,800 lanes.

| Price | Check | Withheld | Over the bound: one liar; two | Largest ratio: one; two |
|---|---|---|---|---|
| Unweighted | `format-6` | 14% | 0.42%; 0.97% | 1.74; 2.39 |
| | **`share-1`** | 22% | 0.05%; 0.29% | 1.15; 2.19 |
| | `share-1.5` | 39% | 0; 0.10% | 0.73; 1.38 |
| Weighted | `format-6` | 23% | 0.26%; 0.44% | 1.40; 2.03 |
| | **`share-1`** | 37% | 0.08%; 0.18% | 1.10; 2.03 |
| | `share-1.5` | 57% | 0.09%; 0.06% | 1.10; 1.53 |
| With a penalty | `format-6` | 28% | 3.46%; 3.89% | 4.11; 4.39 |
| | **`three-1`** | 47% | 0.31%; 0.20% | 1.48; 1.30 |
| | `four-1` | 72% | 0; 0 | 1.00; 0.85 |
| From curves | `format-6` | 40% | 2.53%; 2.77% | 6.10; 5.63 |
| | **`three-1`** | 49% | 0.89%; 1.10% | 1.42; 5.62 |
| | `four-1` | 69% | 0; 0.14% | 1.00; 5.62 |

No candidate makes the bound hold for all four kinds. The bold ones cut one liar's excesses by a factor of 3 to 11, and its largest ratio from 6.1 to 1.5. Removing the rest from tables withholds 70% of the prices.
The pair of liars with a ratio of 5.6 is unexplained. The error that the continuous ramp adds to honest prices was not measured.

## What the next format must do

1. Set `PROPAGATED_SHARE` to 1.
2. In `price_table/cost.py`, replace `_extend_slopes` by `extend_slopes` of the benchmark: the ramp uses the smaller of the offsets from the midpoint and from the price, and has no switch.
3. In `find_unstable_solutions`, for `k` members, add `k * |price - free price| / count` to each lane's shift, with the free price limited to the price bounds. Then raise the shift to `price_shifts.estimates[k - 1]`, whether or not the lane is unstable, before `propagate_shifts`.
4. State the bound on one member's shift of a linked price as `3R / n`, which no search above exceeds under these rules. To keep `2R / n` for tables instead, also add `k * shift_influences` to the estimates and check them on slack rows too, as `four-1` does.
5. Copy the three modules to `frozen` first, and measure the accuracy under a budget with `benchmarks.statistics_protection`, because step 2 changes prices.
