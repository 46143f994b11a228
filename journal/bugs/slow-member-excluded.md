# Short timeouts excluded a member with a slow disk or a long round trip

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

**Found by** models that tested node processes with slow disks and delayed links.

**Symptom.** A member whose commits took 1.5 s, or whose round trip had risen to 600 ms, was excluded about 1 s after the close. The deadline was 4 s.

**Cause.** Neighbors reported a member that had not begun to deal within 1 s, or that was silent for four of their own round trips. The coordinator took both for absence.

**Fix.** The first report is gone. A silent neighbor with an intact link is reported as *busy* for the upload time plus half of a slow member's time, and is awaited. A dealer with busy holders does not report that it has given up.
A better estimate of the round trip was not built, because it would not cover the first session after a rise.

**Cost.** Up to 125 members, one that pauses at the close delays the batch by 2 s more, and one that answers probes but never deals by 4 s instead of 1 s. At 1,000 members these are 0.25 and 0.5 s. Each adds to the upload time. A crash costs nothing more.
The deadline still excludes a member with a round trip of 1.5 s.

**Tests.** `tests/faults/test_slow_members.py`.

**Replaced assertions.** Two in 0.3.0's `test_grace_period.py` required this bug: an exclusion before the deadline, of a member that pauses for 1 s, and of one that answers probes but has not dealt.
Until its commit ends, a member with a slow disk is the latter. In that test's setup, 0.3.0 excludes one with commits of 1.5 s after 1.2 s, with the asserted reason. The tests now require the exclusion of a longer pause, and a result within 0.5 s of the deadline.
