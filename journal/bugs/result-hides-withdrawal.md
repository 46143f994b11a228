# A standing rule revived a withdrawal from a session with a result

- **Found by** a model that reviewed the [poll for withdrawals](standing-rule-revives-unwitnessed-withdrawal.md) (YL1), on 15 node processes: 2 of 2 runs, and not if the session was cancelled instead.
- **Symptom.** A member withdrew, and returned on an earlier file copy after the session's result. Its standing rule submitted to the period's next session, without a warning.
- **Cause.** Holders kept, and the node asked for, only the withdrawals of a refused session. A result deletes the registers too.
- **Fix.** Holders keep the withdrawals at every outcome. The node also asks about the period's results that have not counted it.
- **Test.** `test_standing_rule_omits_a_period_whose_result_has_excluded_the_withdrawn_input`, which fails without the fix.
- **Cost.** One small record per holder and withdrawal, for good. A period's only session needs no poll.
