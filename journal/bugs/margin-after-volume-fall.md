# The margin of a weighted price shrank after volumes fell

**Found by** a model that tested 0.5.0 (FI5).

**Symptom.** After volumes fell to a twelfth, `price_margin` covered 46% of the lanes.

**Cause.** Volumes far below the cap round to 0, and equal weights replace them. The margin allowed only for volume above the cap.

**Fix.** In outcome format 6, the replaced share of the weight may be at the most extreme cost.

**Cost.** Margins are wider until the cap has fallen, which it does by half per period.

**Tests.** `tests/statistics/test_changed_volumes.py`.
