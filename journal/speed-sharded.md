# The month-end burst on node processes

**Superseded in part** by the entries that [its bottlenecks](#bottlenecks) name.

## Problem

Forty sessions of 2,000 lanes close together, while 5% of the nodes are paused and 2% cheat. The goal is a p99 of 2 s from close to result on 1,000 nodes.
[The engine](sharded-engine.md) had run that load only in the simulator, where jobs take no time. On 100 node processes it was slower than release 0.4.0.

[The manual](../docs/performance.md) has the method and the current figures. All latencies here are p99 in seconds, of `python -m benchmarks.burst --nodes 100` on one otherwise idle 32-core AMD EPYC machine.

## What each change gains

| Change, cumulative | 40 new topics | 40 with history | CPU after the close, ms per node and session | MB sent, with history |
|---|---|---|---|---|
| Release 0.4.0 | 8.8, 9.7, 8.7 | 7.1, 7.3, 7.8 | 25 to 30 | 0.21 to 0.22 |
| None (629ca32c) | 17.7, 10.9, 11.7 | 9.1, 12.6, 12.2 | 67 to 92 | 1.9 to 2.1 |
| Summation under load, and running sums | 4.0, 3.0, 2.5 | 2.3, 2.5, 2.6 | 15 to 27 | 1.1 |
| One report for a burst of closes | 2.4, 2.2, 2.1 | 2.2, 2.4, 2.8 | 15 to 28 | 1.1 |

Rows 1 and 2 alternated, and so did rows 3 and 4. In the latter, the run with history also had the deadline rush and pauses during the submissions. The run with new topics closed 1 s after the last submission, instead of 7 s.

**The summation collapsed.** An acknowledgement waited behind the jobs that read the shares, so after 0.2 s every busy peer counted as failed. Members then decoded for themselves, which took 8 times the bytes and delayed further acknowledgements.
The table has 100 simulated members, 7 of them paused, with measured processor time. The first two rows have 300 lanes, and the last 2,000. A needless decoding is one above about 1,800.

| Change, cumulative | Decodings at 4 members per core | At 8 | At 12 |
|---|---|---|---|
| None. The runs were stopped unfinished | 12,190 | 15,180 | 12,830 |
| Requests and acknowledgements overtake jobs, a timeout starts when its request leaves, and it is 3 times the median peer's delay | 1,820 | 1,956, stopped | 2,915, stopped |
| Each peer is judged once per round instead of once per receiver, and hedges grow with the timeout | 1,820 | 1,825 | 1,800 |

The checks of a round had themselves taken most of a starved member's time. At 12 ms per frame, 32 members still decode 23% more than they need to.

**Running sums.** A holder adds each share to a sum in memory when it stores it. The manifest then costs reads only for the sharings that differ. On 24 nodes, that step fell from 168 to 36 ms per node and burst, although only the second run had corrections.

**One report.** Closes arrive over 0.1 to 0.3 s, and each group had its own reports and offers. A holder now waits 0.75 round trips for the next close while 8 or more sessions are unreported, and 5 at most. Its timeouts grow by one round trip per 10 sessions.
Proposer timeouts fell from between 3 and 11 per node and burst to at most 0.4. The latency fell for new topics, and **did not measurably change with a history**. The measured version waited with any other open session. That made a member on a slow uplink fetch an announcement twice in a test, for a reason that was not traced.

**A coordinator has 24 round trips for its proposal,** instead of 80, so one that proposes nothing costs 2.4 s (computed). One that delays each step to just before its timeout still cost up to 8 s, [until the votes got a backup collector](speed-close.md#slow-coordinators).
The two votes keep 28 round trips each: a false timeout halves the agenda, and votes have not been timed on 1,000 nodes.

*Wrong guess:* one report would give one slot. Bursts still took 1 to 3.

## Roofline for 1,000 members

All figures are computed. There are 6 shards, 384 holders and 256 cores, and a holder has about 333 sharings of each session.

| Resource | Need | Time |
|---|---|---|
| Hops from close to result, with floods of 4 | About 39: close 4, witnesses 2, snapshot 3, its flood 4, consensus 14, summation 7, result 5 | 1.6 s with 80 ms round trips, plus about 5 commits |
| Cryptography and copies after the close | About 20 ms per member: 3 BLS votes, 40 closes and the snapshot certificates | 0.1 s |
| The measured CPU after the close | 0.6 s per node at 100 nodes, about half of it as a holder. So about 0.7 s for each holder, and 0.3 s for the others | 1.8 s |
| The busiest uplink after the close | [3.1 MB](summation.md#measurements) in the lane-mask shard | 1.2 s at 20 Mbit/s |
| Entries of all members | [19 ms](entry.md#cost) per member and session, without sockets or disk | 3 s |
| A holder's shares | 333 × 40 × 2.8 KB = 37 MB received and written | Before the close |

At 100 nodes the close is bound by the processors: 0.6 s × 100 nodes / 32 cores is 1.9 of the 2.2 s. In the median, a node has frozen at 0.16 s, has the manifest at 1.0 s, and the totals at 1.9 s.

## Bottlenecks

These remained after the changes above, by expected gain. The milliseconds are per node and burst, from a flat profile of 24 nodes with 835 ms after the close, which precedes the joint report.

| Bottleneck | Size then | Since |
|---|---|---|
| A holder built 333 references per session twice | About 100 ms at 1,000 members (computed) | [Under 20 ms](speed-close.md#processor-time) |
| Closes spread over 10 s, since each slot costs every member three votes and their floods | 19 slots, and 74 ms per session after the close instead of 15 | [Reports are paced](speed-close.md#saturation) |
| The summation | 0.9 s at 100 nodes | [Digests and polls](speed-summation.md) |
| From the freeze to the manifest | 0.85 s at 100 nodes. Signers took 70 ms for two proposers' equal offers, and voters 26 ms | [Certificates go to the coordinator](speed-close.md) |
| The entry, which also caused the peak memory | 130 ms and 0.9 MB per node and session at 100 nodes; 890 ms and 1.9 MB for a lone session | [Cheaper in a burst; a lone one cannot meet its goal](speed-entry.md) |
| Slow cheaters | 8 s for a coordinator, and 5 s per acknowledgement for an issuer | [About 8 round trips](speed-close.md#slow-coordinators), and [1 to 2 s](speed-entry.md#issuers) |
| Idle CPU | 290 ms per minute in the 10 s after a run, against a goal of 75 | [Met without open sessions](speed-fan-out.md#quiet-rounds) |
| Deferred histories | 170 ms after the results | [They wait for closed sessions, and omit unused figures](speed-summation.md#work-around-the-outcome) |
| Answers with status 503 | Up to 196 per run, and one acknowledgement of 22 s | [Explained](speed-entry.md#the-answers-with-status-503) |

[Larger alliances and 80 ms round trips](speed-many-machines.md) have their own entry.
