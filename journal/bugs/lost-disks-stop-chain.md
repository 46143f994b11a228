# Disks lost at over 3/8 of the members stop the chain

- **Found by** a model that tested the record of clients' requests.
- **Symptom.** Five of 12 members lose their disks while a slot is undecided. They abstain in it, so it has no quorum, and no later session runs until the roster is amended.
- **Cause.** A member without its disk may have voted in that slot. With 3/8 of all disks, the average neighborhood has lost 3, so its witnesses cannot say how.
- **No fix for disks that are lost together.** Let `L` be those members, at least `n - Q + 1`, and `C` the cheaters. `L` and `C` are a quorum, or lack one member, whose last commit can be lost with a further disk.
  In one run they were cut off from the rest, decided the slot and opened a session, and members of `L` reported the result. In another they did nothing. After the loss, all honest disks are the same in both.
  - To open or refuse that session gives it a second answer in the first run, and the cheaters a second sum.
  - To skip the slot needs a set of sessions that it cannot have opened. But a cheating organizer may have shown any announcement to `L` and `C` alone, and show it to the rest later.
    So only sessions whose IDs depend on a value chosen after the loss are safe. An amendment supplies that value, the new roster ID, and needs the same quorum as a decision.
- **Fix, after 0.5.0.** The nodes [skip the slot and adopt such a version](../slot-skips.md) without their operators.
  The argument above needs 5 lost or cheating neighbors at every lost member, so it does not cover every run that stalls.
- **Failed attempt.** In [a patch](../prototypes/votes-after-lost-disks.patch), the witnesses keep the highest view of a member's votes and of its lock. After 6 direct answers, it votes again in later views.

| Random lost disks, 12 simulated runs each | Slots decided, 2 s apart | At once |
|---|---|---|
| 5 of 12, without the patch | 0 | 0 |
| 5 of 12 | 12 | 10 |
| 8 of 12 | 12 | 0 |
| 10 of 24 | 12 | 6 |

It was not merged. The reported case still stalled on node processes, because each of its five members had 3 lost neighbors. And a model that attacked the patch made a member vote twice in one view, by also restoring its witnesses.
Without the patch, that member abstains. A marked backup could be recognized, but a snapshot cannot.

The agreement on linked prices has the same limit, because a member without its disk may have voted for other prices. A model simulated losses during a solve, two runs each.
With 4 of 12 and 8 of 24, the session ended as fast as with 2 and 4. With 5 of 12 and 9 of 24 it stayed `delayed`, while later sessions finished.

- **Test.** `tests/faults/test_slot_skips.py`. Open: `test_linked_prices_are_agreed_after_disks_are_lost_during_the_solve` in `tests/open_bugs/test_progress.py`. The reported case, in `tests/faults/test_absence_limits.py`, passes with the sharded engine.
- **Cost.** That of [the skip](../slot-skips.md#costs-and-limits).
