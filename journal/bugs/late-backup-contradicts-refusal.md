# A backup that returned after a joint restore contradicted the refusal

- **Found by** a model that tested restores, on 12 node processes (YA3).
- **Symptom.** Only one node's backup had a result. That node joined a joint restore on an empty disk, and the session was refused. Then its backup was restored. It served `done` for good, the others `refused`, and nothing reported that.
- **Cause.** Its empty disk had confirmed that it has no result. Nothing compared a stored result with the chain afterwards.
- **Why it stays open.** Until the backup returns, the run equals one without a result, so the refusal is [unavoidable](../forgotten-results.md#what-no-rule-can-do). Afterwards agreement needs one stored outcome to change. The others cannot take the result, because a cheater could show one at any time. The node would have to discard the only copy of a certified result.
- **What changed.** The node warns, in `node status` and `doctor`, if a result is of a skipped slot and the checkpoint has consumed its session. The original script shows that warning.
- **Tests.** `test_only_a_member_with_a_refused_result_has_a_warning` in `tests/faults/test_repeated_losses.py`, and an expected failure in `tests/open_bugs/test_repeated_restores.py`.
- **Cost.** The first status request after a confirmed gap reads that roster version's session records.
- **Not covered.** A result whose slot no gap has skipped, as after a restore of file copies or of two chains that share slot numbers, and two different refusals. The tester's second case, with 9 nodes against 3 after two restores, was not examined.
