# A session waited 10 minutes for a member that had migrated

- **Found by** a model that reviewed [the longer wait](late-upgrade-omits-input.md), on node processes (WG3).
- **Symptom.** A session was open in 0.4.0, and all members upgraded. One switched off with its input `committed`, and the others restarted or upgraded again from 0.5.0. The closed session was then `delayed` for up to 10 minutes, against 30 s in 0.5.0.
- **Cause.** The barrier lasts until the close, but the neighbors' reports were only in memory. After a restart, a member that was off looked like one that had never upgraded.
- **Fix.** The barrier's record lists the neighbors that have not reported their migration. Only those are awaited beyond the absence timeout. The records of 0.5.0 are empty, so they keep that release's 30 s.
- **Cost.** One write per neighbor and migrated session. On 9 node processes the result came 31 s after the close.
- **Test.** `test_migrated_member_that_is_off_delays_only_for_the_absence_timeout_after_a_restart` in `tests/upgrade/test_version4_sessions.py`, which fails without the fix.
