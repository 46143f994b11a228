# A curve that is not convex was accepted

**Found by** a model that tested the statistics.

**Symptom.** A curve with one very steep segment passed the check although its other slopes fell, and gave a wrong price.

**Cause.** The tolerance was a fraction of the steepest slope.

**Fix.** A slope may also fall by at most 1% of itself, plus what rounding the costs to float32 explains.

**Cost.** None.

**Tests.** `tests/statistics/test_scales.py`.
