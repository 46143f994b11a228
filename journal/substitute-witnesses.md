# Votes with a third of the members absent

A vote left only after 5 of 8 neighbors had stored the voter's counter. With 30% absent that holds for 81% of the live members, so 56% vote and the quorum is 62.6%.
A regional outage therefore stopped everything although 70% of the members were up.

| Option | Voters at 30% absent (computed) | Why not |
|---|---|---|
| Three witnesses of 8 | 69% | Two cheaters could hide a rollback |
| No witness for an isolated member, counting its rollback as one of the `B` faults | 70% | It weakens the model |
| Reserve a range of slots ahead | 70% | After a restart a member cannot tell whether it voted in the range. If all restart, nobody may vote |
| Learn from a certificate whether one has voted | 70% | A cheating leader can hold a commit vote back and use it later |
| 17 of 32 witnesses in four neighborhoods | 69% | Four times the frames for every vote, and a restart must read 24 |
| 5 of the neighbors, or 5 of one of two substitute groups of 7 | 68% | Chosen |

A substitute group is the rest of one neighbor's neighborhood, so at most two of it cheat, and the links already stand. Each group has its own counter and runs the same
detector. A vote needs *any* group, and a restarted member votes only once *every* group has passed its disk. So the safety argument is the old one, once per group. In a
normal session the substitutes get no frame. They are asked at once if fewer than 5 neighbors answer probes, and otherwise after 1 s.

The cost is at a restart during an outage. With 15% absent, 77% of the restarted members can vote instead of 89%; with 20%, 58% instead of 80% (computed). So if everybody restarts while a fifth
stay away, the session now waits, where it was at the limit before. The others still deal and are counted. Groups that overlap add that cost without the gain, so only disjoint ones are used, and
an alliance of 12 has none.

Absent share with which 95% of the sessions have a quorum of voters, from `estimate_tolerated_absence`:

| Members, at degree 8 | 12 | 40 | 200 | 1,000 |
|---|---|---|---|---|
| Neighbors only | 25% | 22% | 25% | 26% |
| With substitutes | 25% | 27% | 32% | 33% |

The first version checked its timeout in the probe rounds. A member that is cut off from all its neighbors had no rounds for 15 s, so it uses a plain timer.

A model's review found a double vote without any cheater. A copy of the node had *read* every group, but its first record had reached only the neighbors. It voted through them while the
suspended original voted through a substitute group. A process now votes only once every group has *stored* its first record. The same review showed that two sets of 5 among 8 neighbors
may share only the two cheaters, so that first record now needs 6.

## Small alliances and holders

A sweep of the sharded engine stalled without 4 of 16 members: two others kept only 4 neighbors, and no group is disjoint in so small an alliance. Such a member now has one *wide* group of everybody within two hops.
It can hold all `B` cheaters, so its two thresholds add up to its size plus `B + 1`: 10 and 10 of 15. That is about the chain's quorum, so the extra check costs a restart almost nothing.
A group that cheaters alone could block is not used, which excludes some outbound-only members. The safety argument is the old one with these thresholds, and is not model-checked.

Percent of the sessions that have the quorum of votes and 36 reports in every shard, with a random quarter absent. Computed from 3,000 draws on each of 3 rosters:

| Members | 9, 12 | 16 | 20 | 24 | 32 | 40 to 200 | 1,000 |
|---|---|---|---|---|---|---|---|
| Disjoint groups only | 100 | 89.9 | 95.7 | 93.8 | 99.9 | 100 | 99.7 |
| With a wide group | 100 | 100 | 100 | 100 | 100 | 100 | 99.8 |
| Shards with a write quorum, before and after | 100 | 62, 100 | 63, 100 | 62, 100 | 87, 98 | 87 to 97 | 83 |

The design expected 95% at 1,000 members with 30% absent, but had not counted holders without witnesses. The same figure by the number of substitute groups:

| Groups | 30% absent | A start of everybody with 10% absent | With 13% | With 15% |
|---|---|---|---|---|
| 2 | 91.6 | 100 | 96 | 60 |
| 3 | 95.1 | 99.8 | 83 | 5 |
| **3 for holders, 2 for the others** (8 rosters) | 95.2 | 99.9 | 84 | 18 |
| 4 | 96.2 | 99.6 | 55 | 0 |

So the goal is just met, for one point of tolerance at a joint start. A joint start with a quarter absent still waits for them; [no option](fencing.md#a-start-of-everybody) repairs that without a loss in the commoner case.

## Before: release 0.2.0

At degree 8, the absent members paused at the close (`python -m benchmarks.absence_tolerance`, as in commit `36aaf29`).

| Members | Absent | Finished | Live members counted, mean | In the worst run | Median seconds from the close | In the worst run |
|---|---|---|---|---|---|---|
| 1,000, simulated in virtual time | 15% | 5 of 5 | 100% | 100% | 2.7 | 2.7 |
| The same | 25% | 5 of 5 | 99.8% | 99.5% | 3.1 | 10.2 |
| The same | 27% | 3 of 5 | 99.7% | 99.6% | 3.9 | 10.4 |
| 120 processes on one busy host | 15% | 3 of 3 | 100% | 100% | 3.5 | 4.1 |
| The same | 25% | 3 of 3 | 99.3% | 97.8% | 4.5 | 6.3 |
