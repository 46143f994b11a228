# A coordinator or a wide range moved linked prices

- **Found by** models that tested 0.5.0 with cheating engines (CH4) and with wide ranges (FI6).
- **Symptom.** A coordinator made all nodes publish 5,900 for an optimum of 1,095, with a tolerance of 6e-9. Without a cheater, a `max` of 10^11 gave prices that were 35 to 49% off, named a slack constraint as binding, and admitted an infeasible one.
- **Cause.** Multipliers of 1e25 on dependent rows cancelled and absorbed another row's. The permitted gap, violation and binding slack were all relative to the ranges.
- **Fix.** [Rounding counts against the proposal, and the scales follow the prices](../price-check.md). The proof that substitutes conflict had the same omission, and has a rounding term too.
- **Test.** `tests/statistics/test_price_check.py`; 24 of its 27 cases fail on 0.5.0.
- **Cost.** It is part of outcome format 6. Wide ranges need about three solves.
