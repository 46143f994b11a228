# A killed backup left a plaintext copy of the store

- **Found by** a model that tested 0.5.0 (X3).
- **Symptom.** After SIGTERM during an encrypted backup, `state/tmp*/` kept the submissions and shares for good.
- **Cause.** Only the process itself removed its temporary directory.
- **Fix.** The process locks the directory. The node removes unlocked ones at each checkpoint and start, and so does the next backup. A start also removes those of 0.5.0. A signal handler would not cover SIGKILL or a power loss.
- **Limit.** The copy of an unencrypted backup is beside its output file, and stays until the next backup to that directory.
- **Test.** `tests/node/test_interrupted_backups.py`.
- **Cost.** A file lock per backup, and a listing of `state/` at each checkpoint and start. No format changes.
