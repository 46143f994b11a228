# A job that raised committed its first half

- **Found by** a model that tested storage.
- **Symptom.** A read error while a session ended left it `done` without a result, for good.
- **Cause.** The scheduler logged any exception and went on, so the queued writes committed. API requests did the same.
- **Fix.** `JobGuard` runs every job, frame handler and step of a request or background task. One that raises after a write aborts the store's queued batch and the
  unsent frames, and the node restarts within its process. So does an engine job whose read fails, because its memory may be half changed.
  Two aborts suspend the session, the request, the automatic action, or that peer's frames of that type for 10 minutes, and five a slot; suspended jobs are skipped before they start.
  At its first start, a node lists the finished sessions without an outcome, fetches those, and settles their locks and histories.
- **Elsewhere.** A failed read left the exposure ledger with a partial index, which counted too few uses. A `MemoryError` in a commit ended the writer thread.
- **Rejected.** Undoing only the failed job's writes and going on: memory is then ahead of the disk, and a vote could leave without being stored.
- **Cost.** An abort is a restart, so it can exclude the member from a running batch. A lasting defect after a write outside any scope restarts the node up to every 30 s.
  The new key `outcomes-checked` marks the one-time search. A record that 0.3.0 lost between its two keys, by a failed read of the topic's result count, is not recovered.
- **Tests.** `tests/faults/test_job_failures.py` fails each of about 180 reads and writes of a session in turn. `tests/node/test_aborted_jobs.py` and `test_failing_reads.py`
  use the real store and processes. `benchmarks.fault_sweep --read-faults 3` adds read errors to any seed.
