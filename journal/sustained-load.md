# Sustained load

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
| A topic's previous session ends between the submission and the close, so the prepared layout and witness are obsolete. First the proposer and then every member rebuilt them at the start of the slot | 4.8 ms on the critical path | A new history queues the preparation of the topic's next session, at the lowest priority. Under 0.5 ms stay on the path. Later sessions of the topic are not prepared |
| A composition that arrives late ends its view. The second proposal then forces a retry, whose slot is larger and has ring masks | At 5 a second, one such retry put 30 s between two openings on 250 nodes | A slot's broadcasts precede the jobs of older slots, and leave before the instance starts. A proposer stops adding sessions after 0.9 s |
| The archiver waited 5 minutes for a gap, and then every node moved 860 sessions at once | About 6 ms per archived session, or a calculated 20 s of all cores | A busy node reduces any backlog over 160 sessions to 120 |
| Every update checked each waiting session, and every 2 s each got a full status for the log | 1 ms, growing with the backlog | The check stops at the first eligible session, and only slow sessions get a status |
| The cache of lane-name hashes thrashed as topics replaced their lanes | From 1.5 to 3 ms within five minutes | A kernel; see [speed-session](speed-session.md) |
| A full garbage collection followed every slot | 25 ms each, or 2 ms per session | At most one in 8 s while instances run |

The second and third changes were not measured alone. Retries are too rare for short runs.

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

## The benchmark's check

Checking 1,800 results had not ended after 4 minutes, because every node rendered every result. Now every node's outcome is compared, without its certificate.
Each node renders about 40 results, and at least one node per host renders each. Every result's figures are still checked against the contributions, in 2.4 s instead of 4.4,
since the table of levels is built once per session instead of twice per member. Submissions also follow their announcement by 2 s, which avoids repeated requests.
