# One member exceeded the influence on a weighted mean

**Found by** a model that tested 0.5.0 (FI7).

**Symptom.** After volumes fell to a twelfth, a member changed `weighted_mean` by up to 1.44 times its influence.

**Cause.** The bound removed a whole cap from the total weight, but less from the product. That added equal weights in place of the others' own.

**Fix.** In outcome format 6, each segment loses the same weight from both sums: at most what lies on that side of it.

**Cost.** None besides the format.

**Tests.** `tests/statistics/test_changed_volumes.py`.
