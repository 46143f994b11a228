# One pass for every protected session

**Superseded in part:** [folding](folding.md) has the present vector formats, withholding rules and figures.

## Problem

A band that missed cost further runs of the whole protocol. On 1,000 nodes a calm burst took 7.8 s, 17.5 s with 1% new lanes, and 45.5 s in five passes when 3% of the lanes rose by 60%.
A band that half missed gave a wrong figure without a warning: 478 on a lane whose costs ran from 529 to 712. Noise was proportional to the distance from the center, so four colluders
removed it by steering the center onto a lone carrier.

## Design

Members contribute one level on knots that reach beyond the band. The sums are the survival function of the costs, averaged over each segment. Means, ranks and penalty prices all follow from that
one representation, after winsorizing by rank. Only curves need slopes of their own. A persistent factor precedes every limit that an organizer chooses.

Figures are medians (95th percentiles) in percent on lanes with 10 to 30 carriers, from `benchmarks.statistics_protection` unless stated.

## Vector length, for 2,000 lanes with history

| Option | Elements |
|---|---|
| Several passes, per pass | 2,683 |
| Every field sized for 1,000 contributors; steps 1, 1, 31, 3, 1 | 4,683 (computed) |
| Lanes with a peak count up to 32 sized for 48; steps 1, 1, 7, 1, 1 in one element | 3,204, but unsound |
| The same with a second public counter, of all contributors; a peak count up to 96 sized for 129 | 3,460 |
| **Also 15 core steps for a peak count from 33 to 80, sized for 106** | **3,480** |

Seven core steps round with a standard deviation of 3.4%, about what the fresh factor had to add anyway, so rounding replaces it. The calm error is 1.26 with 7 steps and 1.25 with 31.
The proof has 8 bits on such a lane instead of 11. The price is a lane withheld once if its count jumps past its capacity.
With 33 to 96 carriers, 7 steps gave an error of 0.75 instead of 0.6, and monthly changes correlated with the true ones by only 0.89.
The peak count is scaled to full turnout and decays by 5% per session.

With one public counter, more than 48 members at one outermost knot overflowed a field. Fuzzing published 2,320 for 1,347 that way, on a lane that grew from 24 to 58 members and fell by 60%.

| Remedy | Verdict |
|---|---|
| Withhold a lane that fell and has a member at the highest knot | Built first. It missed a count that triples, and a majority cartel |
| The outermost count as the top field, sized for every member | Leaves room for 22 contributors |
| Two lanes' counters in one element | As long as the chosen option, for a capacity of 42 that shrinks with the alliance |
| A check sum over several lanes | Closed lanes confound it, so liars could withhold their neighbors |
| **The count of all contributors as a public counter** | Exact for any inputs; `packing.py` has the argument. It shows how many members of a closed lane are beyond the knots |

The proof for 2,000 lanes has 60 to 79 KB with either layout, depending on how the blocks fill its rows.

Not built: a count-only vector for lanes that are known to be thin would save 6 to 27 elements each,
but withholds a lane in the period in which it fills.

## The preliminary estimate and the ramp

Distances are measured from a preliminary estimate, which winsorizes a share of the members. The subtracted count rises between two distances, in half-widths. Catalogs of over 500 lanes:

| Share, ramp | New topic | -25% | +60% | 10 liars, first period | 12th | 12th, small catalog |
|---|---|---|---|---|---|---|
| 1/3, 0.7 to 1.25 | 1.88 | 2.27 | 4.22 (9.7) | 39 (120) | 33 | 45 |
| 0.45, 0.7 to 1.25 | 2.17 | 2.26 | 3.14 (9.0) | 23 (119) | 27 | 27 |
| 1/3, 0.9 to 1.3 | 1.67 | 1.47 | 3.09 (9.3) | 41 (119) | 37 | 50 |
| 0.45, 0.85 to 1.45 | 1.70 | 1.52 | 2.55 (8.7) | 24 (117) | 27 | 34 |
| **0.48, 0.9 to 1.3** | 1.70 | 1.50 | 2.46 (8.6) | 23 (41) | 27 | 29 |

Ten liars are 37% of the median lane, so they dragged an estimate that dropped a third. The share fixes cartels, and the ramp fixes moves. Moving the first outer knot from 1.3 to 1.36 times the band's edge
was a wrong guess: +30% went from 2.0 to 4.2.

## Weights without history

The first version weighed all members of a new lane equally, since no cap was known. With volumes of 300 for the cheaper half and 100 for the rest, the weighted mean was 7.1% off.
Weighting every grid segment under every cap would take over 100 fields. Instead, each cap carries the weight and its products with the cosine and sine of the level. Both are linear in the
level's bits, so they need no digits, and a liar cannot choose them apart from its level. That brought the error to 1.2%, for 9 more elements on a new lane. Six caps were too coarse for
the 2^20 range of curves (3.5%), so the number now follows the range. One liar shifts a first weighted price by 2.8%, against 1.4% with equal weights.

## The margin

| Formula | Calm: margin, coverage | Twice the spread | Three times | Two modes |
|---|---|---|---|---|
| 2 deviations and 0.8 of what winsorizing changed | 3.4, 94.5 | 88.5 | 68 | 79 |
| 2.05 deviations, all of that change, and 15% beyond an outermost knot | 3.5, 95.6 | 95.4 | 90 | 93 |
| **With the variance of omitting distant members** | 3.4, 95.5 | 96.4 | 93 | 95 |

That formula covered 38% of the widest real freight lanes, whose costs run from 1.40 to 425. The table has its coverage with history, for 17 log-normal costs in a catalog of 1,000 lanes.

| Distance of a cost beyond the highest knot | Deviation 0.7 | 1 | 1.5 | Those freight lanes |
|---|---|---|---|---|
| 15% | 69 | 31 | 13 | 38 |
| The fourth power of the others' logarithmic spread over 0.33 | 88 | 77 | 50 | 70 |
| **With the spread corrected for the members that both outermost knots cut off** | 97 | 98 | 99 | 96 |

Margins on calm and moving lanes, and with one liar, stay the same. Taking the range's end instead would always cover, but one liar would raise every margin to about 370% in a range up to 100,000.
So a lone distant cost among close ones is still not covered, and 7 carriers with a deviation of 1 or more get 85% in a large catalog. The constants were fitted on these data.

On a grid, members at one knot were taken not to have rounded. Five costs from 1,800 to 2,000 were covered in 89.6% of 1,500 sessions, and now in 97.5%. Their mean has no bias: 1,900.2.

## History lookups

With 1% new lanes, hashing each name with its range and matching through a dictionary took 2.8 of the layout's 4.5 ms on loaded nodes. Names now have cached hashes, which topics share, one AES call hashes all ranges,
and only moved lanes are searched. The layout takes 1.3 ms in a loop.

## What got worse

Bands no longer stretch. Costs spread evenly from 400 to 6,000 over 14 carriers are 6% off instead of under 5%, and real panels with a spread of 34% to 42% are 5% to 6% off.
A stretch from the pooled tail counts was rejected on paper: at twice the spread 6% of a lane is in each tail, and two liars are 12%. Only a split core could tell them apart, and it does not fit in one element.
Release 0.2.0 was 2.7% off on pooled airfares (now 4.6%), and 8% and 70% on the thin and the widest freight lanes (now 17% and 72%), where it withheld 19% and 20% (now 5% and 7%).
The margin states the error instead. A calm mean went from 0.8 to 1.3, mostly from the persistent factor.

## Attacks

A model-made review found the constraints sound. It, a second one and the author found these:

| Attack | Outcome |
|---|---|
| On a grid, a public count of the members inside the range lets an organizer bisect a lone carrier's cost without colluders | A grid's public count has every member |
| A range cuts a curve's minimizer to a known value, whose product with the factor then shows the factor | The minimizer is kept, or gets no factor if it is the range's end |
| With `decimals` 0, a cost of 2 is recognizable, and so is its factor | The noisy cost is rounded to whole units |
| Costs were rounded to `decimals` before the factor, so two sessions gave a cost below 15 to 2.1% | A submission keeps the remainders, and every session rounds the same noisy cost. A persistent dither left 2.0% to 2.1%. An owner who rounds its own file per session stays exposed |
| A function's table ended with the range: 0.95% unless it was a parabola | It is tabulated on its own domain, up to where it raises or stops being convex |
| A curve with a flat part contributed the range's end times the factor | It counts as cut |
| A huge `max_slope` made the public floor of the steepness the divisor of the slopes | The floor follows the factor |
| A fresh key gives a fresh factor to average | It derives from the oldest seed |
| A changed range forces a grid, whose histogram shows an absent outlier's step | Stated as a limit: 67% to 69% of an absent member's lanes are identified, against 60% to 62% on bands. A new topic gives a grid too, so keeping bands across ranges would not help |
| A curve tabulated on the organizer's grid locates its minimizer without the factor: 0.5% after 100 sessions with two grid prices | Curves are tabulated around their own minimizer. Factors on the slopes would not do, since two ranges give a ratio |
| Public lengths inside a curve get multiplied by the factor too: the floor of the widths in a negative range (0.5% after 60 sessions), and the bend where a function meets the range's end (0.14%) | The spacing is a multiple of the minimizer, the steepness is measured at a distance divided by the factor, and slopes continue linearly. The distance alone left 0.7% |
| That spacing grew fourfold where the true minimizer fell below half of the floor. With `min` at -999 and -1,001, the slope beside a kink at 2,000 was 1.0 and 0.28, which allows a binary search | The spacing depends on the minimizer alone, and a negative range adds outer rows. A secret threshold would still give one bit per session |
| The linear continuation hid that the range had cut a parabola's minimizer, so the member contributed the range's end times its factor | The minimizer is sought beyond the range too. A curve without any is not continued, and its slopes have no factor |
| Ranks from the plain sums let five liars move a trimmed mean by 168% in a wide range | They use the winsorized sums |
| A `min` of -1 made every width relative to a quarter of the range: one liar 6.5% | The floor is at most four times the negative part |
| The factor took costs near the range's end beyond it, and 9% of such lanes were withheld | A cost up to 8% beyond the range is inside |
| `np.log` and `np.power` differ between machines | Knots use square roots, and distances a rational function |

Omissions withheld the only lane of five carriers in 18% of first sessions, and hid nothing, since the counted members are public. A catalog of one lane has none.

## A year on node processes

`benchmarks.protected_year` ran 12 months of 2,000 lanes on clusters of 64 node processes, with standing submissions, absences of up to 15%
and a new member. Four times, a fifth of the lanes moves or is new. It checks every figure against the files.

| Measure, in percent | Figure |
|---|---|
| Distance from the plain mean: calm; new topic; new lanes | 1.2 (4.7); 1.8 (5.9); 1.7 (6.2) |
| On lanes that move by -25%; +30%; +60% | 1.8 (5.3); 2.1 (6.8); 2.8 (8.7) |
| Margin when calm; its coverage in the rows above | 3.9; 95 to 98 |
| Shift of the mean by 1, 2, 3, 5 and 10 `max-input` liars in month 12 | 2.0, 3.9, 6.0, 11, 30 |
| Shift of the weighted price | 2.6, 5.3, 8.5, 16, 52 |
| Lanes with 8 or more honest carriers that are withheld, over all runs | 0.7 |
