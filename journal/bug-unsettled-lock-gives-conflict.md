# Right after a lost disk, a session that did not count the member causes a 409

- **Found by** a model that reran random operator actions, in 1 of 4 runs with one seed.
- **Symptom.** Two seconds after its start with an empty disk, a node answered 409 "already have a submission", naming a finished session that had not counted it.
- **Cause (read).** `_update_lock` in `chain/replica.py` locks each session of a slot in which the member may have dealt, until the outcome arrives. Only the lock of a skipped slot is provisional and gives 503.
- **Open.** No fix was tried. Making this lock provisional too also changes when a stored input is withheld, which needs its own fault tests. The input is rejected, not lost, and the outcome releases the lock.
- **Test.** `tests/open_bugs/test_unsettled_locks.py`.
