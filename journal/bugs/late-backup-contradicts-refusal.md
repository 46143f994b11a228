# A backup that returned after a joint restore contradicted the refusal

- **Found by** a model that tested restores, on 12 node processes (YA3).
- **Symptom.** Only one node's backup had a result. That node joined a joint restore on an empty disk, and the session was refused. Then its backup was restored. It served `done` for good, the others `refused`, and nothing reported that.
- **Cause.** Its empty disk had confirmed that it has no result. Nothing compared a stored result with the chain afterwards.
- **Why it stays open.** Until the backup returns, the run equals one without a result, so the refusal is [unavoidable](../forgotten-results.md#what-no-rule-can-do). Afterwards agreement needs one stored outcome to change. The others cannot take the result, because a cheater could show one at any time. The node would have to discard the only copy of a certified result.
- **What changed.** The node warns, in `node status` and `doctor`, if a result is of a skipped slot and the checkpoint has consumed its session. The original script shows that warning.
- **Tests.** `test_only_a_member_with_a_refused_result_has_a_warning` in `tests/faults/test_repeated_losses.py`, and an expected failure in `tests/open_bugs/test_repeated_restores.py`.
- **Cost.** The first status request after a gap or its confirmation reads that roster version's session records.
- **Not covered.** A result whose slot no gap has skipped, as after a restore of file copies or of two chains that share slot numbers, and two different refusals.

## Many such backups in a second restore

A reviewing model examined the tester's second case, with 9 nodes against 3. It has the same cause: the second restore used backups with results that the first one had omitted.

- **The warning was missing (YH1).** The second restore can skip slots again. A chain without an unconsumed session never confirms that gap, and the monitor ignored a chain with an unconfirmed gap. It now checks the earlier gaps' slots. `test_warning_of_a_refused_result_outlasts_a_later_unconfirmed_gap` fails without that. On 12 node processes, the 6 with the result warn.
- **Open (YH3).** The voters count different members for that period. If a member that the result counts submits to another of its sessions, each side rejects the other's manifest and names its coordinator. If neither side is a quorum, that session never ends, and the views change without a pause: 120 per simulated second on 9 members. Other sessions still end. `tests/open_bugs/test_repeated_restores.py` shows it.
  Ignoring the disputed result would give a quorum, but would knowingly count its members twice, which can reveal an input. That was not built.
