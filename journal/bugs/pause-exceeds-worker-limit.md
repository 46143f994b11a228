# A pause of the node made a valid file or announcement too large

- **Found by** models that tested the clients and retested the solver.
- **Symptom.** A node that was paused while it read a workbook or checked constraints answered 413, which no client retries.
- **Cause.** The worker's limit counted elapsed time.
- **Fix.** The limit is counted in 20 steps, of which a pause takes one. A [killed solver](killed-solver.md) has its own entry.
- **A saturated host** did the same to a worker at its low priority, and a starved solver voted to withhold the prices. The limit now counts CPU time, with the worker's own `ITIMER_PROF`.
  After 140 s of wall time, counted in those steps, the request answers 503 and a solve is retried.
- **Cost.** On a busy host, a file past the limit can get that 503 instead of 413.
- **Test.** `tests/files/test_limits.py`.
