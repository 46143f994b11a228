# One member changed figures by more than their influence

**Found by** a model that tested the statistics.

**Symptom.** Removing one member changed quartiles and prices from curves by up to twice their `influence`.

**Cause.** Only the removal of an extreme member was considered, although any member changes which others are winsorized.

**Fix.** In outcome format 4, rank statistics are recomputed without a member at each knot, and prices with the limits of each variant.

**Cost.** Decoding 2,000 lanes with rank statistics takes 0.1 s to 0.6 s.

**Tests.** `tests/statistics/test_random_sessions.py`.
