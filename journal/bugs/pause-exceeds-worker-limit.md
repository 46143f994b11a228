# A pause of the node made a valid file or announcement too large

- **Found by** models that tested the clients and retested the solver.
- **Symptom.** A node that was paused while it read a workbook or checked constraints answered 413, which no client retries.
- **Cause.** The worker's limit counted elapsed time.
- **Fix.** The limit is counted in 20 steps, of which a pause takes one. A [killed solver](killed-solver.md) has its own entry.
- **Cost.** None.
- **Test.** `tests/files/test_limits.py`.
