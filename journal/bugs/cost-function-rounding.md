# A cost function with rounding errors was submitted as 0

**Found by** a model that tested the statistics.

**Symptom.** `submit_curves` found the minimizer 0 for a function in float32, or with a very large constant.

**Cause.** The difference step was so small that both values rounded alike, and a slope of 0 counted as rising.

**Fix.** The step is 2^-10 of the price until the interval is narrow, and a slope of exactly 0 is searched outward for a lower value.

**Cost.** A flat function is called more often.

**Tests.** `tests/statistics/test_scales.py`.
