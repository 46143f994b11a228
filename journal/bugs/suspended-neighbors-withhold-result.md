# A node that was only off never got a result after its neighbors' suspension

- **Found by** a model that tested the fixes of restores, on 16 node processes (WK1).
- **Symptom.** A member submitted and switched off. After the result, 6 of its 8 neighbors were suspended and stopped their nodes. On its return the session stayed `delayed`, although 2 neighbors offered the outcome.
- **Cause.** Since [a file copy took a forgotten result](file-copy-takes-forgotten-result.md), a process needs 3 neighbors for an outcome until its disk check ends or 5 neighbors have reported. Only expelled neighbors lowered that number.
- **Fix.** If at most 2 neighbors are full members of the latest roster version, a disk that is not known to be replaced takes an outcome from one, as it did before that change.
- **Test.** `tests/faults/test_departed_neighbors.py`. Its cases with 1 or 2 neighbors after suspensions fail without the fix.
- **Cost.** Such a member on an unmarked copy can again take a cheater's forgotten result after a joint restore. The model (`has_few_neighbors`) finds that in 9 steps, and `tests/open_bugs/test_forgotten_results.py` shows it.
  If both neighbors cheat and the restore follows the chain's seal, the member has the same disk and frames as in the symptom's run, so a rule must wait in both runs or in neither. The gap in a later seal would narrow it; that was not built.
- **Open.** An empty disk still waits until a third neighbor returns or the others are expelled (WK2). It may have confirmed a gap, and both remaining neighbors may cheat.
