# A second restore refused a result whose sequence number was reused

- **Found by** a model that read [the fix for a second restore](second-restore-refuses-result.md). It was shown in the simulator only.
- **Symptom.** A restored organizer announced a session under the sequence number of a forgotten one. After the next joint restore, eight members refused the forgotten session, which the ninth had as `done`. If the reuse followed the second restore, they showed it as `open`.
- **Cause.** A confirmation listed the finished sessions by sequence number, and a number with two sessions protected neither.
- **Fix.** The confirmation also lists the finished forks by ID. Every member's signature covers them already. For a fork that appears later, the number stands for both sessions until one has an outcome of a skipped slot.
- **What the model added.** `tests/model/engine/recovered_model.py` was written first. It has an intact member that starts at any time, any number of restores from backups of any age, and repeated gaps, in 483 states. Each of its 7 rules has a counterexample. Two were not in the first draft of the fix:
  - The checkpoint took an outcome of a skipped slot as the one that had consumed the number. The other session then counted as pending, and could be consumed twice.
  - One peer must not supply the outcome of a listed fork that the checkpoint may have consumed, because a cheater can have its forgotten result.
- **Test.** `test_second_restore_keeps_a_recovered_result_whose_sequence_number_was_reused` in `tests/faults/test_repeated_losses.py`. Both cases fail without the fix.
- **Rejected.** Reuse cannot be prevented: an organizer on a file copy looks like a restarted one, and so do its witnesses after a joint restore. A list of all recovered IDs grows with the backups' age.
- **Cost.** Each decision after a gap has at most 128 IDs per organizer, and usually none. A later fork shows as closed until its member has the recovered outcome.
  A gap that extends an unconfirmed one counts the slots in between as skipped. If one of those refused a session, a fork of that session never ends. Such a slot can refuse only a session that an earlier protocol version had half opened. That was found by reading, and has no test.
