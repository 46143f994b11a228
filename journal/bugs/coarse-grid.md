# A wide range biased the first means of a large catalog

**Found by** a model that tested the statistics.

**Symptom.** With 2,000 lanes and a very wide range, the means of a first period were 31% off.

**Cause.** All grids shared 84,000 segments, so the lowest steps of a wide range became so coarse that rounding and winsorizing decided the mean.

**Fix.** Outcome format 4 allows 1,440,000 segments and a grid of 180. A mean in a step that is still wider than 50% is withheld as `coarse_grid`, and centers the next session's band.

**Cost.** Such first periods have up to five times as many segments. Ordinary ranges are unchanged.

**Tests.** `tests/statistics/test_scales.py`.
