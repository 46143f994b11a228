# One damaged archive file made every backup fail

- **Found by** a model that tested the operator's tools.
- **Symptom.** With a zeroed first sector in the mirror, `node backup` exited with 8. The node had that page cached, and noticed nothing.
- **Cause.** The backup had to open both files with SQLite.
- **Fix.** A file that SQLite cannot copy is copied byte for byte, with a warning, unless it changes meanwhile. A restore repairs it from the other. If both are damaged, the backup fails.
  Each verification by the node now uses new connections, so it reads past SQLite's cache.
- **Cost.** None.
- **Test.** `test_backup_needs_only_one_intact_archive_file` in `tests/node/test_damaged_backups.py`.
