# A restore went unreported after three neighbors were suspended

- **Found by** a model that tested the operator's tools.
- **Symptom.** The member withdrew in the superseded version and restored a backup. Nothing was reported, and its standing rule submitted the withdrawn costs under the new version.
- **Cause.** The loss was reported when the check ended, which needs six answers. The new version's counter did not cover the withdrawal.
- **Fix.** One later record with the member's own signature proves the loss, so the node reports it and discards its inputs at once. It stores that record, so that a restart does not report it again. A change of an input also raises the counter of the newest version. The rules for dealing and voting are unchanged.
- **Cost.** Eight small frames per such change. If the check ends only after a restart, the loss is reported a second time.
- **Test.** `test_loss_is_reported_once_although_three_witnesses_never_return` in `tests/faults/test_late_witnesses.py`, and `test_newest_version_exposes_a_disk_that_lacks_a_withdrawal_in_an_earlier_one` in `tests/alliance/test_superseded_versions.py`.
