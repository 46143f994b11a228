# Open faults of inputs and schedules

A model went through the open faults that lose or revive an input. These stay open, each with an expected failure.

| Fault | Option | Why it was not taken |
|---|---|---|
| K10: `grace_seconds` misses a request of a node that is cut off | Always wait for the grace period, up to 20 s. **Built** | The expected failure passed, and 6 cases of `tests/protocol/test_grace_period.py` failed. They state the released promise that a close waits only for pending requests. The request is never acknowledged |
| [WJ4](bugs/standing-rule-revives-unwitnessed-withdrawal.md): a file copy revives an unwitnessed withdrawal | Send a record to the 5 witnesses that have answered. Not built | Records are ordered by epoch. If the disk is old after all, its record outranks the true one at the other witnesses, and could hide that one's slots. It needs a change of the model |
| | Take the conflict with an epoch that the disk never wrote as proof of a copy. Not built | The copy starts in the same generation, so only half of the nonces conflict. Raising the epoch at the withdrawal restarts every check, and the acknowledgement does not await that |
| | Holders keep the withdrawals of a refused session, and a rule asks them. **Built** later | It was taken, and the fault is fixed |
| A session that was due before the restored nodes started is not announced again | Repeat it | The same backups [can precede a result](bugs/deadline-passes-before-refusal.md), and a passing test forbids the repetition there |
| A kill during a withdrawal without effect stops the standing rule for the period | Store the undo, and apply it at the start. Not built | The owner got no answer and wanted to withdraw, and the rule warns. The undo [has had two bugs](bugs/failed-withdrawal-stops-rule.md), and a third would revive an acknowledged withdrawal |
| An export with later days counts although it is cut within the previous last three rows | Reject it | It has the same bytes as an export whose last load was deleted, which [must count](bugs/standing-stops-following.md) |
