# One request under a fast clock ended `min_period_hours`

- **Found by** a model that tested clocks.
- **Symptom.** After a submission or a dry run at the wrong time, the corrected node took the topic's next session too early.
- **Cause.** The check deleted every submission time that looked expired.
- **Fix.** The topic's latest expired one stays, and binds again once the clock is right. While the clock is wrong, the node cannot tell that from a pause.
- **Cost.** One more key per topic. `test_policy_can_space_the_sessions_of_one_topic` required the deletion, and now checks the new count over three periods.
- **Test.** `test_request_under_a_fast_clock_does_not_end_min_period_hours` in `tests/protocol/test_period_locks.py`.
