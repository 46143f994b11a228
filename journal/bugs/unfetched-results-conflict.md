# A returning node refused its first submission as beyond the exposure budget

**Found by** models that tested 0.5.0 (LI5).

**Symptom.** After 300 missed sessions, it answered 409 and advised `allow_repeat`.

**Cause.** Each unfetched result counts as a possible contribution, and that bound was reported as a fact.

**Fix.** If only those results exceed the budget, the answer is 503 until they are fetched.

**Test.** `tests/protocol/test_backfill.py`.

**Cost.** None.
