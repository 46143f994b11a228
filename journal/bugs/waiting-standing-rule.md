# A waiting standing rule counted as submitted, and lost its rows

- **Found by** a model that tested the clients. The [wait for a period in progress](standing-period-in-progress.md) caused it; 0.3.0 is not affected.
- **Symptom.** The turnout was 10 of 10, so the organizer closed. The result had no cost, and locked the period. Also, the next day's export overwrote a daily one during the wait.
- **Cause.** The wait was handled like a rejected file, which gets an input without lanes. The accepted rows were not kept.
- **Fix.** During the wait the session has no input, also if the file is rejected, so the turnout depends on no row. The node stores the accepted rows until it submits.
  They count if the latest export is rejected or has fewer rows of the period, and `peermean node status` says so.
- **Cost.** A session that is closed early does not count the member, whose period stays free. A later export that only deletes a load looks like a rolling window, so the load counts, as in 0.3.0, until the owner submits.
- **Superseded** in part: [the latest accepted export counts](stored-rows-of-a-waiting-rule.md).
- **Tests.** `tests/node/test_standing_periods.py`.
- **Superseded:** a rule now [follows its file](../standing-files.md), which names the current tests.
