# The influence on a weighted figure omitted a change of the cap

- **Found by** a model that tested the figures.
- **Symptom.** With ten liars and no history, one member moved `weighted_mean` by up to 1.8 times its influence, on 1% of the lanes.
- **Cause.** A member also changes which tier has the intended fill. With many weightless liars, that tier jumps.
- **Fix.** The influence adds the shift at the tiers without a member of the smallest or the largest weight. On 300 lanes, none of 14 strategies exceeds it.
- **Open.** On folded grids, ten liars still cause an excess of up to 35% on 0.3% of the lanes, because one member changes which others cancel, or the step at the mean. Using the distance to the extreme costs on split lanes left 0.25%, and more than doubled the influence.
- **Cost.** Such an influence is about 5% larger.
- **Tests.** `tests/statistics/test_weighted_influence.py`, `tests/open_bugs/test_statistics.py`.
