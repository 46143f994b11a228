# Pauses in turn excluded a member, although each was shorter than the grace period

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

**Found by** a model that tested the core, on 16 processes.

**Symptom.** With `grace_seconds` 10, members paused in turn for 7 s, one every 3 s. One that had run until 32 s after the close was excluded.

**Cause.** Only the last attempt counts, and it awaited absent members for 2 s. If absences overlap, every such attempt lacks someone.

**Fix.** From the end of the further period on, an attempt stays open for one period plus the time to reconnect, while a member without an entry has been down for less than that.
A member that pauses after its entry stays counted, so one attempt gathers all. The coordinator ends this wait once another session or a cancellation waits for a slot. Within the extension, the session is then deferred again.
No rule for votes changes.

| Not built | Reason |
|---|---|
| Defer once for each member's first absence | The last attempt still lacks those that are down then, and each cheater gets a period |
| Keep the attempt open regardless of other sessions | A grace period must delay no other session, and one organizer could hold up all others |

**Measured** in the simulator, with the same seeds before and after:

| Case | Members excluded | Seconds to the result |
|---|---|---|
| 80 runs of pauses or restarts in turn, 12 to 20 members, periods of 4 to 20 s | 67, now 0 | 26, now 30 on average |
| 5 of 100 members always paused for 5 to 30 s, period of 30 s | 5, now 0 | 66, now 67 |
| 2 of 24 always paused for 30 to 110 s, period of 120 s | 2, now 0 | 164, now 260 |

**Cost.** A member that leaves for good after the period delays the session by up to another period. No attempt stays open that begins over one period after the extension, so cheaters gain at most two periods.
At first, the wait also [doubled the view timeout](grace-wait-doubles-view-timeout.md).

**Tests.** `tests/protocol/test_overlapping_absences.py`.

## While other sessions keep closing (open)

Let some member be absent at all times, and let other sessions close more often than an absence lasts. Entries of different attempts cannot be combined, because their masks do not cancel.
So an attempt that counts all must outlast an overlap of two absences. Slots are sequential, so it delays the sessions that close meanwhile, which is promised not to happen. Meeting both promises needs concurrent slots.
With this fix and a close every 2 s, a member is still excluded: `tests/open_bugs/test_grace_period.py`.
