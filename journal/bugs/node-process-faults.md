# Signals, read errors and idle connections stopped or starved a node

**Found by** models that tested and read 0.5.0 (F15, X7, X8, X12, X13, X14, X16).

**Symptom.** Seven faults of the process:

| Id | Symptom | Fix |
|---|---|---|
| F15 | SIGHUP ended the node, and systemd did not restart it | It is ignored. The unit restarts a node that gets it before that |
| X12 | EIO on the configuration or key had the exit code that the unit does not restart | `read_text` raises UnavailableError for transient errors |
| X8 | A full temporary directory prevented the start | The TLS key passes through a pipe, which also removes its one-time password |
| X13 | Idle connections without a token had no limit | Above 256, the oldest are closed |
| X7 | The counter of failed jobs was reset by the restart that the job caused | It lives in `AbortHistory`, and counts background tasks |
| X14 | A light member's deleted records stayed in the journal | `journal_size_limit = 0` |
| X16 | Each roster version ran its own solver | They share one |

**Cause.** Each is in its row.

**Fix.** A timeout for connections without a token was rejected: after a pause, timers fire before the sockets are read, so it would close the owner's requests. The grace period counts from the accept instead.
One worker for the whole node was rejected too, since an upload of 100 s would delay the prices for everybody. The guide's 700 MB was wrong, and now holds per worker.

**Cost.** A flood of new connections still holds those of its last second. The journal's blocks are freed, not overwritten. A solve of one roster version waits for that of another. The unit has not run under systemd.

**Tests.** `tests/node/test_operator_errors.py` and `test_host_faults.py`, which were expected failures.
