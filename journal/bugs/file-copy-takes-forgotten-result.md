# A node on a file copy took a forgotten result from one cheater

- **Found by** the author of [forgotten results](../forgotten-results.md), by reading. It was shown in the simulator only (WE7).
- **Symptom.** A node returned on an unmarked copy from before a joint restore, and reported `done` for a session that the others had refused.
- **Cause.** Only a disk that was known to be replaced needed 3 neighbors for an outcome, and a copy is exposed only by its witnesses' answers.
- **Fix.** Every process needs 3 neighbors until its disk has passed the check, or it has caught up with 5 neighbors.
- **Test.** `test_member_on_a_file_copy_from_before_the_gap_gets_the_answer_of_the_others` in `tests/faults/test_forgotten_results.py`.
- **Cost.** A restarted node that reaches only 1 or 2 neighbors fetches no outcome until a third returns.

## A replayed slot

- **Symptom.** Before its check, such a copy still ended a session by a replayed decision and its certificate.
- **Fix.** A decision that a process gets before its check ends no session until that check has ended, or 5 neighbors have reported. If a gap has skipped its slot, the check must show an intact disk. A late intact node thus still finishes its own slot.
- **Tests.** `test_file_copy_does_not_finish_a_forgotten_slot_with_its_replayed_certificate` fails without the fix. `tests/model/engine/reopening_model.py` now has unmarked copies and own runs, in 22,188 states, and a counterexample for each of the 3 added rules.
- **Cost.** A restarted node's own result run waits for its check or for 5 neighbors, and then for the next round. With 3 or 4 neighbors it fetches the outcome instead, and with fewer it waits.
- **Open.** [A member with at most 2 remaining neighbors](suspended-neighbors-withhold-result.md) is exempt.

## Retained result runs

- **Found by** a model that reviewed that fix (YH4), in the simulator.
- **Symptom.** A restarted node with 3 or 4 reachable neighbors kept the totals of every session in memory until a fifth returned, although it had fetched their outcomes.
- **Cause and fix.** The retries of its own certificates were one list. They are now stored by session, and removed at its end.
- **Test.** `test_restarted_member_with_few_neighbors_gets_its_result_and_releases_the_run` in `tests/faults/test_departed_neighbors.py`.
- **Measured cost of the wait.** With 32 simulated members, a restarted one had its result 0.1 s after the close with 5 or more of its 8 neighbors, and after 0.35 s with 3 or 4. With 2 it waited for a third. Before, it took 0.1 s in each case. In 18 joint starts with 20% absent, every member got its result, at most 0.3 s later than before.
