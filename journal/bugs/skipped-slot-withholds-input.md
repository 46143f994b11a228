# A member that skipped a slot withheld an acknowledged input

- **Found by** the seeded sweep, with seeds 42084, 911551 and 920398.
- **Symptom.** Two sessions shared a topic and period. A member submitted to one and missed the slot that refused the other. The result listed it as without input.
- **Cause.** A skipped slot may have counted the member as a guest, so the member locks that period. It then acted on this guess when it dealt, and kept it even after the decision had shown a refusal.
- **Fix.** That lock is provisional. The member deals once the decision or the outcome has confirmed or released it, which takes a few round trips. A submission meanwhile answers 503 instead of 409.
- **Failed attempt.** Waiting alone left seed 911551, in which the member had the decision of the refusal and still locked the period.
- **Rejected.** Omitting the lock on a disk that passed its check: a guest's dealing is not witnessed, so the member could count twice.
- **Cost.** A member that is still fetching that outcome at the coordinator's deadline is absent from the whole batch.
- **Test.** `tests/faults/test_skipped_slot_locks.py`.
