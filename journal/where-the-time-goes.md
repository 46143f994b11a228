# Where the time goes

## Question 1: what do 1,000 nodes spend their time on, before any speed work?

One machine holds 128 nodes at 4 per core. There, every member is a holder, floods have two hops, and no host is slower than another. So the phases, the tail and the profile of 6 separate shards need 1,000 nodes on 32 machines with 8 cores.
The blinding of shares and the store's second copy have not run at that size either. One series with a profiler on an eighth of the nodes: new topics, a burst, one session, and a burst with 20% paused.

`python -m benchmarks.time_split DIRECTORY --profile --runs 40,40,1,40:paused-share=0.2 --seed 11` at 1ae10b34, one series. 5% of the nodes were paused and 2% cheated. Every acknowledged input counted.
The benchmark's clients and the machines' tunnels share the cores with the nodes.

| Burst with history | Took, s | Limit, s | How the limit is counted |
|---|---|---|---|
| First submission to the last acknowledgement | 29.9 | 5.8 | [37 ms in libraries](speed-entry.md#the-profile-of-1000-nodes) per node and session, times 40,000, on 256 cores |
| Close to result, p99 | 1.61 | 0.2 | [20 ms of cryptography and copies](speed-sharded.md#roofline-for-1000-members) at 4 nodes per core, 39 hops of 2 ms, and 5 commits. The measured 205 ms of CPU per node alone take 0.8 s |

| A node has | Half of the nodes, s | 90% | Last |
|---|---|---|---|
| All 40 acknowledgements, from the first submission | 15.5 | 22.8 | 29.9 |
| All closes, from the close | 0.19 | 0.22 | 1.97 |
| The manifest | 0.64 | 0.67 | 2.14 |
| The totals | 1.24 | 1.31 | 2.67 |
| Stored all results | 1.42 | 1.51 | 5.63 |

A single request took 6.6 s in the median and 15.2 s at the 99th percentile, and in the rush 0.3 and 0.7 s.

| A node's main thread, until 90% had finished | Computing or sending | Waiting for a core | On disk | Waiting for messages | Machines idle; stolen |
|---|---|---|---|---|---|
| Submissions: holders | 24% | 29% | 0 | 47% | 16%; 6% |
| Submissions: others | 11% | 12% | 0 | 77% | |
| Close to manifest | 13% | 27% | 0 | 60% | 26%; 8% |
| Manifest to result | 13% | 25% | 0 | 62% | |

Sending is not separate from computing here. In the profile, TLS and socket writes are 3% of the time before the close. The machines spent 18 to 19% of their time in the kernel during the close, and 21% before it.

**Why the last were last.** Before the close they had more work: holders are 38% of the nodes and 53% of the last tenth, and the four machines with most of that tenth were under 6% idle.
After the close they had slower machines: four had 56% of the last tenth, and three of those lost 17 to 35% to their hosts. The very last nodes got their closes 2 s late.

| The other runs | p99 to the result, s | Manifest; totals, median | First submission to result, s | CPU, ms; MB per node and session |
|---|---|---|---|---|
| Burst with history | 1.61 | 0.64; 1.24 | 31.5 | 138; 1.06 |
| New topics | 1.98 | 0.75; 1.46 | 34.3 | 135; 1.38 |
| One session | 0.59 | 0.38; 0.47 | 4.5 | 937; 2.39 |
| 20% paused | 4.13 | 0.98; 3.34 | 37.1 | 163; 1.05 |

So the submissions need less work, and the close both less work and fewer waits. With 20% paused, the machines were 45% idle: that case waits for timeouts.

The run found three regressions since 0.5.0, none of which had shown on 64 nodes:

- Comparing a file with the approved terms of all earlier topics took 1.2 of a node's 4.7 s.
- A session took 1.06 MB per node instead of 0.68.
- New topics withheld 12 to 19% of their common lanes, which fails the benchmark's check.

## Question 2: what remains after the first changes, and does a series still collapse?

The changes to the vote collection, the summation and the pacing of entries were tuned in the simulator, and on at most 40 node processes. Relays add votes only in a large alliance, and the series collapsed only on 1,000 nodes.
The same machines' sizes, runs and seed are used again, with `60:rate=0.33` added.

At cb1df0fc, one series. These machines were about a third slower than the first, so release 0.5.0 followed on them. The series passed the time limit of its command during the checks, and left no report.

| 0.5.0; cb1df0fc | p99 to the result, s | Median manifest, s | Main thread before the close, s per node |
|---|---|---|---|
| Burst with history | 2.22; **2.62** | 0.99; 0.74, and 1.5 in a second slot | 3.3; 3.3 |
| New topics | 3.15; 2.65 | 0.91; 0.77 | 4.8; 4.4 |
| One session | 1.00; 0.90 | 0.63; 0.37 | 0.84; 0.73 |

*Wrong guess:* the simulator had predicted gains for the burst. Instead its joint closes were further apart than a holder waited, so it took two slots.
The holders had saved 0.35 s per node. But the stream of 40 announcements took twice as many slots, probably because each was faster, and those cost every node about as much. [Admission slots now pause](speed-admission-slots.md).

## Question 3: what is the ratio to release 0.5.0?

The machines of questions 1 and 2 differed by about a third, so only alternating runs on one set can tell. The pauses between admission slots and the wait after a joint close act only from 256 members on, or were wrong at 1,000, and have run only in the simulator.
Both versions run three times with new seeds and no profiler, and once with 120 sessions. The series runs again, because its first run ended without a report.

[The last section](#the-figures-of-4c75473d) has the figures of 4c75473d, with seeds 21 to 23. Every check passed, and every acknowledged input counted. Every burst of 40 of the new version took one slot.
Four later changes did not run there: pacing only after two slow entries, the bounds for long outages, the statuses during a recovery, and [a short delay of responses](bugs/status-precedes-settling.md).

| Burst with history, median of three | 0.5.0, s | Now | Limit, as in question 1 |
|---|---|---|---|
| First submission to the last acknowledgement | 21.6 | 20.6 | 5.8 |
| Close to result, p99 | 2.71 | 1.87 | 0.2 |

| A node has; the median of three runs | Half of the nodes, s | 90% | Last | 0.5.0: half; 90%; last |
|---|---|---|---|---|
| All 40 acknowledgements, from the first submission | 11.1 | 15.4 | 20.6 | 11.0; 16.1; 21.6 |
| All closes, from the close | 0.14 | 0.18 | 0.67 | 0.24; 0.31; 5.95 |
| The manifest | 0.56 | 0.63 | 1.34 | 0.86; 0.93; 6.33 |
| The totals | 1.07 | 1.27 | 2.05 | 1.95; 2.31; 4.80 |
| Stored all results | 1.32 | 1.45 | 4.33 | 2.20; 2.39; 8.03 |

A single request took about 4 s in the median, and 11.2 s at the 99th percentile.

| A node's main thread, until 90% had finished (seed 21) | Computing or sending | Waiting for a core | On disk | Waiting for messages | Machines idle; stolen |
|---|---|---|---|---|---|
| Submissions: holders | 22% | 29% | 0 | 48% | 21%; 10% |
| Submissions: others | 8% | 11% | 0 | 80% | |
| Close to manifest | 14% | 31% | 0 | 56% | 27%; 11% |
| Manifest to result | 12% | 24% | 0 | 65% | |

**Why the last were last.** Four machines had 66% of the last tenth after the close, and three of them lost 40 to 45% of their time to their hosts. With seed 22, four had 90%, and three of them lost 37 to 58%.
Before the close, the four worst machines were 3 to 14% idle, through more holders or through steal.

### The series

`60:rate=0.33` refused no session. Its results took 10.8 s in the median and 22.9 s at the 99th percentile, and the last four sessions under 2 s.
A session cost 477 ms per node, so the series needs 62% of the cores before the clients, the tunnels and the steal. The holders waited for a core for half of the time. A member made 0.6 attempts per session, so the pacing formed batches of under two.

## What stands in the way

- **The submissions are bound by the processors, and their profile is flat.** The machines are about 20% idle, and a node needs 88 ms per session against 37 in libraries. Apart from the kernels and the event loop, no function had over 3% of the time by itself in the profile of question 2. [The holders](speed-holder.md), [the request](speed-request.md) and [the hops](speed-hops.md) list what was tried.
  The benchmark admits 320 members at a time, which sets the median acknowledgement.
- **A lone entry is bound by its 128 holders' signature checks, frames and commits,** and gained a tenth. That sets the rate of a series. Halving it needs fewer holders per entry or an aggregate certificate, which changes the safety argument.
- **After the close, a node waits for a core twice as long as it runs.** It needs about 185 ms, which alone is 0.7 s at 4 nodes per core. [Both rounds of votes remain](speed-vote-sums.md), and so does the number of hops.
- **The slowest machines set the p99.** The median is 1.3 s and the p99 1.9 s, and nothing can take over a slow node's own verification and storing.

## Question 4: what do the later fixes cost at 1,000 nodes?

The wide witness groups, the pacing's new condition and the repeated entries ran only on small alliances. A wide group has its full size only from about 200 members on, and every node checks its disk with it at the start.
Earlier fixes had regressions that showed only at 1,000 nodes. So the burst runs once before and once after them, on the same 32 machines.

`benchmarks.burst --runs 40,40,1,40:paused-share=0.2 --seed 31`, first at 6b415d3b and then at a610952c. **One run each, so differences of a tenth may be noise.** These machines were faster than those above.
Both started in 9.4 s, refused no session, passed every check and counted every acknowledged input.

| Before; after | New topics | Burst | One session | 20% paused |
|---|---|---|---|---|
| p99 from close to result, s | 1.68; 1.80 | 1.27; 1.32 | 0.57; 0.60 | 2.08; 1.41 |
| p99 of the acknowledgements, s | 10.2; 11.6 | 7.4; 8.9 | 3.9; 3.2 | 11.6; 13.8 |
| The same in the rush, s | 0.94; 1.87 | 0.60; 0.63 | 0.25; 0.17 | 3.4; 3.3 |
| First submission to result, s | 24.5; 24.9 | 16.1; 16.5 | 7.5; 5.7 | 20.4; 28.5 |
| CPU per node and session, ms | 99; 106 | 74; 80 | 897; 860 | 82; 90 |
| MB sent per node and session | 1.21; 1.21 | 0.57; 0.57 | 2.13; 2.10 | 0.68; 0.71 |
| Answers 503 from running nodes | 0; 0 | 0; 0 | 0; 0 | 0; 40 |

All three bursts took 8 to 9% more CPU, and their slowest acknowledgements 14 to 21% longer. That was not traced. The repairs after 6b415d3b did not run on 1,000 nodes.

## Question 5: what does release 0.6.0 take at 1,000 nodes, against 0.5.0?

The last alternation preceded two rounds of fixes, of which some cost 8% more CPU in one run. The main job's figure is defined on 1,000 nodes, where shards, vote sums and wide groups differ from those of one machine.
The two releases alternate three times with `benchmarks.burst --runs 40,40`, on the 32 machines of [the release check](release-0.6.0-full-size.md).

[The manual](../docs/performance.md#the-month-end-burst) has the figures of 41c71599, with seeds 41 to 43, for 80 core-hours. Every burst passed its check, refused no session and counted every acknowledged input.
*Wrong guess:* that six runs fit the budget. A run took 166 to 215 s, and the limit ended the sixth before its second burst. That round was the slowest for both releases, and in its first burst 0.6.0 was slower than 0.5.0, at 5.0 against 4.0 s.

The ratio of the p99 is 0.79 in two rounds, against 0.69 in three before the fixes, and that of the CPU 0.89 against about 0.9. Those are other machines, and 0.5.0 alone varied from 2.4 to 4.4 s, so these runs cannot separate the fixes' cost from noise.

### The figures of 4c75473d

| Seconds | 0.5.0 | 4c75473d | Ratio | Goal |
|---|---|---|---|---|
| p99 from close to result: realistic burst of 40 | 4.3, 2.6, 2.7 | 1.7, 1.9, 1.9 | 0.69 | 0.5 |
| 40 new topics, just after the start | 3.6, 2.3, 3.9 | 2.7, 2.7, 2.2 | 0.75 | |
| One session | 1.11, 1.05, 1.16 | 0.78, 0.79, 0.87 | 0.71 | 0.5 |
| A burst with 20% paused | 3.4, 4.8, 5.8 | 2.6, 2.6, 2.8 | 0.53 | 0.48 |
| 120 sessions at once, one run | 7.3 | 5.2 | 0.71 | 0.49 |
| From the first of 40 files per member to the result | 27, 24, 28 | 22, 24, 22 | 0.83 | 0.4 |
| The same with new topics | 44, 35, 43 | 37, 30, 40 | 0.86 | 0.36 |
| The same for 120 files, one run | 77 | 69 | 0.9 | 0.33 |
| p99 of the acknowledgements of those 40 files | 15.5, 12.8, 13.8 | 10.5, 11.4, 11.2 | 0.81 | 0.35 |
| p99 of an acknowledgement in the rush | 2.0, 1.0, 1.5 | 0.7, 0.9, 1.1 | 0.58 | |
| The same with new topics | 1.1, 1.2, 1.5 | 2.2, 2.3, 1.0 | **1.9** | |

| Per node | 0.5.0 | 4c75473d |
|---|---|---|
| Acknowledged inputs counted | All | All |
| CPU, one session; each of 40, ms | 1,059 to 1,098; 98 to 107 | 918 to 978; 86 to 97 |
| MB sent, likewise | 2.1 to 2.4; 0.67 to 0.69 | 2.1 to 2.3; 0.57 to 0.60 |
| Peak MB in a burst | 139 to 142 | 130 |
| Busiest node in a burst: CPU-seconds; MB sent; MB written without parity; links | 9.7; 90; 96; 631 | 9.7; 87; 85; 617 |

- The slowest single result of a burst took up to 4.8 s, and 10.4 s with 20% paused.
- Running nodes answer none of a realistic burst's 40,000 requests with 503. With new topics or 20% paused, they answer up to 0.5%.
