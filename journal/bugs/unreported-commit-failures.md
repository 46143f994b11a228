# A node without commits stayed `ready`

- **Found by** two models that tested 0.5.0 (OP7; X10 and X15 by reading).
- **Symptom.** With a blocked `fdatasync`, or after an unexpected exception in a commit, nothing was stored and nothing reported it. A read-only archive was reported as damaged.
- **Cause.** Only a returned `StorageError` set the store's error, and any other exception ended the writer thread. `SQLITE_READONLY` counted as damage.
- **Fix.** A commit that is blocked for 20 to 25 s, or raises anything, sets `storage-failure` until it succeeds. The timeout counts checks, so a pause of the process does not trigger it.
  The archive checks a file's permission before it commits. *Wrong guess:* that `SQLITE_READONLY` is never damage. A flipped bit in the header gives it too.
- **Cost.** Requests answer 503 meanwhile, instead of waiting.
- **Test.** `tests/node/test_store_failures.py`.
