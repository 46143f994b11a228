# On a full disk, a node with an archive could neither start nor be backed up

- **Found by** a model that tested storage.
- **Symptom.** Both exited with 8 and "disk I/O error".
- **Cause.** SQLite creates a `-shm` file to open a file in WAL mode, even for reading.
- **Fix.** If that fails and the write-ahead log is empty, the node opens the file as immutable, and reopens it before any commit. A backup copies its bytes, and fails if it changes meanwhile.
- **Elsewhere.** The compaction of a store with over 1 GiB of unused space also prevented a start on a full disk. It is now skipped.
- **Cost.** None.
- **Test.** `test_archive_is_read_and_backed_up_when_sqlite_cannot_create_its_index` in `tests/node/test_read_errors.py`.
