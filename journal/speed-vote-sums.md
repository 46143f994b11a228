# Relays add up the votes

## Problem

On 1,000 nodes a lone session's proposal left at 0.14 s, its prepare certificate arrived at 0.26 s, and its manifest at 0.38 s. Each of those rounds has only 5 to 7 hops.
The coordinator was the serial step. It read and dispatched all 950 votes before it verified any, and shared its core with three other nodes. Three invalid votes then cost it 55 ms of bisection on an idle core, against 5 ms without them.

The limit for a collector is one frame per standing link, one pairing and its broadcast: about 15 ms.

## Method

`prototypes/close-costs.py.txt` runs the engines of 1,000 members in the simulator, 32 on each machine of 8 cores, of which a tenth is 1.6 times slower. A step costs 1.6 times its measured time.
A socket write costs each end 110 µs, and a commit 340 µs. Frames are batched and deferred as on a node. Three members send invalid votes, and the sessions have no inputs.

For 1ae10b34 it gave 0.42 s for one session and 0.65 s for 40, where 32 machines had measured 0.38 and 0.64 s. Its times vary by a tenth with the host's load.
Its scheduler is round-robin, so it overstates how long a collector waits for its core.

## Options

| Option | Verdict |
|---|---|
| Verify at 16 votes beyond the quorum, publish without a job, and bisect only until a quorum is valid | Kept. With three invalid votes among 200, the quorum needs 12 pairings instead of 30. **By itself it gained little:** 0.49 to 0.42 s for one session, in one run each |
| Relays bundle the frames of several votes | The reads and the bisection remain (computed) |
| Relays add votes without verifying them | One invalid vote voids a sum, and its honest relay gets the blame |
| Any last relay verifies and adds | **Failed.** Sums with a common voter cannot be added. In a test, one false sum suppressed all that it overlapped. A cheater could do the same by sending its valid vote to every relay |
| **Only the voter's ancestor two edges from the collector verifies and adds, and each vote once** | Chosen. The sums are disjoint, and the collector rejects a voter from another branch |
| Hold votes for 12 ms instead of 6 | No difference |
| Send the backup its votes only after a round trip | About 1.5 ms per member (computed), and a stalled coordinator would cost more |

No safety rule has changed: a certificate is the same multi-signature, and the collector verifies it. A cheating relay can withhold its branch, as before, and the collector then polls.
A vote that takes another route, or exceeds the relay's quota of 50 pairings a second, arrives singly. Alliances below 256 members do not add votes. The fault sweep lowers that threshold.

An invalid vote that a relay drops is no longer noted for any owner.

## Measurements

40 sessions with 5% paused. Only the relays' sums differ.

| Three seeds | Single votes | Sums |
|---|---|---|
| Manifest on the median member, s | 0.42, 0.49, 0.46 | 0.32, 0.36, 0.32 |
| CPU of the coordinator, ms | 286, 348, 310 | 168, 180, 164 |
| CPU per member, ms | 53, 53, 52 | 49, 57, 50 |
| Socket writes per member | 66, 64, 62 | 52, 54, 53 |

Where the holders are no quorum, they now reserve their view at the freeze like the other members. That saves 2 of 15 commits and 2 of 55 writes per member.
It shows no gain in time: 0.32, 0.36 and 0.32 s, against 0.31, 0.32 and 0.32 s without it.

With the [joint close](speed-joint-close.md), and without the summation's polls, which were 48 writes:

| Three seeds | 1ae10b34 | After |
|---|---|---|
| Manifest on the median member, s | 0.58, 0.58, 0.54 | 0.32, 0.36, 0.32 |
| CPU per member, ms | 87, 89, 88 | 49, 57, 50 |
| Socket writes per member | 144, 150, 149 | 52, 54, 53 |
| KB per member | 75, 78, 75 | 55, 55, 52 |

1,000 nodes ran release 0.5.0 and cb1df0fc once each on the same machines. The second includes the gains of the runtime and the summation.

| Manifest on the median node, s | 0.5.0 | cb1df0fc |
|---|---|---|
| One session | 0.63 | 0.37 |
| 40 sessions | 0.99 | 0.74, and 1.5 for those that [took a second slot](speed-joint-close.md#what-the-model-missed) |

**Neither is halved.** The relays' sums cost a node 2.8 ms there on average, and no collector polled.

## What stands in the way

Every member still takes part in two rounds of votes. For one session that costs it 39 ms, which is 0.16 s at 4 members per core. Its two witness rounds are 27 of its 53 writes, and nearly all of its 10 commits.
The hops are as many as before. These ways to remove a round failed on paper:

| Idea | Why not |
|---|---|
| In the first view, 6 of the coordinator's 8 neighbors replace the prepare certificate | Agreement stays safe, since a member commits to one value per view. But a lock then no longer proves that a quorum has validated its value. If half of the honest members are locked and the others have since seen an expulsion or a fork, either the slot stalls for good, or those vote without the checks that rest on two quorums overlapping |
| One shard decides for all | The commit certificate of a quorum is the proof of a roster version and the basis of slot skips. An amendment must also pass while a shard is down |
| Reserve the first view with the previous slot's lock | It saves a witness round. But every restart between two slots would forfeit a vote, so the first slot after an upgrade would change its view |
| Ask only 6 of the 8 witnesses | The other two get the deferred copies of the certificate anyway, so it saves 2 of 16 writes |
