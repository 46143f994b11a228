# The second period's cap is too low (open)

- **Found by** a model that retested the contribution report.
- **Symptom.** With ten volumes of 10, the cap is 7.5 to 9.2 in the second period, and 9.4 to 11.5 in the third, instead of 12.5. 0.3.0 does the same.
- **Likely cause.** A grid interpolates its tiers' fills linearly, but their caps geometrically.
- **Failed attempt.** Deriving the cap from the fill of the next higher tier passes the test. But a liar raises that fill. On 100 simulated lanes with 10 honest carriers, one liar's median error in the second period's weighted mean rose from 4.2% to 5.4% with equal volumes, and from 4.7% to 5.6% with lognormal ones.
  Without a liar it fell only from 1.5% to 1.4%, and from 1.9% to 1.4%.
- **Cost.** None, because the product is unchanged.
- **Test.** `tests/open_bugs/test_rounded_inputs.py`.
