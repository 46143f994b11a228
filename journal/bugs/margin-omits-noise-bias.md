# `margin` omitted the bias of cut noise

**Found by** a model that tested the statistics.

**Symptom.** With `noise` and costs near an end of the range, the margin covered 66% to 80% of the means.

**Cause.** The outermost knots cut the noise on one side, which moves the mean inward.

**Fix.** In outcome format 4 the margin includes the distance to the cost that gives this mean after the cut.

**Cost.** Those margins are wider.

**Tests.** `tests/statistics/test_scales.py`.
