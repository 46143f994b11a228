# Members were excluded within their grace period

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** a model that checked a record of requests, and one that read the first fix.

| Symptom | Cause | Fix |
|---|---|---|
| A member that was up throughout was excluded by a pause after the period, or by two failed attempts | Only the last attempt counts | For one further period, of at most 15 s, attempts are repeated for any member that is live or had an entry before |
| A member with 3 broken links got no grace period | The three longest reported downtimes decided | A shorter one that 3 neighbors report takes precedence |
| An outage of 1.8 s excluded a member with a period of 2 s | TCP's backoff nearly doubles an outage | A slot waits for twice a short period, plus 0.3 s |
| The same above 2 s | The last attempt began 0.5 s after the period | Absent members are awaited for up to 5 s more, in which the transport replaces a silent link |
| With a period of 30 s, a restart from 20 to 50 s after the close excluded a member, while the session awaited another | The period counted only from the close | Each absence that begins within the period gets a whole period |

The fourth row showed only in the simulator, with a link that resumes 4 s after the outage. On real processes, 18 outages just below periods of 3.2, 7 and 12 s excluded nobody even before the fix.

- **Cost.** A member that never returns delays a session by about 8 s beyond its period, and one that leaves at the period's end by a second period. Other sessions do not wait.
  With a short period, an absent member holds up its slot for up to 4.3 s instead of 2.
- **Test.** `tests/protocol/test_grace_period_faults.py`. The two cases below are expected to fail, in `tests/open_bugs/test_grace_period.py`.
- **Replaced assertion.** In 0.3.0, a member that always fails had to cost exactly 2 attempts after the period. That is the first row's bug: until the second attempt ends, the run equals one in which the member fails only twice, and must be counted.
  So 3 is the minimum, and the test requires exactly 3.

## A restart with 3 neighbors down (impossible)

The argument is model-made. Member `m` restarts. Its neighbors `D` (3) stay down, `C` (2) answer that its disk is current, and so do `H` (3).

1. In one run nothing else has happened. The grace period requires that the input on the disk is counted.
2. In another, `C` cheat. Before the restart the owner withdrew the input, `C` and `D` recorded that, and all other messages of that process were lost. Five records acknowledge a withdrawal. Then the disk was restored from an earlier copy. The input must not be counted.

Every live honest node, `m` too, has the same disk and gets the same messages in both runs. So one promise breaks, or the session waits for `D` without end. The node keeps the withdrawal, which protects an input.
Six records per withdrawal would separate the runs, but then 3 absent neighbors would block every withdrawal, which is promised too. The member is counted if one of `D` returns within its own grace period.

## A member that leaves for longer than the period (open)

A member has an entry in the first attempt, which is deferred for another. It then leaves for longer than the period, and the last attempt lacks it.

| Option | Outcome |
|---|---|
| Wait longer | Built, as above. Any bound leaves this case, and without one a crashed member stalls the session |
| Combine entries of two attempts | Their masks do not cancel |
| Open the earlier attempt | It lacks the member that returned in time. Not built: holders erase its shares with the slot |
| Keep the first attempt open for the period | It counts both, but slots are sequential, so all other sessions would wait |
