# A tight budget gave linked prices from curves that were 36% off

- **Found by** a model that tested the figures.
- **Symptom.** Two lanes with quadratic curves shared a budget of half their free prices. The median error was 36%, and 12% at 1.5 times those prices.
- **Cause.** A shape's slope was constant beyond 30% from the minimizer, so the slightly flatter lane took the whole cut.
- **Fix.** In the solver's table, each side keeps the curvature between its two slopes. The errors are 7% and 2%. The bounds allow for slopes that grow in proportion. Nothing further is opened, and other prices do not change.
- **Open.** Curves that level off are 12% off under half the budget, and 40% on a tenth of the lanes, with or without the fix. Their slopes there are not sent. A count of the growing curves gave the same errors. `price_tolerance` covered the optimum in all 12 markets.
- **Test.** `tests/statistics/test_linked_curve_prices.py`.
