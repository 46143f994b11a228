# One member dropped a budget by getting a lane withheld

**Found by** models that reviewed outcome format 6 (VE1, VF1). Release 0.5.0 has it too.

**Symptom.** One member got a linked lane withheld as `conflicting_curves`. Its budget no longer applied, and all other prices rose by 26%.

**Cause.** Every withheld lane left the problem, and one without an earlier or default price dropped its rows. `outside_table`, `outside_band`, `coarse_grid` and a fifth carrier that stays away did the same.

**Fix.** An opened lane keeps its cost in the problem, and the result lists the solver's price as its substitute. If two more members on an unopened lane could have kept a row, the prices linked to it are withheld as `unstable_price`.
[Steering](../steering.md#linked-prices) has the options. Exact sessions are unchanged, since one liar steers them anyway.

**Cost.** A constraint over a lane with 3 or 4 carriers and no substitute now withholds its prices, where it was reported as unapplied.

**Tests.** `tests/statistics/test_linked_steering.py`.
