# A member that had lost its state and the newest roster was counted twice

- **Found by** a model that retested the [lookup across versions](bug-period-lock-across-versions.md).
- **Symptom.** It took an input for a session of version 1, although a session of version 2 had counted it for that period.
- **Cause.** It believed that it had every version, and asked nobody.
- **Fix.** A store that has ever recorded a loss asks its neighbors about later versions before each input. It requires no replies, and believes three.
- **Follow-up.** The test failed in 3 of 8 runs, because the lookup stopped at six replies, before the third report. It now waits for the others if a session has too few.
  A model that retested it restored a backup whose version 1 was current, so that no loss was recorded. A store that has run a version which is not installed now asks too.
- **Open.** If six neighbors have lost both too, at most two report the session, and the lookup ignores them. If all have, no node holds a trace of it.
  A model that reviewed this showed that one report can suffice: its sender has the next roster, whose approvals no cheater can forge. A prototype that verifies that roster passed the open test.
- **Cost.** One round trip per submission on such a node.
- **Test.** `test_member_that_lost_its_state_and_the_newest_roster_is_not_counted_twice` in `tests/alliance/test_periods_across_versions.py`; the open case is in `tests/open_bugs/test_nodes.py`.
