# One member moved a first weighted figure by up to 78%

**Found by** a model-made review of outcome format 6.

**Symptom.** On a folded grid, one member moved a weighted price by 5.7 times the range over the count, and by over half on thin lanes.

**Cause.** There were two. One pair could always cancel, so on a thin lane with two groups the trim left only the median of the 5 others, which one member chooses.
And the weights' shift was limited by the most extreme contribution, so one liar released the whole error that cancelled members cause in the waves.

**Fix.** A lane with a cancelled pair, under 7 other members and quartiles at least 6 steps apart is withheld once as `coarse_grid`.
The shift is limited to what capped weights can add to the winsorized costs. It also fades to 0 as the cancelled members reach a half.
The largest searched ratio fell from 5.7 to 3.0, and on markets built to cancel from 5.0 to 2.7 (55 in format 5). There the share over the bound fell from 4.8% to 1.2%, and the first weighted error is unchanged (5.0% against 5.0%).

**Failed.** Withholding every split lane with over a tenth cancelled let five liars withhold 10% of a new topic's lanes, and did not lower the largest ratio.

**Test.** `tests/statistics/test_folded_grids.py`.

**Cost.** 1.1% more of the searched narrow lanes are withheld in a first period.

The first version also applied the new limit to the bounds without one member. It is not monotonic in the costs, so a liar exceeded `weighted_mean_influence` on 11 of 11,700 thin lanes. `test_thin_means.py` has that case.
