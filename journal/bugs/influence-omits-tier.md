# The influence on a weighted figure omitted a change of the cap

- **Found by** a model that tested the figures.
- **Symptom.** With ten liars and no history, one member moved `weighted_mean` by up to 1.8 times its influence, on 1% of the lanes.
- **Cause.** A member also changes which tier has the intended fill. With many weightless liars, that tier jumps.
- **Fix.** The influence adds the shift at the tiers without a member of the smallest or the largest weight. On 300 lanes, none of 14 strategies exceeds it.
- **Second cause.** Ten liars can be half of a lane, so one of them moves the mean to the other group, by a factor of 3. That group's weights then decide the shift, and its size was not included.
  Over 24 seeds the move reached the whole influence, and on a further seed exceeded it. A grid's influence now adds 20% of the mean's move. On 40 new seeds with 12 strategies, no move is above 90% of it. It is still an estimate, not a proof.
- **Cost.** Such an influence is about 5% larger.
- **Tests.** `tests/statistics/test_weighted_influence.py`, on 16 seeds.
