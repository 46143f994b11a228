# A member restored from a file copy was not told of its void input

- **Found by** a model that retested the joint restores (VG2).
- **Symptom.** The session was refused as lost, and the member had no `not_counted` alert.
- **Cause.** The alert required a disk that was known to be old. A file copy has no mark, and its witnesses had been restored too.
- **Fix.** After a gap, every member that has confirmed the lost session gets the alert.
- **Test.** `test_member_with_a_file_copy_learns_that_a_joint_restore_has_voided_its_input` in `tests/protocol/amendments/test_joint_restores.py`.
- **Cost.** An intact member that had submitted nothing gets it too, because its disk looks the same.
