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

## Question 3: what is the ratio to release 0.5.0?

The machines of questions 1 and 2 differed by about a third, so only alternating runs on one set can tell. The pauses between admission slots and the wait after a joint close act only from 256 members on, or were wrong at 1,000, and have run only in the simulator.
Both versions run three times with new seeds and no profiler, and once with 120 sessions. The series runs again, because its first run ended without a report.
