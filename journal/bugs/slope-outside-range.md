# A slope outside the range got a curve rejected

**Found by** a model that tested the statistics.

**Symptom.** A curve with a point at the range's end was rejected if it exceeded `max_slope` only beyond that end.

**Cause.** The slope at a point is the mean of both sides, also at an end of the range.

**Fix.** There it is the slope of the inner side.

**Cost.** None.

**Tests.** `tests/statistics/test_scales.py`.
