# Retries never lengthened the timeouts

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

**Found by** a model that tested node processes with slow disks.

**Symptom.** With commits of 4 s on 5 of 9 members, a session retried without end.

**Cause.** Every attempt had the same hedges and deadline, so each dealing stalled before the commits ended.

**Fix.** Both double with the chain's count of consecutive retries, from the second on, at most five times. The same run ends after 312 s and five attempts. Simulated commits of 20 s take 542 s and four.

**Cost.** After many retries, a member that answers probes but never deals can delay one attempt by up to 128 s. Each batch starts with the short timeouts again.

**Tests.** `test_session_ends_with_slow_disks_on_most_members`.
