# A replaced key never reached a session that was over 32 versions old

- **Found by** the [simulated year](../simulated-year.md). With daily changes of light members, a session is that old after a month.
- **Cause.** One neighbor sends all earlier versions, and drops requests beyond 32 a round. After the timeout, the member began again with the newest one.
- **Fix.** It repeats the pending request in each round, and ignores a repeated answer.
- **Test.** `test_new_key_reaches_a_session_that_is_older_than_one_round_of_replies`.
- **Cost.** None is known; it was not measured.
