# One member steered the mean of two groups

**Found by** a model that tested 0.5.0 (FI4).

**Symptom.** With two equal groups, one ordinary claim moved a mean from 2,800 to 1,900 or 3,700.

**Cause.** Far segments lost 49% of the count, and the rest had a slope of 50.

**Fix.** In outcome format 6, the trims depend only on the count; see [steering](../steering.md), also for what remains.

**Cost.** Five and ten liars gain more, and three can get a large catalog's first period withheld. First periods have 10% more error, and 16% to 22% more on thin lanes.

**Tests.** `tests/statistics/test_steering.py`.
