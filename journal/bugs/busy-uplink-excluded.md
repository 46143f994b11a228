# One batch's upload excluded members from the next

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

**Found by** a model that tested node processes on shaped links.

**Symptom.** At 22 to 25 Mbit/s, a burst of 40 price sessions excluded one or two of 12 members from the last sessions.

**Cause.** The timeouts allowed for a batch's own dealing. A simulated head had 3 s of the previous batch's claims queued ahead of it. Simulated peers also appeared down during a long frame, which failed over 14 attempts in a row. Real links count a partial frame as activity.

**Fix.** `core/uplink.py` adds what running and just ended instances may still send. The deadline, the stall timers and `Context.is_down` allow for that sum.

**Cost.** A member that pauses during a large batch is noticed later by that time: about 3 s for a full batch, and [more](lane-shares-fill-uplink.md) directly after another.

**Tests.** `test_burst_on_supported_uplinks_needs_no_retry_and_excludes_nobody`, and `tests/node/test_office_uplinks.py` on node processes.
