# A lost session was not announced again if its deadline passed before the refusal

- **Found by** a model that read the fixes of restores. Another showed it on 9 node processes (WE5).
- **Symptom.** Eight nodes were restored 38 s before `closes_at`, and the ninth started after it. The session took no input in that time and was refused. Nobody announced it again, so its schedule skipped the period.
- **Cause.** A repetition had the same specification, and so was dropped once `closes_at` had passed. A refusal just before it gave a replacement that closed at once.
- **Fix.** The organizer stores when its open session began to await the confirmations. If the refusal has taken over half of the time that was left, `closes_at` is postponed by that delay. A session that differs only in `closes_at` counts as the replacement.
- **Not repeated** is a session that was due before the restored nodes started. Its backups are the same whether the outage or a result came first, and the result is the likelier case. A second one could reveal an input, so that stays its organizer's decision.
- **Test.** `tests/faults/test_lost_session_deadlines.py`.
- **Cost.** A replacement can close later than its organizer has announced. A session that its organizer closed while it was lost is repeated too, if the refusal follows `closes_at`.
