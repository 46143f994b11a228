# A wait for absent members lengthened the view timeout for other sessions

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

**Found by** a model that retested [pauses in turn](overlapping-pauses-excluded.md), on 12 processes. No release has the bug.

**Symptom.** An attempt with `grace_seconds` 120 awaited a member. Another organizer's session closed, and took 20 s instead of 3.7 s, because the coordinator withheld its certificate.
It was also reported as `delayed` for "no quorum", with 11 of 12 members up.

**Cause.** Views timed out during the wait, and each doubled the timeout, from 8 s to 64 s and more. The view clocks also took the wait for a missing quorum.

**Fix.** A member's view timer starts again instead of expiring while its own attempt may await absent members, no other session waits, and the view has no proposal. It reports no missing quorum for that time.
The wait is bounded, so timeouts still double in the end. No rule for votes changes.

**Not built.** Views could change without doubling. The wait would then pass through 15 coordinators, and each that cheats or has restarted ends it.

**Measured.** In 60 simulated runs with one or two members always paused or restarting, the time to the result stayed the same. One more run excluded a member, whose crash now fell into its dealing in the last attempt.
Of 80 further runs with restarts only, 5 excluded a member before, and 2 now.

**Cost.** A coordinator that answers probes but never proposes can use up the whole wait of such an attempt, while no other session waits.
Members that restart during the attempt do not postpone their timers, so three in one neighborhood can still double a timeout.

**Tests.** The last two of `tests/protocol/test_overlapping_absences.py`.
