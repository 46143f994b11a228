# Histograms or bands for means, and a bound for two liars

## Problem

`lower` and `upper` allow for a quarter of the alliance on every lane, and for any number of omitted members anywhere in the range. On a calm market they are 75% below and 228% above the mean.
A model-made study proposed one histogram per lane instead of the [folded band](folding.md), because its counts give a certain bound of -23% to +31% for two liars, and also ranks and a plain mean.

## Options

| Name | With history | Without | Omissions |
|---|---|---|---|
| **Bands** (kept) | The sum of the levels in a core of 15 steps, and three outer counts | 18 knots, folded into 9 sums | Mostly near the center, but possible for every cost. 4% without history |
| Histogram | 11 knots, at radix 72 or more | About 19 knots | Half of the members on the center knot. None without history |
| Compact | 7 knots, at radix 35 or more | The same | The same |

Both histograms are complete layouts in `benchmarks/alternatives/histogram_means/`, and run on node processes. They have no weights, trimmed mean or negative ranges.

## Measurements

`python -m benchmarks.alternatives.histogram_means` adds the vectors directly. Figures are medians (95th percentiles) in percent, on generated lanes with 10 to 30 carriers, over three markets and seeds. Shifts use one.

| Error of the mean | Bands | Histogram | Compact |
|---|---|---|---|
| Calm | **1.20** (4.4) | 1.29 (4.4) | 1.61 (5.5) |
| New topic | 1.75 (6.0) | **1.42** (4.8) | 1.42 (4.8) |
| Move by -25% | **1.40** (4.8) | 1.93 (6.4) | 2.45 (7.7) |
| By +60% | 2.36 (8.3) | **1.99** (5.9) | 4.27 (9.8) |
| Twice the spread | 3.6 (12) | **2.6** (10) | 3.0 (11) |
| Three times | 8.6 (21) | **4.4** (16) | 5.1 (17) |
| Two modes | 9.5 (17) | 7.8 (16) | **7.3** (16) |
| Without winsorizing: three times the spread; two modes | 4.2; 2.5 | 2.1; 2.0 | 3.2; 3.1 |
| Of the median, first period; second | 2.2; 2.0 | 2.1; 2.1 | 2.1; 2.4 |

| Attack | Bands | Histogram | Compact |
|---|---|---|---|
| 1 liar, worst of 8 strategies, first period; 12th | 1.7; 2.0 (3.8) | 2.1; 2.1 (4.9) | 2.1; 2.3 (5.5) |
| 2 liars | 4.2; 4.0 (7.2) | 4.2; 4.3 (8.4) | 4.2; 4.5 (9.0) |
| 5 liars | 11.0; 11.6 (16) | 11.7; 11.9 (32) | 11.7; 12.7 (36) |
| Subtraction, absent in the second period: cost error; lanes identified | 0.92; 63 | 0.82; 64 | 0.87; 61 |
| Absent in one of two later periods | 0.87; 62 | 0.85; 62 | 0.94; 57 |
| Absent in 6 of 12 | 0.59; 82 | 0.54; 79 | 0.68; 72 |
| Absent in one of two periods with different ranges | 0.94; 70 | 0.83; **100** | 0.83; **100** |
| Certain bound for two liars, calm | -26, +50 | -23, +31 | -30, +46 |
| New topic | -30, +46 | -24, +32 | -24, +32 |
| Move by -50% | -40, +54 | -38, +149 | -44, +147 |

| 2,000 lanes, first period; later | Bands | Histogram | Compact |
|---|---|---|---|
| Elements, 1,000 members | 6,706; 2,842 | 12,683; 5,094 | 12,683; 3,488 |
| 10,000 members, with ten times the carriers per lane | 11,033; 7,016 | 19,016; 10,248 | 19,016; 5,738 |
| KB of a lone proof, 1,000 members | 74; 68 | 64; 82 | 64; 61 |
| CPU ms to prove | 7.0; 4.9 | 5.4; 7.7 | 6.1; 4.0 |
| To verify | 0.57; 0.46 | 0.53; 0.63 | 0.55; 0.48 |
| Burst of 40: CPU ms per node and session | 41 to 45; 34 to 40 | 51 to 63; 40 to 44 | 57 to 66; 37 to 41 |
| MB | 0.33; 0.16 | 0.57; 0.24 | 0.58; 0.16 |

The bursts are three alternating runs of `histogram_means.burst --nodes 10 --dense --workload calm --runs 40,40`, with the vectors of 1,000 members and inputs dealt at the close.
All lanes have 10 carriers there, which is the compact variant's best case. The host was busy, so CPU times vary by about 20%.

## Decision

The bands stay.

- Sharing at submission is estimated at 0.55 MB per node and session with 2,842 elements, against a goal of 0.6 MB, and most of that grows with the vector. The histogram adds 79%, the compact one 23%, and both 89% for a new topic.
- A histogram's bound covers omitted members because only those on the center knot omit themselves. A lane without history has no center, so its count is exact.
  An organizer can [force that](bugs/forced-grid.md) by changing the range, and then learns every lane of an absent member. The study had not tried this.
- Five liars get twice the shift on the worst lanes.

The histogram is better on widely spread costs and new topics. The compact one hides members better in later periods, and is 18% shorter there at 10,000 members, but has a third more error on a calm market.

## The bound on bands

`honest_lower` and `honest_upper` need no change of the vector. `statistics/protected/honest_bounds.py` has the argument.
The upper end is the wider one because the core's sum does not show how many members are at its top level, from which a cost can be a whole outer segment away.

| Lanes | First period | Later |
|---|---|---|
| Calm | -30, +46 | -26, +49 |
| In a catalog of up to 500 lanes | -30, +45 | -22, +37 |
| 6 to 9 carriers | -32, +49 | -38, +70 |
| Two liars at the maximum | -35, +67 | -25, +63 |
| At the minimum | -37, +72 | -28, +49 |
| At the maximum of a range from 0 to 100,000 | -30, +640 | -26, +680 |

No encoding avoids the last row: the two could be honest.

**In format 5 it covers the contributors, not the members that omitted themselves;** format 6 [widens it](omitted-members.md). If an outlier's presence is to be deniable, the sums must sometimes be those without it, and no useful interval then encloses the mean with it.
The mean of all honest members was inside on each of about 100,000 generated lanes. With 14 lognormal costs of deviation 1 it was outside on 0.4% of the lanes of a first period and 0.1% later.

| Rejected addition | Gain | Loss |
|---|---|---|
| Three steps in the segment above the core, at a capacity of 80 (2,889 elements) | Upper end +34 instead of +49 | The subtraction attacker's cost error falls from 0.87 to 0.83, below the promised 0.85 |
| Omissions on a band only from -16% to +25% of the center | The bound covers omitted members in later periods | With two modes that error falls from 0.75 to 0.70, and with two narrow ones from 0.70 to 0.62 |
| Also no omissions without history | And in first periods | Exact counts, as for the histogram |
