# Members were excluded within their grace period

- **Found by** a model that checked a record of requests.

| Symptom | Cause | Fix |
|---|---|---|
| A member that was up throughout was excluded by a pause after the period, or by two failed attempts | Only the last attempt counts | For one further period, of at most 15 s, attempts are repeated for any member that is live or had an entry before |
| A member with 3 broken links got no grace period | The three longest reported downtimes decided | A shorter one that 3 neighbors report takes precedence |
| An outage of 1.8 s excluded a member with a period of 2 s | TCP's backoff nearly doubles an outage | A slot waits for twice a short period, plus 0.3 s |

- **What remains.** A member that stays down through all repetitions is excluded: an earlier attempt's shares are erased, and entries of different attempts cannot be combined. Periods above 2 s have no margin for TCP's backoff beyond 2.5 s.
- **Not fixed.** A member that restarts with 3 neighbors down gets 5 answers about its disk. A withdrawal may have been recorded by the 3 absent ones and 2 cheaters, so those answers cannot tell an intact disk from one that lacks it.
  Counting the member needs 6 witnesses for every withdrawal and dealing, which 3 absent neighbors would then block. That was not tried.
- **Cost.** A session with a long period can end up to 15 s later, after more attempts. With a short one, an absent member holds up its slot for up to 4.3 s instead of 2.
- **Test.** `tests/protocol/test_grace_period_faults.py`, and `tests/open_bugs/test_grace_period.py` for the restart.
