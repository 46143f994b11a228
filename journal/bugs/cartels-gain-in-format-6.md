# Format 6 doubled what three to five liars gain

**Found by** a model that read the loosened limits of the tests (VE2).

**Symptom.** Three liars moved a mean by 15% instead of 7.5%, and five by 24% instead of 13%. A first mean had a tenth more error.

**Cause.** A band counted a cartel at its edge twice: in its core, and in the radius around the larger trims. A grid trimmed honest members near the mean.

**Fix.** See [steering](../steering.md#means). The limits of 0.5.0 hold again for up to five liars and for first periods with 10 or more carriers. Ten liars, thin first periods and the period of a move stay open.

**Cost.** A real minority at twice the cost is again missed by about 8%, as in 0.5.0, instead of 4%. The winsorizing takes 40% less time.

**Tests.** `tests/statistics/test_protection_targets.py` and `test_winsorizing.py`, and `tests/open_bugs/test_released_limits.py`.
