# A salvaged log lost the repeat filter for good

- **Found by** a model that damaged both copies of a log record on node processes, just after an archive pass (YB3).
- **Symptom.** The node recovered. Then every backup exited with 8, and every submission of new data to an exact session got 409 "a lock is damaged".
- **Cause.** The salvaged log lists values whose pages later transactions have reused, so they count as lost. The pass had rewritten the filter, and nothing rebuilt a lost one.
- **Fix.** The archiver rebuilds lost filters from the archived summaries. That was not enough: the tester's 4 lanes keep summaries and submissions inside the log, and with 200 lanes they were lost too.
  If the archive is later than the log, a lost key that it has now reads from it. The lost summary of an unfinished session, which a correction may have replaced, is dropped after a salvage or a restore.
- **Cost.** The node does not detect a repeat of the dropped summary, as after a backup from before that submission. The period's lock stays.
- **Wrong guess.** `Archive.generation` is the log's number, not that of the files.
- **Still open.** A log from before the first pass does not open the archive. Opening it anyway was rejected by argument: files that a crash has left before their first commit would count as damaged, and the whole store would be quarantined.
  By the code, an exposure set that a later protected submission has rewritten is lost in the same way. That was not run.
- **Tests.** `tests/node/test_archived_repeats.py` (4 cases fail without the fix), `tests/protocol/test_repair.py` (1), and `tests/open_bugs/test_salvaged_locks.py`.
