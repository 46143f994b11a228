# A first margin missed a minority that cancels

**Found by** a model that tested the changes after 0.5.0. That release has the fault too.

**Symptom.** On 12 nodes without liars, ten carriers cost 1,300 and two 5,780 on 600 lanes. `margin` and `price_margin` covered the plain mean on 23% of the lanes. In generated markets with 60 carriers they covered none.

**Cause.** The two groups are half of a folded grid apart, so their members cancel in pairs. The margin had 0.3 of the interval that this leaves for the segments, which is too little for a pair near an end of the range.

**Fix.** In outcome format 6, the margin reaches the plain mean with all pairs at their lowest position and with all at their highest. It also has the omissions of their distant members; without those, 4 of 24 were covered on 90% of the lanes.
Of 42 such markets, the worst now has 94%.

**Cost.** On an ordinary new topic, the median margin and its 95th percentile stay at 5.0% and 9.4%. The 99th grows from 16.5% to 17.6%.

**Test.** `test_margin_covers_a_minority_that_cancels` in `tests/statistics/test_folded_grids.py`.
