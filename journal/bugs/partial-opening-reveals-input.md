# Opening one session of a batch revealed an input to another

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** a model that built a prototype against [a related leak](earlier-attempt-reveals-input.md), in the simulator.
- **Symptom.** A member pauses after it has sent its dealing. One session of its batch waits, for its grace period or for more inputs, and another is opened without the member. The first later counts it, with all 8 masks.
  With 64 members, the recording and the keys of 3 neighbors, ephemeral ones included, gave its input. Two keys did not.
- **Cause.** Three roles give the member's pad and the masks that it issued. The opening releases the masks that it received, and each covers the whole batch.
- **Fix.** A manifest that leaves a session for a later slot opens none, and every voter checks that. So seeds are released only for a batch whose sessions all end in that slot.
  The other sessions are *postponed*. They get the next slot, which admits no new session. After a second postponement each organizer's run apart, so one organizer postpones another's at most twice.
  The counts are in memory, so a proposer that has restarted or skipped slots can cost a further slot.

| Not built | Reason |
|---|---|
| Seeds per session | A dealing would have up to 128 times the hashes |
| Open if no uncounted member has dealt | A slow member can still deal after the manifest |
| Never batch a session with a long grace period | It costs a slot even if nobody is absent, and a shortfall cannot be foreseen |

- **Repair.** A model that retested the fix showed that postponed sessions took another organizer's turn for as long as they kept coming. Their slots no longer advance the rotation.
- **Cost.** A session that shares a batch with a waiting one is dealt twice. With 1 of 40 simulated members absent, its result took 0.05 to 0.1 virtual seconds longer in 12 runs, which count no CPU time.
  On real nodes it is one more dealing and agreement, and a member that stops between the two is excluded unless a grace period covers it. No format changes, and a stored decision opens what it names.
- **Not covered.** Three neighbors can still recover an input that no result counts: that of an excluded member, also to a refused session of the batch.
- **Tests.** `tests/privacy/test_partial_opening.py` and `tests/protocol/test_postponement.py`.
