# A tight budget gave linked prices from curves that were 36% off

- **Found by** a model that tested the figures.
- **Symptom.** Two lanes with quadratic curves shared a budget of half their free prices. The median error was 36%, and 12% at 1.5 times those prices.
- **Cause.** A shape's slope was constant beyond 30% from the minimizer, so the slightly flatter lane took the whole cut.
- **Fix.** In the solver's table, each side keeps the curvature between its two slopes. The errors are 7% and 2%. The bounds allow for slopes that grow in proportion. Nothing further is opened, and other prices do not change.
- **Open.** Curves that level off are 12% off under half the budget, and 40% on a tenth of the lanes, with or without the fix. Their slopes there are not sent. A count of the growing curves gave the same errors. `price_tolerance` covered the optimum in all 12 markets.
- **Cost.** Under half the budget, piecewise linear curves with a corner 10% to 30% from the minimizer are 13% to 25% off instead of 1% to 2%. Slopes of 1 and 3 send exactly a quadratic's shape, so no rule fits both. Limiting the curvature to a quadratic's restored only flat bottoms, and took cubic curves from 8% to 28%. Without the fix, quadratic and cubic curves are 29% to 39% off in those markets, so it stays.
- **Test.** `tests/statistics/test_linked_curve_prices.py`; `tests/open_bugs/test_statistics.py` has the piecewise linear curves.
