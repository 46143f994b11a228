# The contribution report misstated limited values

- **Found by** a model that tested the clients.
- **Symptoms.** In a first period, a capped volume of 500 was not listed. After a market move of 55%, the median member read that its cost counted as the old band's edge. A slope was listed as 289, although the steepest in the range was 41. 0.3.0 did the same.
- **Causes.** The report repeated the forecast, which knows neither a grid's cap nor what was winsorized. The slope came from a table that extends far beyond the range.
- **Fix.** A grid reports the higher of its two applied tiers, from which all volumes count alike. A cost on a band gets its share of what winsorizing changed in each segment. A curve is listed with its steepness, which is what the cap limits.
  On 40 simulated lanes of 12 members after that move, the reported costs' mean is 1.8% from the published one, instead of 16.6%.
- **Failed attempt.** The cap interpolated between the tiers was 9 on a lane whose usual volume was 10.
- **Cost.** None for results. Reports of results of 0.3.0 are unchanged, so they keep these errors. A volume between the two tiers counts for less than its size, but is not listed. After a move, about one cost per lane is listed only because noise moved it inward.
- **Tests.** `tests/statistics/test_applied_limits.py`. `tests/cli/test_protected_commands.py` had expected `max_volume` as the applied cap.
