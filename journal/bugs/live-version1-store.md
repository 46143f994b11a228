# The upgrade discarded the input of a live store of 0.1.0

- **Found by** a model that retested the fixes of the operator's tools.
- **Symptom.** Under 0.1.0, a member restored a backup, ran on it, and submitted. The upgrade discarded that input.
- **Cause.** The [recognition of backups](version1-backup.md) relied on the order of the keys, which a restored store keeps until it writes a large value.
- **Fix.** The mark needs a layout that no running node leaves: a single transaction, or an outcome before the last `node/started` with its `finished/` record after it. Only the backup command moves an outcome there, and every start moves `node/started` behind both.
- **Rejected.** Comparing the file's extents with those of a backup. Every second checkpoint returns to the same ones.
- **Open.** A backup of a node that had finished no session since its start is not recognized, and can revive a corrected input. It can have the same keys, order and extents as a restored store with a current input, so marking it would discard that input.
- **Cost.** That open case.
- **Test.** `tests/upgrade/test_version1_backups.py`, which has the unrecognizable case too.
