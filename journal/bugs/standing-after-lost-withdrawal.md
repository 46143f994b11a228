# After a loss of state, a standing rule submitted a withdrawn period

- **Found by** a model that tested the operator's tools.
- **Symptom.** A member withdrew from January, lost or restored its disk, and submitted to February itself. The rule then submitted to January: to the same session if its roster version caught up later, or to a new one after a cancellation.
- **Cause.** Only the sessions that were known and open at the manual submission stayed paused, but a withdrawal covers its whole period.
- **Fix.** The loss record gets each version's announcement counts once that version is ready. A period stays paused if one of its sessions is below those counts, and the store has no valid request for it.
- **Rejected.** Comparing arrival times, because old sessions are fetched last. Relying on the mark of a discarded input, because an empty disk has none.
- **Cost.** A period from before the loss that is announced again needs a manual submission, also if the owner never withdrew.
- **Tests.** `tests/node/test_state_loss.py`, and `test_lost_withdrawal_keeps_its_period_from_standing_submissions_after_a_cancellation` in `tests/alliance/test_periods_across_versions.py`.
