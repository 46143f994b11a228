# A member that had lost its state and the newest roster was counted twice

- **Found by** a model that retested the [lookup across versions](period-lock-across-versions.md).
- **Symptom.** It took an input for a session of version 1, although a session of version 2 had counted it for that period.
- **Cause.** It believed that it had every version, and asked nobody.
- **Fix.** A store that has ever recorded a loss asks its neighbors about later versions before each input. It requires no replies, and believes three.
- **Follow-up.** The test failed in 3 of 8 runs, because the lookup stopped at six replies, before the third report. It now waits for the others if a session has too few.
  A model that retested it restored a backup whose version 1 was current, so that no loss was recorded. A store that has run a version which is not installed now asks too.
  If six neighbors had lost both too, the lookup ignored the other two reports as possible lies. A model that reviewed this noted that no cheater can forge the next roster. The node now awaits every live neighbor, and answers 409 if one reports such a session and sends that roster.
- **Open.** If no reachable neighbor has the version, the node sees what it would see without an amendment. Waiting for all would let one absent neighbor block its inputs.
- **Cost.** One round trip per submission on such a node, 5 s with a silent neighbor, and 15 s after a false report. A liar can make it install a version that exists.
- **Test.** `test_member_that_lost_its_state_and_the_newest_roster_is_not_counted_twice` in `tests/alliance/test_periods_across_versions.py`; the open case is in `tests/open_bugs/test_nodes.py` (in commit `a2646b78`).
