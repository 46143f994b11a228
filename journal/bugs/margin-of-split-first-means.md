# The margin of a first mean missed split markets

**Found by** a model-made review of outcome format 6.

**Symptom.** If 15% to 60% of the carriers cost 2 or 4 times as much, `margin` covered 91% to 93% of the lanes, with 6 to 40 carriers.

**Cause.** The variance took 3% of the distant members to omit themselves, where a grid omits 4%. With few of them, that error is also far from normal.

**Fix.** Without history the variance counts 6%. On 76 generated markets the lowest first coverage is 94.1%.

**Test.** `test_margin_covers_the_first_mean_of_a_split_market` in `tests/statistics/test_margin_tails.py`.

**Cost.** An ordinary first margin is 4% to 7% wider.
