# A backup of 0.2.0 revived a withdrawn input at the upgrade

- **Found by** a model that tested the storage.
- **Symptom.** A member made a backup under 0.2.0, withdrew, and started the next release from the backup. The input was counted.
- **Cause.** That release did not witness input changes, so equal counters prove nothing about them.
- **Fix.** A store that has had only one transaction is a backup, and gets the [mark](joint-restore.md). A marked disk of 0.2.0 discards its inputs, which stay readable until the close.
- **Rejected.** Discarding the inputs of every upgraded store. Recognizing larger backups by the order of their keys, which stores converted from 0.1.0 share.
- **Open, and impossible.** Take a backup and stop; or take it, withdraw and stop. On nodes of 0.2.0, the withdrawal changed no key of any other store, and a clean stop changed none at all. After the restore both runs have the same disks, but one must count the input and the other must not.
  For a recognized backup, the node chooses the error that it can report and the owner can undo, because a published result is final. File copies, and backups with over 4 MB of values, look like the live store and keep their inputs. An upgrade on the live `state/` has neither problem.
- **Cost.** A current backup of 0.2.0 loses its inputs too, with a warning.
- **Test.** `tests/faults/test_marked_backups.py`, and `tests/limits/test_copies.py` for the current backup and the file copy. The case with the released command now excludes the input.
