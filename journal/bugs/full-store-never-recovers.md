# A volume that shares had filled stayed full

- **Found by** a model that tested 0.5.0 (OP11).
- **Symptom.** The node stayed in `storage-failure` after the sessions had ended, also after restarts.
- **Cause.** The failed batch was retried unchanged, with the deletions behind it, and a transaction allocates before it frees. A failed checkpoint could also leave a spare log beyond the end of the file, which every later one wrote first.
- **Fix.** Once shares are deleted, the retry merges both batches, and overwrites those shares if they make enough room. A spare log that was never written is replaced.
- **Rejected.** Committing the deletions first: if every disk is full and the outcome still does not fit, a restart would lose both. A reserve of free space has no size that is known to suffice.
- **Cost.** A crash during that one commit can lose shares of a session that already has its outcome.
- **Test.** `tests/node/test_store_failures.py`.
