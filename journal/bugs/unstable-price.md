# One or two members steered a price from curves

**Found by** a model that tested 0.5.0 (K21, K22).

**Symptom.** One liar moved the price of V-shaped curves in two groups by over 25%, and two among 7 that of floors by 60%.

**Cause.** A root moves without bound where the summed slope is flat.

**Fix.** Outcome format 6 computes the price again without one or two members, and withholds it as `unstable_price`; see [steering](../steering.md). Linked lanes are checked [after solving](../steering.md#linked-prices).

**Cost.** It withholds 4% to 14% of the prices of V-shaped curves, a third with slopes of 10 to 1, and over 80% with only floors. It takes 0.15 s for 2,000 lanes.

**Tests.** `tests/statistics/test_steering.py` and `test_linked_steering.py`.
