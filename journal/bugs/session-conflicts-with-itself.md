# A status said that a session conflicts with itself

- **Found by** a model that tested the core.
- **Symptom.** After a lost disk, a session had the observation that the member withheld its submission because of that same session. The member had none.
- **Cause.** `find_late_conflict` included the session's own restored lock.
- **Fix.** It looks only at other sessions' locks, and only if the member has an input.
- **Cost.** None.
- **Test.** `test_restored_lock_does_not_conflict_with_its_own_session` in `tests/faults/test_skipped_slot_locks.py`.
