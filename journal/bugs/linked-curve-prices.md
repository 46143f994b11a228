# A tight budget gave linked prices from curves that were 36% off

- **Found by** a model that tested the figures.
- **Symptom.** Two lanes with quadratic curves shared a budget of half their free prices. The median error was 36%, and 12% at 1.5 times those prices.
- **Cause.** A shape's slope was constant beyond 30% from the minimizer, so the slightly flatter lane took the whole cut.
- **Fix.** In the solver's table, each side keeps the curvature between its two slopes. The errors are 7% and 2%. The bounds allow for slopes that grow in proportion. Nothing further is opened, and other prices do not change.
- **Open.** Curves that level off are 12% off under half the budget, and 40% on a tenth of the lanes, with or without the fix. Their slopes there are not sent. A count of the growing curves gave the same errors. `price_tolerance` covered the optimum in all 12 markets.
- **Follow-up.** A model that retested it found flat bottoms 21% off, because their corner counted as curvature. The curvature is now at most a cubic's. On node processes that case is exact again. Other markets of flat bottoms are 2% to 6% off instead of 23%, and cubic curves lose under 1 point. A quadratic's curvature as the limit took cubic curves from 8% to 28%.
- **Cost.** Under half the budget, curves with slopes of 1 and 3 are 17% to 20% off instead of 1% to 3%. They send exactly a quadratic's shape, so no rule fits both, and withholding would take the price from quadratic curves too. Without the fix, quadratic and cubic curves are 17% to 39% off, so it stays. [The tolerance](tolerance-ignores-corners.md) covers all of these.
- **Test.** `tests/statistics/test_linked_curve_prices.py` and `test_linked_tolerances.py`; `tests/open_bugs/test_statistics.py` has the slopes of 1 and 3.
