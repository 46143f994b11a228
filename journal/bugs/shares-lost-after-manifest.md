# Disks that were lost after a manifest delayed its session for good

- **Found by** models that tested 0.5.0 and its fixes (K47 and VC3), and by the one that wrote [the share recovery](../lost-shares.md).
- **Symptom.** With all nodes ready, a session waited for "36 consistent shares" after 4 of 9 were restored just after its close, or after moves and lost disks. With 5 of 12 disks lost during a solve, it waited for its prices.
- **Cause.** Only a slot could refuse a session, and this one was consumed.
- **Fix.** [Every member denies having a result, and they certify a fallback](../failed-openings.md): a refusal, or the result without the linked prices.
- **Test.** `tests/faults/test_failed_openings.py`.
- **Cost.** Three frames that only a stalled session sends, and a lookup of one key per session's totals, result and end. The refusal keeps the period locked. Withheld prices have the reason `solver_failed`.
