# The burst benchmark reported a right mean as wrong

- **Found by** a run with 1,000 full and 9,000 light members. One of 10 sessions had a mean of 1,135.7153 over 4,747 contributors on its seventh lane, where the check expected 1,135.6780. The nodes' data were not kept.
- **Cause.** A correction that is pending at the close may or may not count. The check tried 16 combinations, in which only the last 4 such members varied, and reported the last failure. That run had 37 answers with status 503 per close.
- **Fix.** The check [solves](../../benchmarks/burst/revisions.py) for the counted revisions from the opened totals, and then checks every figure as before. It names a member whose outdated or refused revision is counted, and saves its input after a failure.
  A member that is counted without an acknowledged or pending request now fails too.
- **Test.** `tests/benchmarks/test_burst_checks.py` has 8 pending corrections in the simulator, of which 4 count. The earlier check failed there with the same message.

## Why the product was not the cause

| Evidence | What it excludes |
|---|---|
| The means differ by 177.185248 / 4,747. On that lane's grid, which the run's seed determines, the level above 984.28 is 177.185248 higher | Masks or shares of different versions, which give a uniform error. A missing, expelled or further member, since the count was right too |
| The result was the higher one, and a correction raises every cost by 1%, which moves about one cost in 16 up by one level | An outdated revision as the only error |
| Each path on which a request ends with status 409 first checks that no version is pending. The check now tests that | A refused correction that counted |
| 8 sums of that market over 10,000 members, without the protocol, passed the check | An overflow or a rounding error on lanes with thousands of contributors |

The third row is an argument from the code: that run's requests are lost. 12 sessions on node processes, with up to 19 pending corrections each, passed the new check.
*Wrong guess:* those would reproduce the failure. None of their pending corrections counted, because on one machine all holders freeze within milliseconds.
