# Standby proposers

## Problem

With 20% of 1,000 nodes paused, a burst's manifest came at 0.98 s instead of 0.64 s. Both first proposers of some shard are absent in 22% of such slots.
Each holder began to probe them a round after its report, so the next proposers got the reports 0.25 s late, and the other shards' late deliveries followed. A lone session waited for its timeout.

## Options

| Option | Verdict |
|---|---|
| Three first proposers | 5% of the slots still wait, and every slot has half as many offers more (computed) |
| Every holder probes the first two at the freeze | 128 frames for each proposer, just before its reports (computed) |
| **The next two proposers probe them at the freeze, and request the reports if neither has answered when their own freeze is witnessed** | Chosen. It costs 8 frames per shard, and replaces the holders' probes |

A false alarm, or a cheating standby, adds one proposer. In a saturated series of 24 closes among 12 members, there were at most 3 requests.
If the standbys are absent too, the holders wait for their timeout, which for a burst is 6 round trips.

## Measurements

[The cost model](speed-vote-sums.md#method) with 40 sessions. A fifth of the members and one shard's first proposers pause 0.5 s before the close.

| Three seeds | Manifest on the median member, s |
|---|---|
| 1ae10b34 | 0.75, 0.78, 0.71 |
| Now, but without any probes of the proposers | 0.99, 1.10, 1.01 |
| Now | 0.45, 0.45, 0.50 |

A coordinator that has paused within the last 3 s still costs 0.2 s: its neighbors need two rounds to suspect it, and wait one round trip more.
