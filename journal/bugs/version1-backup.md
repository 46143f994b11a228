# A backup of 0.1.0 revived a corrected input at the upgrade

- **Found by** a model that tested the operator's tools.
- **Symptom.** A member submitted 5,050, made a backup, corrected to 1,050, and upgraded from the backup. The mean was 1,445 instead of 1,045, without a warning.
- **Cause.** Only [backups of 0.2.0](version2-backup.md) were recognized.
- **Fix.** A file of 0.1.0 that is one checkpoint with all large values first gets the mark during its conversion, if [no node can have run on it](live-version1-store.md).
- **Failed attempt.** Comparing the log with its index encoded again. The encoding of a large value's location has changed since 0.1.0.
- **Cost.** A current backup of 0.1.0 loses its inputs to open sessions too, with a warning. A file copy stays unrecognizable, as for 0.2.0.
- **Test.** `tests/upgrade/test_version1_backups.py`. The case with the released command now excludes the input.
