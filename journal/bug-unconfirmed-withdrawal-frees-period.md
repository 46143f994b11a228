# A withdrawal that answered 503 freed its period

- **Found by** a model that attacked a change of the withdrawals, on 36 node processes.
- **Symptom.** A counted guest was restored from a backup, among neighbors that had missed the close. Its withdrawal answered 503, and the next roster version counted it again for the same period.
- **Cause.** The withdrawal released the period's lock at once. Only its acknowledgement awaited the check for a lost guest entry.
- **Fix.** The lock stays until that check has passed, also across a restart.
- **Cost.** While a restarted member's withdrawal answers 503 for lack of those answers, another session of the period answers 409.
- **Tests.** `test_unconfirmed_withdrawal_keeps_the_period_locked` and `test_withdrawal_frees_the_period_once_it_is_confirmed_after_a_restart` in `tests/faults/test_guest_inputs.py`.
