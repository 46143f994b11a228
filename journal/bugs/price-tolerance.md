# `price_tolerance` omitted the winsorizing

**Found by** a model that tested the statistics.

**Symptom.** The tolerance was 6e-9 where the distance to the price of the contributed values was 323.

**Cause.** It covered only the solver and the table, whose inputs were already winsorized.

**Fix.** In outcome format 4 it encloses the price of every set of contributions that gives the sums.

**Cost.** Tolerances are wider.

**Tests.** `tests/statistics/test_random_sessions.py`.
