# A session without a quorum kept its period locked

- **Found by** models that tested the record of clients' requests, and the rosters.
- **Symptom.** Too many members of a session's roster version have left. It can be neither finished nor cancelled, and another session of its period, under a later version, is rejected by:
  1. a member that had no input at the close, and has restarted since (503);
  2. a member that had submitted, although the organizer cancelled the session before any close (409);
  3. a member that had submitted to a closed session, or has not been able to check its disk since before the close.
- **Cause.** In case 1, the old version's disk check never ends without its witnesses, so the node could not rule out a lost submission. In case 2, a cancellation ended the withdrawals as a close does.
- **Fix.** 1: A node that has checked its disk stores that the closed or cancelled session has no input. No later process of that disk can submit to it, so the mark needs no witness.
  2: A withdrawal ignores a pending cancellation. That is safe because the network could have delayed the cancellation, and a member deals only after it has stored a close.
- **No fix for the refusal.** To rule out a decision, `n - Q + B + 1` members must promise never to commit one, because any other `Q` could, with `B` of them cheating. That number is `Q` or `Q - 1`.
  With fewer, take two runs. In the first, the absent members have left. In the second they are cut off, get the organizer's close, and open the session with the cheaters. The live members see the same, and a refusal would contradict that result.
  An amendment does not tell the two apart, because its approvers are those live members.
- **No fix for case 3.** In that second run the result can count a member that has dealt, and a further session of the period would count it twice. A member whose disk is unchecked cannot tell whether it has dealt:
  its disk may be a copy from before its submission.
- **Failed attempt.** [A patch](../prototypes/undealt-withdrawal.patch) allowed a withdrawal from a closed and cancelled session that was in none of the member's stored batches. A model that attacked it had a restored guest counted twice,
  and a withdrawal acknowledged for a session that 0.2.0 had finished. Excluding both cases would have left only sessions that closed behind an undecided slot, so it was not merged.
- **Not built.** A member that has stored a close but has not dealt could withdraw too. A later version's witnesses could vouch for a disk, if each submission to an older version waited for them.
- **Status.** A session that was cancelled before any close stayed `running`, because only a close started its age. A cancellation now does too.
- **Cost.** One more write per closed session without an input. Without 5 live neighbors, the withdrawal answers 503 and [does not free the period](unconfirmed-withdrawal-frees-period.md).
- **Tests.** `tests/alliance/test_sessions_without_quorum.py` and `tests/faults/test_pending_cancellation.py`, which also has case 3. The refusal is a limit: `test_cancellation_needs_a_quorum` in `tests/limits/test_quorums.py`. The sharded engine takes the input after an unchecked or a lost disk, because its manifest [waits for the older session](../amendments.md): `tests/alliance/test_departed_neighbors.py`.
