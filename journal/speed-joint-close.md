# One signature for the closes of a burst

## Problem

On 1,000 nodes the 40 closes of a burst had arrived after 0.19 s, and a lone close after 0.04 s. The flood has only 2 or 3 hops, so the difference was processor time at 4 nodes per core.
A node received each close about 8 times, in 40 socket writes. Of its 94 ms until the manifest, it spent 4.1 ms on the signatures, 1.5 ms on forwarding, and 5.6 ms on the status and the log. Each arrival also ran the chain's update and a commit.

The limit is one flood per organizer: 3 signatures and 24 frames per member.

## Options

| Option | Verdict |
|---|---|
| A frame with a list of signed closes | It saves the frames, but neither signatures nor bytes (computed) |
| Send closes only to the holders, and to the others later | The machines were 65% busy throughout, so later work delays the vote or the summation instead |
| A `JointClose` whose organizer is that of its first known session | **Wrong.** A cheater could put another organizer's session first. Members at which that is still open reject the frame and the others accept it, so some holders freeze and others cannot |
| **A `JointClose` that names its organizer and up to 32 sessions, with one signature** | Chosen |

Each record stores the whole frame, so that it still proves the close to a member that was down. That is why it has at most 32 sessions.
The organizer stores a single close at each request, as before. It holds the flood for 10 ms, and only while it has another open session. A client that closes sessions one after the other waits that much longer for each.

## Measurements

[The cost model](speed-vote-sums.md#method) with 1,000 members, 40 sessions of 3 organizers and 5% paused. Only the joint close differs.

| Three seeds | Single closes | Joint closes |
|---|---|---|
| Manifest on the median member, s | 0.38, 0.43, 0.40 | 0.32, 0.36, 0.32 |
| CPU per member, ms | 70, 78, 71 | 49, 57, 50 |
| Socket writes per member | 85, 86, 84 | 52, 54, 53 |
| Commits per member | 23, 23, 22 | 13, 13, 13 |
| KB per member | 74, 75, 72 | 55, 55, 52 |

`tests/protocol/engine/test_close_costs.py` counts the floods.

## What the model missed

On 1,000 nodes the three organizers answered their close requests after 0.08, 0.25 and 0.33 s, and one burst of three took two slots: its last manifest came at 1.5 s.
A holder reported 0.75 round trips after its latest freeze. The stream of single closes had bridged such gaps, and three joint closes did not.
Each further session of a freeze now adds a sixth of a round trip to that wait, up to 3. It still ends at once when no session is open, so only a burst that leaves others open pays for it. This has not run on 1,000 nodes.
