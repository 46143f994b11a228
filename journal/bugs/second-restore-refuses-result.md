# A second restore refused a result that the first had recovered

A model that tested the fixes of restores found this on 9 node processes (WE2), and the last row in the simulator (WE3). Eight were restored twice from the same backups, and the ninth stayed intact.

| Symptom | Cause | Fix |
|---|---|---|
| The eight refused a session that the ninth had as `done` | They fetched the first restore's confirmation. That did not say which sessions had ended, so the chain still listed this one as admitted. After a confirmation its result needed 3 neighbors | The confirmation lists the sequence numbers that had an outcome, and drops their admissions. The chain never ends those, and one peer can supply the outcome |
| With the ninth running from the start, the session stayed `delayed` for good | A second gap followed, whose rounds covered only its own slots | Later gaps keep that list |
| A result of a slot that no gap had skipped stayed on one node for good | With two gaps, every slot before the first resumption slot counted as skipped | The gap lists the slots of the earlier ones |

**Rejected.** A resumption slot that differs for each restore would keep the two histories apart, but restored members share no value that is new. Treating a fetched confirmation as a further loss cannot tell it from the one that a slow member has signed.
[The list was rejected before](../forgotten-results.md#options) for its size. As ranges of sequence numbers it has about one entry per unfinished session.

**Tests.** `test_second_restore_of_the_same_backups_keeps_the_recovered_result` in `tests/faults/test_repeated_losses.py`. No model has the rule: it only removes sessions from those that a slot may end.
A script with 2 or 3 restores of backups of any age and of empty disks found no second answer and no stall in 28 seeds.

**Costs and limits.**

- Each decision after a gap has those ranges.
- A recovered session that shares its sequence number with another one has no such protection.
- Two restores can each leave a session with a forgotten certificate. A cheater that has one can give it to a member without the recovered one.

`tests/open_bugs/test_repeated_restores.py` shows the last two in the simulator. With a reused sequence number, eight members refuse the session that the ninth has as `done`.
Two runs on 9 node processes reused the number after a restore from file copies, and kept the result.
Listing the finished forks by ID in the confirmation would cover that test, but not a fork that is consumed before the gap or announced after the confirmation. It was not built.
