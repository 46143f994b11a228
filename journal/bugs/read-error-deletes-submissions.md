# One failed read of the archive deleted all submissions

- **Found by** a model that tested storage.
- **Symptom.** After 4 ms of EIO, or one failed allocation, an intact node reported an empty store, and its acknowledged input was not counted.
- **Cause.** SQLite 3.40 reports EIO as `SQLITE_CORRUPT`, and the archive also took `MemoryError` for damage. A lost announcement then made the repair delete the roster version's keys.
- **Fix.** A read tries both files and raises `StorageError`, which is 503. `archive_repair` calls a file damaged only after three failures on new connections, with
  successful plain reads of the whole file in between; a loss in both files takes ten more. A file that is replaced with any loss stays as `archive.damaged`.
  If an announcement is really lost, the submissions stay; those to unfinished sessions are readable but must be sent again. Background tasks retry after a failed read, which used to end the process.
- **Not possible.** Python's `sqlite3` exposes no `errno`, so one failure cannot be classified. Errors that hit every query and no plain read would still pass for damage.
- **Cost.** A damaged archived outcome answers 503 until its file is rebuilt. No format changes.
- **Tests.** `tests/node/test_read_errors.py`, and `test_lost_announcement_deletes_no_submission` in `tests/faults/test_job_failures.py`.
