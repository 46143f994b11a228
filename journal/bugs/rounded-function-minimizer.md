# An exact session misplaced the minimizer of a rounded function

**Found by** a model that tested 0.5.0 (FI9).

**Symptom.** `round((price - cost)^2 / 1000, 2)` was accepted with a minimizer up to 24% too low.

**Cause.** The bisection took slopes over 2^-20 of the range, where the rounding makes them 0.

**Fix.** It takes secants over a quarter of its interval, as protected sessions do.

**Cost.** About a third more calls of the function.

**Tests.** `tests/statistics/test_rounded_curves.py`.
