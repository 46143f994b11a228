# A second restore refused a result that the first had recovered

A model that tested the fixes of restores found this on 9 node processes (WE2), and the last row in the simulator (WE3). Eight were restored twice from the same backups, and the ninth stayed intact.

| Symptom | Cause | Fix |
|---|---|---|
| The eight refused a session that the ninth had as `done` | They fetched the first restore's confirmation. That did not say which sessions had ended, so the chain still listed this one as admitted. After a confirmation its result needed 3 neighbors | The confirmation lists the sequence numbers that had an outcome, and drops their admissions. The chain never ends those, and one peer can supply the outcome |
| With the ninth running from the start, the session stayed `delayed` for good | A second gap followed, whose rounds covered only its own slots | Later gaps keep that list |
| A result of a slot that no gap had skipped stayed on one node for good | With two gaps, every slot before the first resumption slot counted as skipped | The gap lists the slots of the earlier ones |

**Rejected.** A resumption slot that differs for each restore would keep the two histories apart, but restored members share no value that is new. Treating a fetched confirmation as a further loss cannot tell it from the one that a slow member has signed.
[The list was rejected before](../forgotten-results.md#options) for its size. As ranges of sequence numbers it has about one entry per unfinished session.

**Tests.** `test_second_restore_of_the_same_backups_keeps_the_recovered_result` in `tests/faults/test_repeated_losses.py`. `tests/model/engine/recovered_model.py` has the rule.
A script with 2 or 3 restores of backups of any age and of empty disks found no second answer and no stall in 28 seeds.

**Costs and limits.**

- Each decision after a gap has those ranges.
- [A reused sequence number](reused-sequence-refuses-result.md) needs the session's ID as well.
- Two restores can each leave a session with a forgotten certificate. A cheater that has one can give it to a member without the recovered one. `tests/open_bugs/test_repeated_restores.py` shows it in the simulator.

**Attempts at that cheater.** Both were tried in the model, and neither was built.

| Rule | Result |
|---|---|
| One peer suffices only while `F + 1` neighbors report that they lack the outcome | It covers the expected failure, whose member is the only one without it. After a second restore nearly all lack it, and the model has two answers in 8 steps |
| The confirmation has a digest of each recovered outcome | Safe in the model. But members that already differ in one outcome, as after a restore of file copies, never confirm the gap, so every earlier session stays `delayed`. Each member would also read every outcome since the backups, and each later decision would have one entry for each |

A recovered sequence number also covers a forgotten session that first appears after the confirmation. The model shows that a cheater can supply that one's result in the same way.
