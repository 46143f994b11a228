# A closed session omitted the input of a member that upgraded a minute late

- **Found by** a model that listed the known bugs of 0.5.0 (K5).
- **Symptom.** A closed session of 0.4.0 had its result 30 s after a quorum had upgraded, without the acknowledged input of a member that upgraded later.
- **Cause.** The barrier had two bounds: 10 minutes for a member that said it was migrating, and 30 s for one that was down. The short one protected nothing, because a cheater can choose the long one.
- **Fix.** One bound for both: 10 minutes after the admission, and at least 30 s or `grace_seconds` after the close. That removes the special case for a write that cannot start.
- **Cost.** If any member has not upgraded, a session that was open in 0.4.0 or before waits up to 10 minutes, once. Sessions of 0.5.0 have no barrier.
- **Open, and why no rule closes it.** Up to 0.4.0 the input is only on its member's disk, and nobody else knows that it exists. Until time T the others see the same in three runs: the member upgrades at T with an input, it never returns, or it cheats by staying silent.
  A rule that waits until T in the first run waits as long in the other two. So every bound both omits a later input and lets one cheater delay the session that long, and without a bound one departed member blocks the period. The two expected failures in `test_version4_waits.py` cannot both pass.
- **Test.** `test_stored_input_counts_if_its_member_upgrades_late` in `tests/upgrade/test_version4_sessions.py`. Its cases for 120 and 590 s fail without the fix. On node processes from a cluster of 0.4.0, a member that started 75 s after the close was counted.
