# A period was freed before its input was ruled out

- **Found by** two models that attacked changes of the withdrawals, on 18 to 36 node processes.
- **Symptom.** Two roster versions counted a member for one period:
  1. A counted guest was restored among neighbors that had missed the close, and its withdrawal answered 503.
  2. No neighbor witnessed a withdrawal. After the next version had counted the member, its backup passed the earlier version's check.
  3. As in 1, without a withdrawal, but with a disk that was empty or found to be old.
- **Cause.** A withdrawal released the period's lock at once; only its acknowledgement awaited the witnesses and the check for a lost guest entry. Other versions ignored that check.
- **Fix.** The lock stays until the withdrawal can be acknowledged, also across a restart. After a lost disk, other versions answer 503 until the check has passed.
- **Repairs.** A model that reviewed the fix showed that a kill could undo the release after the 200, which now awaits one more commit, and that the 503 outlasted an outage by minutes. Each 503 now queries the holders.
- **Cost, open.** If the earlier version's members have left for good, the period stays locked, and needs another name. That node's disk is the same as a snapshot whose input those members count when they return. [Three removed holders](removed-holders-lock-period.md) can suffice.
- **Tests.** `tests/faults/test_guest_inputs.py` (in commit `a2646b78`) and `tests/alliance/test_sessions_without_quorum.py`. The limit: `test_withdrawal_frees_its_period_only_with_a_write_quorum` in `tests/limits/test_quorums.py`.
