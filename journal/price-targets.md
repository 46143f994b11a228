# The price targets that were still missed

The [price table](price-table.md) and the [profit sessions](linked-costs.md) had missed four targets. This is the last attempt before outcome format 5 fixed their formulas.
Vectors are added directly. Figures are in percent, and pairs are a first period and a later one. Constants were chosen on seeds 1 to 3, and checked on seeds from 1,201.

## One liar on split lanes

The target is no more gain than in 0.4.0. An earlier review had blamed a liar that makes one half a majority. The main cause was another: with groups of 3 and 2, the liar claims the larger group's cost and the smaller one's slope.
The survey then shows 4 to 2, and the rule ignored two members at each end. So the lane got a window of ±56%, in which the summed slope was 0.

The share of all lanes of V shapes on which any of four strategies moves the price by over 25%, on seeds 1,301 to 1,312. The figures for 0.4.0 are that review's, on one seed:

| Factor between the halves; carriers | 0.4.0 | Before | After |
|---|---|---|---|
| 2.5; 10 to 30 | 14, 9 | 3.3, 2.7 | 1.7, 1.2 |
| 2.5; 5 to 9 | 17, 27 | 24, 22 | 6.5, 5.7 |
| 2.5; 5 | | 69, 60 | 12, 11 |
| 1.7; 10 to 30 | 0, 4 | 5.2, 4.4 | **3.6**, 2.8 |
| 1.7; 5 to 9 | | 29, 25 | **21, 21** |

| Change, on the tuning seeds | The second row | The fourth | Verdict |
|---|---|---|---|
| None | 23, 19 | 4.0, 6.7 | |
| Two members are a group | 10, 12 | 4.0, 6.7 | Two liars then pass for one, and move floors by 13 instead of 6. Kept only up to 7 contributors |
| Also split from a distance of 0.4 instead of 0.6 | 8.0, 7.0 | 2.7, 4.7 | Kept |
| Also 0.3 caps per member instead of 0.2 | 8.3, 6.7 | 2.7, 4.0 | Within the noise |

No further lane is withheld. The median error on split lanes rises by up to 2.2, and by 1 on the thin ones. Two liars among 5 floors move the price by about 60, before and after (three seeds).
At a factor of 1.7 the groups overlap after noise and rounding, and the true optimum jumps too.

## Margins of linked lanes

The target is a coverage of 93% and, on ordinary markets, a median of 1.5 times the error's 95th percentile.
Twelve markets of 96 lanes each got five budgets or minimums over all lanes, from 0.65 to 1.35 of the free prices, and two over triples. Four markets mix two kinds of lanes.

That showed a miss of the coverage. If every second lane has a distant steep minority, those lanes would yield less to a tight budget than their capped slopes say, and the ordinary lanes more.
The margin passed on 0.7 of every error, too little for this and too much for noise, which cancels. It now separates the *skew*, by which a free lane's interval is wider on one side.

| Variant, on the tuning seeds | Lowest coverage | Median ratio on ordinary markets, from 0.9 to 1.15 |
|---|---|---|
| Before | 85 | 2.29 |
| The free lane's margin alone | 39 | Not computed |
| Noise in quadrature, 0.7 of the skew, and half of the bias | 82 | 1.62 |
| 1.2 times the skew | 88 | 1.68 |
| Twice the skew | 96.5, but 93.3 for lanes with different corners under minimums | 1.88 |
| 1.7 times the skew, and the whole bias | 94.8, and 96.7 for those | 1.95 |

The factor is 1.8. On seeds 1,301 to 1,312 the lowest coverage rose from 85.4 to 95.4, and the ratio fell from 2.23 to 2.03. Parabolas under a budget of 0.9 went from 2.5 to 1.7.
Skewed markets got wider: a penalty under a budget of 0.98 from 2.5 to 3.2, and large volumes at +50% under one of 0.9 from 2.6 to 3.0.

**The ratio of 1.5 is missed.** A budget cancels a bias that all its lanes share, so slopes of 10 to 1 have a small error there and a ratio over 4. No variant reached both targets.

Free lanes were not changed. On seeds 1,201 to 1,212, in a later period, weighted prices, penalties, smooth curves, parabolas, floors and all slopes have 1.0 to 1.45. Floors in a first period have 1.52.
Flat bottoms that meet have 7, wide ones 9, and two dominant carriers 2.4. [The review](price-review.md#heavy-members-in-later-periods) has the attempts on uneven weights and large moves.

## Weighted prices

The targets are an error of 4.4 and a shift of 2.8 by one liar. These are later periods on seeds 1 to 12:

| Caps per lane; the band's half-width | Error | One liar | Lanes with a tolerance under 0.5 |
|---|---|---|---|
| **14; 30, which stays** | 4.76 | 2.80 | 59 |
| 14; 34 | 4.75 | 3.14 | 68 |
| 16; 38 | 4.89 | 3.06 | 76 |
| 12; 30 | 4.54 | 3.23 | 59 |
| 12; 26 | 4.59 | 2.88 | 47 |
| 10; 24 | 4.36 | 3.29 | 40 |
| The price table, at four times the length | 4.56 | 2.67, but 3.59 instead of 2.26 in a first period | 94 |

No option meets both, because the cap that limits a liar also limits the largest carrier. That does not prove that no encoding can. On seeds 1,201 to 1,212, the unchanged error is 4.53.

## Lost profit with liars

The target is 3. An ideal search shows what any sum of capped slopes can reach: exact slopes, no noise, no persistent factors, no absence, and 300 passes from the optimum. These are 16 members on seeds 1,201 to 1,212.

| The cap's distance from the preferred price | No liar | One pulls up; down; away from the optimum | Two |
|---|---|---|---|
| 2 | 2.05 | 2.09; 2.32; 3.67 | 2.54; 2.86; **5.89** |
| 5 | 1.62 | 1.70; 1.95; 3.44 | 2.41; 2.62; 6.15 |
| 10 | 1.13 | 1.35; 1.56; 3.20 | 2.71; 2.54; 6.71 |
| 15, as in the product | 0.80 | 1.21; 1.34; 3.08 | 3.44; 2.70; 7.53 |
| 25 | 0.40 | 1.36; 1.14; **3.04** | 6.00; 3.43; 9.52 |

Even that search loses over 3 to one liar that knows the optimum, and about 6 to two, at every cap. So no constant of the product reaches the target against them, and none was changed.
Two liars that pull one way cost the ideal search under 3. The product's further loss there comes with its noise and persistent factors, which [the earlier tuning](linked-costs.md#tuning) varied.
On seeds 1,301 to 1,312, the product loses 2.10 without liars; 2.69, 2.51 and 5.16 with one; and 5.69, 3.56 and 10.89 with two.
