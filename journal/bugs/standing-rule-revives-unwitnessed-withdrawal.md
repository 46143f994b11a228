# A standing rule revived an unwitnessed withdrawal

- **Found by** a model that reviewed the resubmission (WJ4), on 16 node processes. Release 0.5.0 has it too.
- **Symptom.** A node started with 3 neighbors absent, took a withdrawal, and was restored from an earlier file copy. After a cancellation, its standing rule submitted to the period's next session.
- **Cause.** The copy [passes its check](resubmission-revives-withdrawal.md). The holders showed the withdrawal, but the node forgot that at the refusal.
- **Fix.** The session's record keeps that the holders have shown a later request, and automatic inputs omit its period.
- **Test.** `tests/node/test_standing_after_copy.py`, which fails without the fix.
- **Second fix.** A copy that starts only after the refusal cannot read the register. So at a refusal each holder keeps the registered withdrawals. Before a first automatic input, a node asks the holders of the period's refused sessions, until a write quorum has answered. The member has signed a withdrawal, so one reply proves it. The rule was argued from the quorum intersection, and not model-checked. It can only withhold an automatic input.
- **Rejected.** Omitting every period with an unread register would stop the rules of all nodes that are off during a cancellation. The wide group exposes the copy, but exists only from 16 members on, and rules do not await its check.
- **Wrong guess.** The first version asked only about sessions with an automatic input. A refusal releases the lock that records this origin, so it asked about none.
- **What remains.** The poll misses a withdrawal if all answering holders that had it have lost their disks, or if the holders of an earlier roster version do not answer within 5 s. Both show on node processes (`tests/open_bugs/test_standing_after_copy.py`). Holders keep no manual correction.
- **Cost.** One round trip per refused session of the period and process, or 5 s if an earlier version lacks a write quorum. Other automatic inputs wait meanwhile: with 4 of 14 members expelled and 2 refused sessions, one to another period took 14 s after a start, against about 2 s before the expulsion. Each holder keeps one small record per withdrawal from a refused session for good.
