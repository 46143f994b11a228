# One liar withheld the prices of costs around 0

**Found by** the tests of negative ranges (K30).

**Symptom.** With a penalty, one liar got 2 of 60 prices of the second period withheld as `conflicting_curves`. Without a liar, all were merely medians.

**Cause.** The first period measures steepness at a magnitude that it guesses from the range, and the second at the one that the costs showed, here 12 times smaller. A parabola's steepness grows with it, so every member was below the hinted unit, and the lane counted as flat.

**Fix.** If that magnitude changes by more than a factor of 3, the history drops the unit, and a second grid measures it. Before, the third period was that grid.

**Test.** `test_figures_follow_from_the_contributions_and_move_by_at_most_their_influence` in `tests/statistics/test_negative_ranges.py`, whose expected failure is removed.

**Cost.** V-shaped curves around 0, whose unit was right, also get a second grid.
