# A withdrawal that failed as "unchanged" still stopped a standing rule

- **Found by** a model that reviewed [the previous fix](failed-request-blocks-standing-rule.md), on node processes (WI2).
- **Symptom.** If the session had a manual input, the terms that it had approved stayed revoked, so the next period got no input. If withdrawals from two sessions of one period failed together, the period stayed withdrawn.
- **Cause.** The undo ran only for a session without a manual input. It also restored the value that its own record had replaced, which could be that of another failed withdrawal. With a resent withdrawal, the same mistake could delete the record of an acknowledged one.
- **Fix.** The approvals are restored whenever the session is no longer withdrawn. The process keeps each period's records in order, and an undo leaves the latest one that has not failed.
- **Rejected.** Reopening the period of a manual input too. A lost session takes no withdrawal, so that record is the owner's only way to stop [the resubmission](lost-session-voids-manual-inputs.md). No standing input follows a manual one of its period anyway.
- **Also.** The node's wait for a verdict had the call's own timeout. When it expired first, an undone request was answered "the change is stored" (1 of 45 failures in one run, and the new test's first run). It now lasts 1 s longer.
- **Tests.** The last two in `tests/node/test_failed_submissions.py`. The tester's script passes.
- **Cost.** One entry in memory per withdrawal.
