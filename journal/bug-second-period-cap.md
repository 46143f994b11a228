# The second period's cap is too low (open)

- **Found by** a model that retested the contribution report.
- **Symptom.** With ten volumes of 10, the cap is 7.5 to 9.2 in the second period, and 9.4 to 11.5 in the third, instead of 12.5. 0.3.0 does the same.
- **Likely cause.** A grid interpolates its tiers' fills linearly, but their caps geometrically.
- **Why it is open.** A fix changes every topic's history, and there was no time to try and measure one.
- **Cost.** None, because the product is unchanged.
- **Test.** `tests/open_bugs/test_rounded_inputs.py`.
