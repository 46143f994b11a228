# A mean that a liar cannot move

## Problem

On a lane with 10 to 30 carriers, one member that claims the maximum moves the mean by a median of 12.5%. The
target is at most 3% against the honest mean, for at most 4 times the cost of a mean, without revealing a cost
or how extreme the trimmed ones are.

## Options

Median error in percent on 1,333 generated lanes (`python -m benchmarks.statistics_accuracy`). Elements are per
lane at 1,000 members; a mean has 1.4.

| Method | No liar | 1 | 2 | 10 | Extra elements |
|---|---|---|---|---|---|
| Exact mean | 0 | 12.5 | 23.7 | 84 | 0 |
| Exact trimming of 2 (needs the plain data) | 0.94 | 1.11 | 3.07 | 81 | |
| Exact trimming of 3 (needs the plain data) | 1.14 | 1.10 | 2.24 | 78 | |
| Clipped to one of 4 public bands | 0.00 | 5.29 | 9.91 | 35 | 4 and a survey |
| Clipped to one of 8 public bands | 0.48 | 2.41 | 4.25 | 15 | 8 and a survey |
| A survey session, then a session clipped to the trim points' buckets | 0.51 | 1.83 | 4.91 | 84 | two sessions |
| 10 buckets, trim 3 | 1.36 | 1.48 | 2.74 | 60 | 3 |
| 13 buckets, trim 2 | 1.08 | 1.33 | 3.40 | 66 | 4 |
| **13 buckets, trim 3** | 1.26 | 1.27 | 2.52 | 63 | 4 |
| 31 buckets, trim 3 | 1.16 | 1.11 | 2.28 | 71 | 10 |
| Median, 13 buckets | 1.80 | 1.79 | 2.14 | 13 | 4 |

The clipped variants are numerical models in `benchmarks/alternatives/clipped_mean.py`, and are given the exact
median to choose their band. They lose on three counts. A clipped liar still pulls with the band's half-width. The
mean minus the clipped mean is exactly a lone outlier's excess. Two sessions over the same costs are what the
differencing locks forbid.

Buckets cost almost no accuracy: rounding errors average out, and 31 buckets gain 0.2 points over 13. More
buckets mainly tighten the stated tolerance, from 6.6% to 2.7%.

I began with 16 buckets and a trim count of 2, to match the 2 cheaters per neighborhood. With two liars that
gave 3.3%, and exact trimming is no better: the liars use up the upper trim, so only honest low costs are dropped
and the result is biased upward. Trimming 3 fixes that for 0.2 points without liars. 13 buckets fill 4 elements
exactly, which keeps mean and trimmed mean together at 3.9 times the length of a mean.

## Opening only what is needed

Bisection over the edges would probe far outside the bulk and show, for example, that exactly one cost is in the top
quarter of the range. Opening instead starts at the mean and moves outward one element per stage: 3 or 4 stages.

One counter per element would open nothing past the first edge beyond each trim point, but takes 12 elements and
12 groups per lane, over the budget. Packed counters open up to two more edges. At first an element held as many
counters as fit, which is 8 at 12 members and would have opened almost the whole histogram; it now holds at most 3.
