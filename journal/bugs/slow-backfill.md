# Old results arrived slowly after a cancellation

**Found by** a model that tested the clients.

**Symptom.** With an empty disk, 4 to 7 results a second instead of 32, if the latest session was cancelled.

**Cause.** A cancelled session need not be in its slot's composition, so it was not requested as missing. The slot stayed active, which throttles the
backfill.

**Fix.** The missing sessions of a slot include those that it refused.

**Cost.** None.

**Tests.** `test_backfill_is_not_throttled_after_a_cancellation`.
