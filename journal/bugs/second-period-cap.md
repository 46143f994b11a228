# The second period's cap is too low (open)

- **Found by** a model that retested the contribution report.
- **Symptom.** With ten volumes of 10, the cap is 7.5 to 9.2 in the second period, and 9.4 to 11.5 in the third, instead of 12.5. 0.3.0 does the same.
- **Likely cause.** A grid interpolates its tiers' fills linearly, but their caps geometrically.
- **Failed attempt.** Deriving the cap from the fill of the next higher tier passes the test. But a liar raises that fill. On 100 simulated lanes with 10 honest carriers, one liar's median error in the second period's weighted mean rose from 4.2% to 5.4% with equal volumes, and from 4.7% to 5.6% with lognormal ones.
  Without a liar it fell only from 1.5% to 1.4%, and from 1.9% to 1.4%.
- **Why no other formula suffices.** On a grid a weight has 3 steps. Rounding alone gives the fill of ten members a deviation of about 12%, so an estimate of a cap 25% above their volume falls below it on some lanes.
  Only a cap that is too high on average avoids that, and it raises a liar's weight as the attempt did. A cap below a volume that all members have changes no weighted mean, because they all weigh the same.
- **Cost.** None, because the product is unchanged.
- **Test.** `tests/open_bugs/test_rounded_inputs.py`.
