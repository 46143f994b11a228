# Sustained load

**Superseded in part:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharded-engine.md](sharded-engine.md).

## Problem

At 3 sessions a second on 1,000 nodes and 256 cores, p99 grew to 107 s within 10 minutes. The requirement is 20 s, and the goal is 5 sessions a second.
The machines allow about 70 ms per node and session at that rate, and a short run had cost 63. A backlog makes slots larger and so cheaper per session, so something had to grow with it.

## Reproduction

Sixteen nodes on 4 cores did not collapse at that rate: p99 was 6 s over 240 sessions. At 5 and 8 a second they showed retries and rising costs. A run of 9 minutes had a profile for each minute,
and a run on 8 machines with 250 nodes had a profile and a log of each slot's views. The run of 1,000 nodes had none, so the share of each cause in its 107 s is unknown.

## Causes

Times are per node and session.

| Cause | Evidence | Change |
|---|---|---|
| A topic's previous session ends between the submission and the close, so the prepared layout and witness are obsolete. First the proposer and then every member rebuilt them at the start of the slot | 4.8 ms on the critical path | A new history queues the preparation of the topic's next session, at the lowest priority. Under 0.5 ms stay on the path, unless the node has no idle time. Later sessions of the topic are not prepared |
| A composition that arrives late ends its view. The second proposal then forces a retry, whose slot is larger and has ring masks | At 5 a second, one such retry put 30 s between two openings on 250 nodes | A slot's broadcasts precede the jobs of older slots, and leave before the instance starts. A proposer stops adding sessions after 0.9 s |
| The archiver waited 5 minutes for a gap, and then every node moved 860 sessions at once | About 6 ms per archived session, or a calculated 20 s of all cores | A busy node reduces any backlog over 160 sessions to 120 |
| Every update checked each waiting session, and every 2 s each got a full status for the log | 1 ms, growing with the backlog | The check stops at the first eligible session, and only slow sessions get a status |
| The cache of lane-name hashes thrashed as topics replaced their lanes | From 1.5 to 3 ms within five minutes | A kernel; see [speed-session](speed-session.md) |
| A full garbage collection followed every slot | 25 ms each, or 2 ms per session | At most one in 8 s while instances run |

Only the first and the fifth change were measured alone, by their lines in the profile. Retries are too rare for short runs.

Wrong guesses:

- **Overlapping sessions get long vectors.** They do not. They use the history before the last, and a topic with rising lanes kept 3,580 to 3,600 elements over 28 periods with 1,000 members.
- **The exposure ledger grows.** It stayed near 0.5 ms.
- **Voters reject a history as outdated.** Every logged retry came from two compositions instead.

## Results

Alternated on a quiet 32-core host, with 125 nodes and 120 sessions at 4 a second. The new version has the changes here and in speed-session.md, except for the archiver, the proposer's limit and the statistics kernels.

| | Before | After |
|---|---|---|
| p99, s | 11.0, 10.6, 12.5 | 9.6, 8.8, 11.3 |
| CPU per node and session, ms | 74.2, 71.6, 68.8 | 67.0, 68.8, 65.5 |
| Peak MB | 156, 152, 155 | 139, 144, 136 |

Below saturation, CPU per session shows little of a gain. The next slot starts as soon as it can, so cheaper sessions mean more slots, each with its fixed cost.

On separate machines, with the shorter vectors and the other changes of the same period, one run each:

| Nodes | Commit | Load | p99, s | CPU, ms | Peak MB | Live members counted |
|---|---|---|---|---|---|---|
| 250 | With only the first, fourth and fifth change | 3 a second for 100 s | 12.8 | 61 | 125 | 99.86% |
| 250 | The same | 5 a second for 50 s | 36.4 | 57 | 258 | 99.33% |
| 1,000 | 98e0f0c | 3 a second for 10 minutes | 42.8 | 61 | 260 | 98.60% |

**The requirement is still missed.** In the last run the backlog stopped growing: p99 per 100 sessions was 21 to 22 s at first, and 35 to 45 s from the fifth hundred until the load ended.
Every result passed its check. The slowest live node took 284 s for one, and 1.9% of the submissions came after their close.
The median machine was about 80% busy and the busiest about 90%. The run of 250 nodes misled: it was too short to include steady archiving, and 8 machines are less likely than 32 to include a slow one.

## Recovery from a backlog

On 250 nodes at 2 sessions a second, half of the nodes were stopped for 30 s, from 10 s after the first close (98e0f0c, one run). No session was wrong or refused.

| Close, s after the first | 0 | 10 | 30 | 50 | 70 | 90 | 105 |
|---|---|---|---|---|---|---|---|
| Median latency, s | 3 | 60 | 40 | 28 | 24 | 9 | 9 |

The first large slot was still disputed, and its retry took 16 s. The log does not show whether its proposer was slow or had been stopped. Recovery at 3 a second is not shown:
the only such run shared its 4 cores with other jobs, and had only come down from 59 to 15 s when its load ended.

## Next steps

The figures are per node and session.

| Cost | Size | Untried option |
|---|---|---|
| Archiving under load | About 6 ms | Compress less while busy |
| Each announcement sends every neighbor the IDs of all unfinished sessions. Stale lists probably also cause the extra closes and notices | 32 KB in 7 inventories; 12 closes and 18 notices instead of 7 and 9 | Send only the counts after an announcement, and the lists periodically |
| The receipt of a submission builds a layout that the next history replaces | 1.8 ms | Preview the limits from the bands alone |
| A retry after a dispute has ring masks, though nobody was absent | Up to 25 s per retry | Add them only after absences |
| Memory under a backlog | 260 MB, not profiled | Deferred histories have the lowest priority and hold their layouts, so bound their number |

Five sessions a second would leave a node about 41 ms after the machines' own overhead, against an estimated 49 with large slots.

## The benchmark's check

Checking 1,800 results had not ended after 4 minutes, because every node rendered every result. Now every node's outcome is compared, without its certificate.
Each node renders about 40 results, and at least one node per host renders each. Every result's figures are still checked against the contributions, in 2.4 s instead of 4.4,
since the table of levels is built once per session instead of twice per member. Submissions also follow their announcement by 2 s, which avoids repeated requests.
