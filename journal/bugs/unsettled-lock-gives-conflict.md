# Right after a lost disk, a session that did not count the member caused a 409

- **Found by** a model that reran random operator actions, in 1 of 4 runs with one seed.
- **Symptom.** Two seconds after its start with an empty disk, a node answered 409 "already have a submission", naming a finished session that had not counted it.
- **Cause (read).** `_update_lock` in `chain/replica.py` locks each session of a slot in which the member may have dealt, until the outcome arrives. Only the lock of a skipped slot is provisional and gives 503.
- **Fix.** Such a lock is unsettled unless a decision counts the member, and then gives 503. It blocks and withholds the same inputs as before.
- **Rejected.** A provisional lock also delays the node's dealing, possibly in the very slot whose decision it awaits.
- **Cost.** One byte per lock. If that slot has no decision, clients retry instead of failing at once.
- **Test.** `tests/faults/test_unsettled_locks.py`.
