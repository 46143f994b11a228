# Earlier figures

The sharded engine before its tuning, and release 0.3.0 on 32 machines with Python 3.14. [The manual](../docs/performance.md) has the method and the current figures.

## The untuned sharded engine against 0.4.0

`python -m benchmarks.burst --nodes 100 --runs 40,40,1` on an otherwise idle 32-core AMD EPYC machine, with Python 3.11. The columns were measured in separate series, and a cell lists each run.
Release 0.4.0 had no rush, and its pauses began after the submissions. So did the sharded engine's new topics (`40:rush-rate=0:pause-from=rush:lead=1:settle=0`).

| | 0.4.0 | Sharded |
|---|---|---|
| Submitters counted | 95 to 97% | 100% |
| p99, 40 sessions with history, s | 7.1, 7.3, 7.8 | 2.2, 2.4, 2.8 |
| p99, 40 new topics, s | 8.8, 9.7, 8.7 | 2.4, 2.2, 2.1 |
| p99, one session, s | 5.8, 5.7, 5.2 | 0.32 |
| p99, 40 closes over 10 s | | 2.9 |
| p99, 40 new topics while a quarter stops at the close, s; before closes shared a report | | 3.7 |
| p99 of an acknowledgement in the rush, at 5 requests a second, s | Local only | 0.4, 0.2, 2.4 |
| From the first of all 4,000 submissions to the result, without the rush, s | | 25, 29, 25 |
| CPU, one session; each of 40, ms | 345 to 369; 48 to 60 | 894; 142 to 151 |
| MB sent, likewise | 0.85; 0.21 to 0.22 | 2.5; 1.1 |
| Peak MB, 40 sessions | 97 to 103 | 166 to 191 |
| Busiest node in that burst: CPU-seconds; MB sent; MB written | 2.4 to 3.0; 17 to 19 | 7.4 to 7.7; 88 to 124; 71 to 78 |

Most of the work now happens at the submission. Each of 100 nodes holds 1.3 share indexes, against 0.4 at 1,000 nodes, where nothing has been measured yet. The [journal](speed-sharded.md) has the roofline and the bottlenecks.

On 150 nodes, the two versions alternated three times. Each ran its own benchmark, so only the sharded engine had the rush and pauses during the submissions.

| | 0.4.0 | Sharded |
|---|---|---|
| Submitters counted | 95 to 96% | 100% |
| p99, 40 sessions with history, s | 7.9, 7.3, 7.6 | 2.5, 4.5, 2.8 |
| p99, 40 new topics, s | 11.0, 12.3, 9.8 | 4.5, 2.9, 3.1 |
| p99, one session, s | 5.2, 5.1, 6.1 | 0.45, 0.44, 0.66 |
| CPU, one session; each of 40 with history, ms | 314 to 342; 57 to 64 | 998 to 1,019; 150 to 158 |
| MB sent, likewise | 0.85; 0.2 | 2.7; 1.0 |
| Peak MB, 40 sessions | 92 to 106 | 162 to 230 |

## Release 0.3.0 on 1,000 nodes

That release dealt its inputs after the close. Release 0.4.0 has the same engine, and [is slower](../docs/performance.md#cost-of-release-040).

A cell has the median of three runs, with the worst in parentheses. Goals follow a colon.

| Load | p99, s | CPU, ms | MB sent | Peak MB |
|---|---|---|---|---|
| Realistic burst | 5.5 (5.6): 5 | 34 (35): 20 | 0.20 (0.20) | 90 (91): 90 |
| Calm burst | 4.8 (5.4): 4 | 35 (35): 20 | 0.17 (0.18): 0.25 | 86 (88): 90 |
| Realistic burst with unknown cheaters | 5.5 (5.6) | 40 (40) | 0.20 (0.21) | 98 (98) |
| Realistic burst with varying cheaters | 5.7 (5.8) | 41 (42) | 0.21 (0.21) | 97 (98) |
| 40 price sessions | 6.2 (6.3): 7 | 42 (45) | 0.26 (0.26) | 105 (105) |
| Their first period | 19.0 (19.2) | 94 (95) | 0.88 (0.89) | 118 (120) |
| 40 new topics | 7.7 (8.7): 10 | 40 (41) | 0.34 (0.34) | 86 (87) |
| 40 closes over 10 s | 7.9 (9.3): 5 | 60 (61) | 0.27 (0.28) | 88 (89) |
| One session | 2.1 (2.5): 1.5 | 206 (240): 120 | 0.72 (0.79) | 44 (44) |
| One session with 80 ms round trips, except in handshakes | 4.3 (4.4): 3.5 | 281 (285) | 0.72 (0.73) | 44 (45) |

- Those runs counted about 95% of the submitters. Of the live honest members, 26 of the 30 runs counted all, and the worst 99.73%.
- The CPU of a burst includes archiving earlier sessions, at about 6 ms each. That of one session does not.
- In the realistic burst, the busiest nodes send 31 MB, receive 28 MB, use 186 links and take 2.5 CPU-seconds.
- That burst takes about 2.5 s to deal, 1.4 s to await the last entries and agree, 0.9 s to mix and 0.5 s to certify and store. The [journal](speed-realistic-burst.md) has the roofline.
- Three sessions a second [saturate](sustained-load.md) these machines. Over 10 minutes p99 was 43 s, where the goal is 20, memory reached 260 MB, and 98.6% of the live members were counted.
- With 20 Mbit/s uplinks and a quarter of the members accepting no connections, a burst takes 12 s and counts every live member. The next session takes 1.8 s, and the one after it the usual 1.1 s
  (`python -m benchmarks.slow_uplinks`: 128 simulated members, no cheaters).

The realistic burst with an outage:

| What stops | p99, s | Live members counted |
|---|---|---|
| The coordinator | 5.9 (6.2) | 100% |
| One machine | 5.9 (6.4) | 100% |
| 30% of the nodes, 3 s before the close, without other pauses; one run | 7.5 | 99.7% |
| A further quarter of the nodes, 0.8 s after the close | 10.8 (11.5) | 100% (99.6%) |

Sessions without cheaters, on the same 32 machines, with one run each:

| | 1,000 nodes | 4,000 nodes | Ratio; the goal is 1.2 |
|---|---|---|---|
| One session: CPU, ms | 212 | 317 | 1.5 |
| One session: MB sent | 0.70 | 1.05 | 1.5 |
| 10 sessions: CPU, ms | 53 | 68 | 1.3 |
| 10 sessions: MB sent | 0.29 | 0.40 | 1.4 |

![Latency, CPU and bytes against nodes, lanes and concurrent sessions](../docs/performance.png)

`benchmarks/plot_scaling.py` draws the plot from `benchmarks/scaling.jsonl`. Only its runs of 40 sessions have cheaters. Those with 200 and 20,000 lanes predate the current encoding.

## Release 0.5.0 against 0.4.0

**A burst takes 2.2 to 3.4 s instead of 7.6 to 8.6, and misses the goal of 2 s.** It costs twice the CPU time and three times the traffic, most of it before the close.
The releases alternated three times on the same 32 machines, with new seeds and `--runs 40,40,1`. The other rows ran once, and a cell lists each run.

| p99 from close to result, s | Goal | 0.4.0 | 0.5.0 |
|---|---|---|---|
| Realistic burst of 40 | 2 | 8.6, 8.5, 7.6 | 2.2, 2.4, 3.4 |
| 40 new topics, just after the start | 4 | 15.5, 14.0, 14.7 | 2.7, 2.4, 3.0 |
| One session | 0.8 | 2.9, 2.8, 3.4 | 0.86, 0.74, 0.85 |
| 40 closes over 10 s | 2 | | 3.7 |
| The coordinator stops; a proposer stops; the coordinator is slow | 3 | | 2.4; 3.2; 3.5 |
| A quarter stops 0.35 s after the close; 0.6 s | 4 | | 4.6; 3.6 |
| Burst; one session, with 80 ms round trips between machines, handshakes included | 4; 2 | | 3.3; 1.9 |
| Burst at 20 Mbit/s per node, which a machine's nodes pool | 4 | | 3.3 |

| Guard | Goal | 0.4.0 | 0.5.0 |
|---|---|---|---|
| Acknowledged inputs counted | All | 95 to 96% | All |
| p99 of an acknowledgement in a burst's rush, s | 1 | Local only | 1.2, 0.7, 1.5 |
| CPU, one session; each of 40, ms | 190; 60 | 408 to 444; 52 to 57 | 1,024 to 1,106; 98 to 110 |
| MB sent, likewise | 1.1; 0.6 | 0.74; 0.21 | 2.1 to 2.2; 0.67 to 0.69 |
| Peak MB in a burst | 115 | 99 to 102 | 139 to 143 |
| Idle CPU in the 40 s after the runs, ms per minute | 75 | | 145 |
| From the first of 40 files per member to the result, s | | | 23, 22, 24 |
| Busiest node in a burst: CPU-seconds; MB sent; MB written; links | | 4.0; 30; not measured; 193 | 11; 102; 94; 627 |

- The runs had a longer timeout for a silent coordinator than the release, which may take 0.4 s more when one stops or is slow.
- Peak memory reached 154 MB in the last of ten runs on one cluster. The slowest single result of a burst took up to 9.2 s, and 14 s with spread closes. There the rush's acknowledgements had a p99 of 4.8 s.
- When all members submit 40 files at once, running nodes answer up to 0.3% of the requests with 503, and 1% with new topics. A holder stores up to 210 MB until the results.
- The design needs [about 490 ms and 1.3 MB](speed-entry.md) for one session, which is above those two goals.
- The highest [sustained rate](speed-overload.md) that held for 10 minutes is 0.75 sessions a second, on 12 nodes at 4 per core. The goal is 3. Above its capacity, submissions miss their close, and sessions are refused for too few inputs.
- In the simulator, with a 20 Mbit/s uplink for each member, 9 members finish 21 price sessions in 7.5 s, where 0.4.0 took 6 s. The summation of 40 takes 2.1 s among 1,000.

On one quiet 32-core machine, with `--nodes 128` and three alternating runs:

| p99, s | Realistic burst | 40 new topics | One session |
|---|---|---|---|
| 0.4.0 | 7.7, 8.6, 6.9 | 9.2, 9.1, 10.3 | 6.2, 6.1, 5.8 |
| 0.5.0 | 1.5, 1.6, 1.5 | 1.7, 1.9, 1.6 | 0.40, 0.37, 0.39 |
