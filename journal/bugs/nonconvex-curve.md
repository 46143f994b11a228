# A curve that is not convex was accepted

**Found by** a model that tested the statistics.

**Symptom.** A curve with one very steep segment passed the check although its other slopes fell, and gave a wrong price.

**Cause.** The tolerance was a fraction of the steepest slope.

**Fix.** A slope may also fall by at most 1% of itself, plus what the rounding of the costs explains. At first only float32 counted, and a model that retested it had curves in cents rejected.

**Cost.** None.

**Tests.** `tests/statistics/test_scales.py`, `tests/statistics/test_flat_curves.py`.
