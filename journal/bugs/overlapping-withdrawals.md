# A withdrawal was acknowledged while a second one kept its period locked

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** a model that tested the core, on node processes. No release has the bug.
- **Symptom.** Two withdrawals of one input overlapped. After the first answered 200, a submission to another session of the period got 409 in 12 of 24 trials.
- **Cause.** The second withdrawal replaced the pending release of the lock with one that was witnessed later.
- **Fix.** A repeated withdrawal keeps the pending release. A submission still cancels it. The same script now fails in 0 of 12 trials.
- **Cost.** None.
- **Test.** `test_first_of_two_overlapping_withdrawals_is_acknowledged_with_a_free_period` in `tests/faults/test_guest_inputs.py`.
