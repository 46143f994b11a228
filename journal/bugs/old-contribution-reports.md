# Old contribution reports answered 503 for good

- **Found by** models that tested the rosters, the clients and the storage.
- **Symptom.** Once three neighbors of an earlier roster version had left, a restarted node served no contribution report of that version.
- **Cause.** The report waited for that version's disk check, which could no longer end.
- **Fix.** It waits only if the session's own input is unchecked. A disk that held the outcome at the start also holds the final input.
- **Cost.** None.
- **Test.** `test_contribution_to_a_finished_session_needs_no_disk_check` in `tests/faults/test_stale_inputs.py`. All three cases on node processes now pass.
