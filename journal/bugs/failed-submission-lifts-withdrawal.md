# A failed submission lifted the withdrawal from its period

**Found by** models that tested 0.5.0 (CL8).

**Symptom.** After a withdrawal and a submission that failed as unchanged, a standing rule submitted to the period's next session.

**Cause.** The withdrawal was revoked when the submission was stored, and the undo did not cover that.

**Fix.** It is revoked after the commit, unless another withdrawal has followed.

**Test.** `tests/node/test_failed_submissions.py`.

**Cost.** A submission that commits only after its 503 leaves the withdrawal in force for other sessions of the period, until it is repeated.
