# A node on a file copy took a forgotten result from one cheater

- **Found by** the author of [forgotten results](../forgotten-results.md), by reading. It was shown in the simulator only (WE7).
- **Symptom.** A node returned on an unmarked copy from before a joint restore, and reported `done` for a session that the others had refused.
- **Cause.** Only a disk that was known to be replaced needed 3 neighbors for an outcome, and a copy is exposed only by its witnesses' answers.
- **Fix.** Every process needs 3 neighbors until its disk has passed the check, or it has caught up with 5 neighbors.
- **Test.** `test_member_on_a_file_copy_from_before_the_gap_gets_the_answer_of_the_others` in `tests/faults/test_forgotten_results.py`.
- **Cost.** A restarted node that reaches only 1 or 2 neighbors fetches no outcome until a third returns.
- **Open.** Before its check, such a copy still ends a session by a replayed slot and its certificate. Closing that would make every restarted node's own result runs wait for 5 neighbors. It was not tried.
