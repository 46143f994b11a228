# The sharded engine on many machines

One 32-core machine holds about 150 nodes at the target's 4 nodes per core. Each question below is one that such a run left open. The machines have 8 virtual cores and 32 nodes each.

## Question 1: what bounds a burst once most members hold no share?

At 150 nodes nearly everybody is a holder, with 75 sharings per session, and all have links to each other. At 1,000, a holder has 333 sharings, and an owner dials 128 members that it has no link to.
640 nodes on 20 machines are the smallest alliance with that structure: 4 shards of 160 members, and 320 sharings per holder. One run with a sampling profiler on every tenth node shows whether the engine finishes there, and where its time goes.

`--nodes 640 --runs 40,40,1` at 54c4eed9, one run. Every input was counted, and every check passed.

| | 40 new topics | 40 with history | One session |
|---|---|---|---|
| p99, s | 6.9 | 6.0 | 1.0 |
| Median time of the manifest; of the totals, s | 2.5; 5.4 | 1.3; 3.3 | 0.5; 0.7 |
| CPU per node and session, ms | 275 | 245 | 1,839 |
| MB sent, likewise | 2.2 | 1.1 | 3.9 |
| Acknowledgement when all submit at once: median; maximum, s | 9.6; 83 | 7.1; 164 | 5.4; 8.9 |
| Answers with status 503 | 3,458 | 1,708 | 6 |

*Wrong guess:* the roofline expected the processors to bound the close, at 1.8 s. They were half idle. A holder's own serial work took 1.0 to 1.6 s, against 0.3 s for other members, and the rest was waiting.

- The first attempt never reached the close. A holder's store grew to 400 to 700 MB, and 16 holders filled a disk of 8 GB.
- Idle links had been closed, so TLS handshakes took 38 ms per node during the close, and 300 ms of a lone session's entry.
- A lone session's entries timed out 1.5 times each, and sent their evidence to further verifiers: 2.4 of the 3.9 MB.
- Histories, archiving and deletions took 0.8 s per node after the result.

## Question 2: which waits remain once a holder's serial work is cut?

The first run led to changes in the snapshot, the opening, the links and the entry's timeouts. Their effect on the waits between 256 holders with 320 sharings each shows on no smaller alliance, so the same run is repeated.

At 8d54c13d, one run. The machines were new ones, and their processors may differ.

| | 40 new topics | 40 with history | One session |
|---|---|---|---|
| p99, s | 1.8 | 1.5 | 0.51 |
| Median time of the manifest; of the totals, s | 0.6; 1.2 | 0.7; 1.1 | 0.3; 0.4 |
| CPU per node and session, ms | 129 | 88 | 924 |
| MB sent, likewise | 1.4 | 0.67 | 2.1 |
| Acknowledgement when all submit at once: median; maximum, s | 5.2; 24 | 3.4; 9.6 | 2.4; 3.9 |

## Question 3: do the timeouts hold when shards do not overlap?

At 150 nodes a stopped quarter or a slow coordinator meets overlapping shards and floods of two hops. The same 640 nodes run each failure once, and spread closes and 80 ms round trips too.

| Burst at 8d54c13d | p99, s | Maximum | Goal |
|---|---|---|---|
| A slow coordinator | 1.75 | 5.2 | 3 |
| The coordinator stops | 2.4 | 6.0 | 3 |
| A quarter stops 0.6 s after the close | 4.2 | 4.2 | 4 |
| 40 closes over 10 s | **5.0** | 7.3 | 2 |
| 80 ms round trips, without handshakes; one session | 3.5; 1.7 | 11.8; 1.7 | 4; 2 |

Every acknowledged input was counted. Running nodes answered up to 358 requests of a run with 503.

## Question 4: do holders with 3,300 sharings per session keep the close short?

One machine ran 40 full and 3,000 light members, whose shards overlap and whose floods have two hops. The goal names 1,000 full and 9,000 light members, and those need all 32 machines.

`--nodes 1000 --light-members 9000` at 3083919e, one run each, with new topics. Every acknowledged input was counted, and every check passed.

| | One session | 8 sessions |
|---|---|---|
| p99, s | 1.3 | 3.7 |
| Median time of the manifest; of the totals, s | 0.7; 1.1 | 1.3; 2.7 |
| Time for all members to submit, s | 100 | 876 |
| A light member's acknowledgement meanwhile: median; p99, s | 3.9; 21 | 4.0; 20 |
| The median holder: CPU-seconds; MB sent; MB written | 31; 123; 85 | 229; 957; 724 |
| Answers with status 503 from running members | 246 | 3,259 |

The machines were saturated by the entries. A light entry took about 3,500 tunneled frames, where a full member's needs 400. The 8 sessions were the warm-up of a run of 10, which was stopped to save 15 minutes of all machines.

## Question 5: do the figures of 640 nodes hold at 1,000, and with roster changes among 10,000?

The goals name 1,000 nodes, which have 6 shards instead of 4. Spread closes, a stopped quarter and a slow coordinator have changed since question 3, whose slow coordinator was among the paused nodes and so measured nothing.
No smaller run has had 1,000 voters decide amendments under load. One session with 100 joins and 100 departures asks that at a tenth of the cost.

At 27bc1019, 1,000 nodes took 1.3 to 1.7 s for one session, 9.7 s for spread closes, 4.8 s with a slow coordinator and 12.0 s with a quarter stopped. **The figures are two to four times those of 640.** As a control, the commit of question 2 ran on the same machines.

| p99, s | 40 new topics | 40 with history |
|---|---|---|
| 8d54c13d, 640 nodes on 20 other machines | 1.8, 1.9 | 1.5 |
| 8d54c13d, 1,000 nodes | 3.9 | 3.6, 6.8 |
| 27bc1019, 1,000 nodes | 4.2 | 2.9, 3.8, 6.3 |

So the later commits are not the cause. While they were busy in the control, 10 of the 32 machines lost over 15% of their time to their hosts, and 3 over 40%. The 20 were not measured for that.
**Size and machines are not separated:** that needs 640 nodes and release 0.4.0 on the same machines. In both series the last burst was the slowest, which may be state that accumulates.

- Most bursts flooded their snapshot certificates, which is the path of a late coordinator. Members also judged 2.5 to 7 replica groups as failed per burst, against under 1 on 640 nodes.
- With a quarter stopped, the manifest took 6.5 s.
- Closes over 10 s took 63 ms per session after the close, and saturated the machines.

With 100 joins and 100 departures among 10,000, at 898c5486, 10 sessions took 8.6 s. The slowest 5% of the closes arrived after 4.5 s, and an amendment took 5.2 s in the median.
Running members got over 5,000 answers with status 503, and 4 of them reported a light member's own state as locked.

One session's mean differed from the benchmark's by 0.003%. That was [a fault of the checker](bugs/checker-caps-revisions.md).

## Question 6: is it the size, the machines or accumulated state that slows 1,000 nodes?

One machine cannot hold 6 separate shards, and has no uneven hosts. So 1,000 nodes run four bursts with the profiler, while each machine samples its own busy and stolen time four times a second.
640 nodes then run on 20 of the same machines.

At 004ae503, one series each. Every acknowledged input was counted, and every check passed.

| | Stolen share of the machines' busy time | p99 of 40 new topics, s | Of three bursts with history |
|---|---|---|---|
| 1,000 nodes | 16% on one, 1 to 7% on the others | 3.0 | 2.1, 3.3, 2.6 |
| 640 nodes | 35 and 36% on two, 1 to 4% on the others | 2.5 | 5.6, 3.6, 2.8 |

**It is the machines.** The smaller alliance was no faster, and neither series slowed with each burst, so the guess of accumulating state was wrong. One machine is 3% of the nodes, so the slowest one sets the p99.
A node spends 290 to 350 ms between the close and its totals, which is 1.3 s at 4 nodes per core. The 1,000 took 0.78 s for one session, 4.6 s for spread closes and 4.0 s with a quarter stopped.

## Question 7: do the promises hold on 1,000 nodes through partitions and power losses?

One machine can neither drop unsynced writes nor hold shards that do not overlap. `benchmarks.fault_load` runs four waves on the 32 machines.
One machine loses power during the submissions, 5 are cut off, half are cut off across a close, and last all lose power during the submissions.

They held at ed2364a1, and the run found one miscounted exposure. [The check](promise-check.md#release-050) has the figures.

## Question 8: is the run of 10,000 right under an exact checker, and what do 4,000 full members cost?

The checker now [solves for the counted revisions](bugs/checker-caps-revisions.md), and amendments cost less. One machine holds neither alliance.
4,000 nodes saturate the 32 machines, so only their CPU time and bytes count, against 1,000 nodes with the same load per core.

[The manual](../docs/performance.md#larger-alliances) has the figures of 0c294bbf. The 10,000 took 5.35 s instead of 8.6, and passed every check. Their manifest came at 3.3 s: the certificates were ready after about 1 s, and a coordinator was skipped only at 2.7 s. That was not traced.

*Failed:* the first run of 4,000 had 32 concurrent submissions per machine, and never reached its close. One machine lost 44% of its time to its host, and had 800 MB in its TCP buffers.
Some of its members got 503 for 7 minutes, while the other machines had finished in under 2. So retries can keep a saturated shared uplink saturated. The second run replaced that machine and had 10 concurrent submissions.
In its second session, 556 requests of the rush got 413 for exceeding their member's limit of corrections.

## Question 9: what are the release's figures, against 0.4.0 on the same machines?

The goals name 1,000 nodes on 32 machines, and no run there has alternated with 0.4.0. Three pairs run with new seeds. One more series has the failures, and delays and bandwidth limits that the network applies, so that they include handshakes.

[Another entry](speed-earlier-figures.md#release-050-against-040) has the figures of b8658218, on the machines of question 8. The alternation on one machine has the same commit.
The release differs by one reverted [timeout for a silent coordinator](speed-close.md), which saved up to 0.4 s in the simulator when a coordinator stopped or was slow.

- Two further bursts in the series of failures took 2.5 and 2.2 s, and its 40 new topics 3.2 s. With 80 ms round trips, 40 new topics took 4.3 s.
- Around the burst of 3.4 s, the machines' stolen share reached 35%. Over the whole series it was at most 23%.
- Against question 6, on other machines: spread closes went from 4.6 to 3.7 s, and a quarter stopped at 0.6 s from 4.0 to 3.6 s. The plain burst shows no gain (2.1 to 3.3 s before).
- 0.4.0 ran with its own benchmark, which has no rush, and does not report the time from the first submission to the result. Its whole burst, with the checks, took 38 to 42 s, against 61 to 71 s.
- The bandwidth limit was 625 Mbit/s per machine, so a busy holder could exceed 20 Mbit/s. Separate uplinks have run only in the simulator.
