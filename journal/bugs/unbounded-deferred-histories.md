# Deferred histories had no bound

- **Found by** a model that measured [sustained load](../sustained-load.md).
- **Symptom.** Memory grew with the backlog.
- **Cause.** Each holds a layout until a job of the lowest priority runs.
- **Fix.** Beyond 128, the oldest is written at once.
- **Open.** That run also excluded 1.4% of the live members, probably on its busiest machines. In the simulator, a member on a saturated host misses the coordinator's deadline.
  A longer deadline would move that limit, and without one a cheater that only claims to be slow would stall the batch.
- **Cost and limits.** The run on 1,000 nodes was not repeated.
- **Test.** `test_number_of_deferred_histories_is_bounded` in `tests/protocol/test_concurrent_histories.py`. `test_member_on_a_saturated_host_is_counted` is expected to fail.

## A longer deadline

`python -m benchmarks.burst --nodes 24 --runs 20:rate=1 --lanes 500 --cheater-share 0 --paused-share 0` ran with 6 nodes and 6 busy loops confined to one core by `taskset`.
The versions alternated. The host had 32 cores and a load average of 77 to 135, so the times are rough. Every result passed its check.

| Version | Live members counted | Median latency, s |
|---|---|---|
| 0.3.0 | 84%, 83%, 81% | 11, 18, 14 |
| 0.4.0 | 75%, 75%, 75% | 12, 15, 14 |
| Prototype: a member that is not reported absent has 30 s instead of 4 s | 100%, 100%, 100% | 18, 24, 23 |

Three further alternating pairs, at load averages of 34 to 213, counted 77%, 74% and 71% with 0.3.0, and 73%, 71% and 71% with 0.4.0.
So both releases exclude the confined nodes in most sessions, and 0.4.0 somewhat more often. The cause of that difference is unknown.

The prototype adds a minimum to `slow_seconds` in `ReportDeadline`, and passes the open test. It was not merged:

- One member that answers probes but never deals delays its batch by 30.2 s instead of 4.2 s, at 12 and 48 simulated members. A cheater can do that in every batch. A paused member costs 3 s either way.
- It fails 16 other test cases of `tests/protocol` and `tests/faults`, on the bounds of that wait and of the grace period. The fault sweep was not run on it.
- It only moves the limit. The coordinator cannot tell a slow member from a cheater that sends the same frames at the same times, so any time that it grants one is available to the other.

Not built: a deadline in the roster's policy, or a budget of extra time per member.
