# A negative `min` made small costs noise

**Found by** a model that retested [wide ranges](coarse-grid.md).

**Symptom.** With a range of -5,000 to 100,000 and costs near 500, first means were about 45% off. Later ones were 6% to 11% off, and one liar doubled them.

**Cause.** Grids, bands and winsorizing took their scale from the negative part of the range, here 20,000, and not from the costs.

**Fix.** In outcome format 4, the grid is geometric on both sides of 0. The minimum magnitude is at most 4 interquartile ranges of the opened costs, and the history keeps it for the bands. Means are now 1.5% and then 1% off, and a liar gets 2.4%, as in a range from 0. A band near 0 from an earlier release is replaced through one grid. A member changes the quartiles, so `influence` takes the extremes of that magnitude; without this it was exceeded twofold.

**Cost.** A first period with a negative `min` is 3 to 14 times as long: 36,216 elements instead of 2,616 for 600 of these lanes. Weights on a grid fade if the costs span more than 12 steps, which costs of both signs now do. A history has 4 more bytes per lane.

**Tests.** `tests/statistics/test_negative_ranges.py`.
