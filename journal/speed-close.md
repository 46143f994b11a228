# From the close to the manifest

## Problem

On 640 node processes, a burst of 40 sessions needed 1.3 s from its first close to its manifest, and 2.5 s and three slots with new topics. The budget is 0.8 s.
A cheating coordinator could add 6.6 s, and with 80 ms round trips the path had 24 hops.

| 640 nodes on 20 machines of 8 cores, median node, s | Before (54c4eed9) | After (8d54c13d) |
|---|---|---|
| 40 sessions with history | 1.32 | 0.72 |
| 40 new topics | 2.5, in 3 slots | 0.62, in 1 |
| One session | 0.53 | 0.32 |

Each cell is one run, and the second column includes the gains of the entry, the summation and the runtime. The changes under "Saturation" and "Several stopped coordinators" came later.

Below, "simulated" means `python -m benchmarks.close`, in which hops take exactly half a round trip and computing takes no time, unless a section names its cost. CPU times are from a busy 32-core AMD EPYC.

## Processor time

One holder among 1,000 members, with 40 sessions of 337 sharings and 9 corrections each, in milliseconds:

| Step | Before | After | Change |
|---|---|---|---|
| Summaries of an offer | 26 | 2 | numpy selects each list's rows |
| The manifest's bitmaps, on every member | 7 | 0.5 | One `unpackbits` and one gather per session |
| Repair during the vote | 47 | 14, then 5 to 9 | Interned IDs and set operations; then each list is derived and decoded once per burst |
| Summands after the decision | 38 | 8, then 1 to 2 | The same; then a list that lacked nothing during the vote is not checked again |

A table's rows are encoded when they are registered, a signer writes one key per session instead of nine, and it signs a second proposer's equal snapshot without a second proof.

*Wrong guess:* the sessions of a burst have equal tables, so that each table needs work only once. A deadline rush changes one or two rows in most. The mask lists are still mostly equal.

## Certificates go to the coordinator

A burst's six certificates have 93 KB, and their flood sent each over every edge: 360 KB per node at 640 nodes. Voters then got them again in the proposal.

| Option | Verdict |
|---|---|
| Flood along a tree, with offers to the other neighbors | About 100 frames per node, and voters still verify the other proposer's certificates (computed) |
| A proposal that names the flooded certificates | The two proposers' certificates differ, so voters would fetch them |
| **To the coordinator and the shard's holders; a flood only after 3 round trips without a proposal** | Chosen at first. [The flood is now gone](#false-timeouts) |

The proposal is compressed with zstd, which takes those 93 KB to 21 KB. On 640 nodes, deliveries and proposal together are 28 KB per node.

Without the flood, voters would reserve their view only at the proposal, which costs 2 hops. So a slot now starts at the freeze, and its coordinator's neighbors probe it from then on.
*That failed at first:* a member that loses its disk abstains from every slot that it has reserved, so a session without a shard quorum widened that window to days, and a test stalled. A holder now reserves only once its shard has a certificate. Members without a share index have no such signal, and reserve at the freeze.

*Also failed:* the answer to one late member's query started a flood on all members.

## Hops

A close follows the organizer's shortest-path tree, two levels per hop, and the copies for the other neighbors are deferrable. The path is now: close 2, witnesses 2, snapshot 3, delivery 1, and consensus 12.
Holders have standing links to each other, and a first proposer opens its link to the coordinator at the freeze.

| Simulated, 80 ms round trips, p99 in seconds | Before | After |
|---|---|---|
| 1,000 members, one session | 1.06 (59 KB per member) | 0.86 (22 KB) |
| Likewise, the coordinator stops at the close | 1.23 | 1.03 |
| Likewise, a quarter stops at the close | 1.35 | 1.11 |
| 160 members, 40 sessions | 0.94 (462 KB) | 0.82 (124 KB) |
| Likewise, the coordinator stops after its proposal | 1.88, in 2 slots | 0.94 |
| Likewise, a quarter stops then | 1.21 | 0.98 |
| Likewise, the strategy `slow` coordinates | 7.50 | 2.00, in 2 slots |

These were rejected on paper, and no safety rule has changed:

| Idea | Saves | Why not |
|---|---|---|
| Witness a presumed lock together with the prepare vote | 2 hops | After a restart it must count as a lock without a certificate. Two such values can block a slot for good |
| Treat every open session as frozen after a restart, and witness no freeze | 2 hops | A restart would remove a holder from sessions that stay open for weeks |
| Decide in one phase with enough votes | 6 hops | It needs 938 of 1,000 votes, and 930 are live and honest |
| Holders send their reports to the signers | 1 hop | 16 frames per holder instead of 2 |

## Slow coordinators

Shorter view timeouts would have traded this delay for false view changes. So the votes no longer depend on the coordinator, and only its neighbors time its proposal.

- **A backup collector.** Each vote also goes to the next view's coordinator, which publishes a certificate one round trip after its own quorum. A false alarm costs one certificate, and no view.
- **The neighbors' timeout.** A neighbor that has a manifest ready waits 3 round trips for a proposal that it can accept, and twice as long in each of the next three views. Three such neighbors skip the view.
  Unless a flood has begun, it first waits for that too. The [review](speed-review.md#honest-coordinators) has the reason, and two attacks on this timeout.
- The worst that a coordinator can now do is to wait for about 6 round trips, propose one session, and leave both votes to the backup. The strategy `slow` does that, and also forces the flood and sends invalid votes.

**Several stopped coordinators.** With a quarter stopped, four dead coordinators in a row took 2.05 s on a simulated LAN, since each was probed only in its own view. The first four are now probed from the start. Three then take under 0.6 s.

## Slots

Two sessions that closed together took two slots, since a holder batches only from 8 sessions on. A coordinator now waits up to 1.5 round trips while another recently frozen session lacks a snapshot. A lone session does not wait.
An amendment or admission waits likewise. Without that, a close during a queue of amendments took a third slot with 2 of 8 sets of keys, and now with none of 24.
A holder also batches before its witness round instead of after it, so a burst has one such round.

## Saturation

Probes overtake jobs, so in a saturated cluster a step takes many measured round trips. 24 simulated members, 8 per core, with 0.1 ms per frame and job, and 40 closes over 10 s:

| Version | Close to decision, median and maximum, s | Slots with a view change | Proposer timeouts per member |
|---|---|---|---|
| Before | 1.7, 2.8 | 0 of 11 | 12 |
| Fixed timeouts of 3 round trips | **2.1, 3.8** | **5 of 7** | 11 |
| They are at least half the age of the oldest frozen session, and a holder's late report holds back its next one | 1.1, 2.2 | 1 of 13 | 0.4 |
| The same, with the first four coordinators probed | 1.0, 2.7 | 2 of 11 | Not recorded |

The two changes of the third row were not measured apart. At 0.3 ms per frame, far beyond the capacity, the maximum is 14 s against 18 s before.

On 640 nodes, before these two changes, the same closes had a p99 of 5.0 s to the result, and 135 of their 160 certificates were flooded. That run has not been repeated.

A cluster that keeps up would spend all its spare time on slots. So from the third batch of a series on, a holder reports at most every 0.5 s. The same simulation, without and with that:

| Per frame and job, ms | Slots | Frames per member | Median and maximum, s |
|---|---|---|---|
| 0.04 | 40; 24 | 6,626; 4,402 | 0.20, 0.21; 0.23, 0.51 |
| 0.07 | 25; 22 | 4,975; 4,147 | 0.51, 1.36; 0.63, 0.92 |
| 0.1 | 11; 15 | 3,627; 3,463 | 1.04, 2.74; 1.07, 1.96 |

## False timeouts

On 1,000 nodes most bursts flooded their certificates although nothing had failed: 50 to 170 frames and up to 640 KB per member, and 1,300 frames with spread closes.
The first certificates arrived 0.32 s after the close, the last ones at 0.47 s, and the proposal at 0.57 s. **Each of 384 holders timed that proposal from its own certificate, and one timeout started the flood.** Members forwarded it even if they had the proposal.

Only the coordinator's 8 neighbors need the certificates, to time it.

| Option | Verdict |
|---|---|
| A longer timeout | It slows the replacement of a silent coordinator, and a slower cluster floods again |
| Members with the proposal do not forward | Under load the flood precedes the proposal. A cheater can still start one |
| Deliver to the neighbors at once | They and the coordinator would each accept 24 links just when they spread the proposal (computed) |
| **After the timeout, a shard's first 4 proposers deliver to the neighbors, and its other holders to those 4** | Chosen. A late proposal costs 3.5 frames per member instead of 53 (1,000 simulated), and a frame type is gone |

The fallback is the query to a neighbor, which existed for restarted members. It is slower than the flood: about 5 queries of 3 round trips among 1,000 members (computed).
It is needed if a shard's first 4 proposers are all absent, if a stopped coordinator has fewer than 3 live honest neighbors, or if an earlier chain must defer a session.

## Pacing by the result

40 closes over 10 s took 9.7 s on 1,000 nodes, and 4.6 s on better machines. A slot costs a member about 100 ms whatever its size, spread over frames, commits and signatures, with no item above 10%.
At 4 nodes per core, and half the speed on some machines, two slots a second exceed the capacity. Overlapping slots then only lengthen each other.

So from the third batch of a series on, a holder reports only once its previous batch has a result. The batches grow until the members keep up.
On distant members a slot mostly waits for the network, so one more batch may overlap for each 0.5 s in 15 unloaded round trips. With 80 ms those are three.

320 simulated members with 175 us per frame, 4 per core, a quarter of the machines at half speed and 5% paused. 40 sessions with 10 inputs close over 10 s, one run each:

| Version | Close to result, median and p99, s | CPU per member, ms |
|---|---|---|
| Before | 9.6, 12.6 | 4,266 |
| No flood | 6.9, 10.1 | 3,616 |
| And paced by a session's deletion, 3 round trips after its result | 2.6, 3.8 | 1,736 |
| And paced by the result instead | 2.4, 3.2 | 1,780 |
| And no wait for sessions that the holders still hold back | 2.3, 3.1 | 1,801 |
| The same, but paced by the totals, which precede the result vote | 4.9, 7.7 | 2,764 |

*Wrong guess:* the flood was taken for the main cause. Without it the members were still saturated.
The last row shows how little slack there is: the slow machines are about 95% busy. A machine that is slower still falls behind until the series ends.

*Wrong guess:* the worst case was taken to be two slots' time, and a test's limit of 3 lone closes was fitted to one seed. The gain depends on the seed, so the table's small differences may be noise.
12 simulated members share one machine, where a lone close takes 0.7 s. 24 sessions without inputs close over 6 s, on 20 seeds:

| Version | Slowest result: best, median and worst seed, s | Most batches of one holder without any result |
|---|---|---|
| Not paced by the result | 3.0, 3.6, 4.3 | 5 to 8 |
| Paced | 1.4, 1.8, 2.8 | 2 |

Pacing is faster on each seed: it takes 0.37 to 0.85 of the time, and at most 0.77 over any four seeds.
On the slow seeds a batch's sessions finish in different slots. The first result already releases the next batch, so slots still overlap.

Later changes of the close and the entry raised that series' mean from 1.9 to 2.5 s on 8 seeds. No single cause was found: neither the hold of a joint close nor the standby proposers made a difference.
A batch now waits for the previous one's last result, but at most 8 round trips after its first.

| Slowest result, s | Seeds 0 to 7: mean, worst | Seeds 8 to 15 |
|---|---|---|
| Paced by the first result | 2.5, 3.2 | 2.9, 3.5 |
| **By the last result** | 2.0, 2.4 | 2.4, 3.5 |
| By the first, with a report timeout of 6 round trips | 2.3, 3.0 | |
| By the first, with a coordinator that waits 4 round trips for further snapshots | 2.3, 3.0 | |

On 24 node processes with 200 lanes and 6 cores of a busy host, both versions at the same time, the p99 fell from 5.0 and 5.7 s to 1.9 and 2.6 s. A burst took 3.0 and 3.3 s there.
On 3 cores, far beyond the capacity, it was 13.9 and 11.8 s before, and **9.8 and 23.5 s** after. Other jobs shared those cores unevenly: the series' first, lone close took twice as long in the last run. Relative to that close, pacing gained nothing there.

## Stopped members

A simulated quarter of 1,000 members stops between the snapshots and the result. These waits were needless:

| Wait | Change | Saves |
|---|---|---|
| A group needs 6 of 8 signers, so with 30% absent both first groups fail in one offer of five | The proposer probes the signers that it awaits | 0.4 s of a burst |
| Both collectors of the result are absent in 9% of the slots | Three collectors | 0.8 s in 6% of the slots (computed) |
| A backup that has certified the prepare votes waited again for the leader's commit certificate | It certifies at once | 1 round trip |
| The neighbors skipped a coordinator that was silent for 2 round trips after its proposal, while its backup was about to certify. A slow coordinator that was only busy with the votes was skipped too | It gets 4 more after each step (6dca9d3f). **Reverted,** because a [burst on slow uplinks](speed-entry.md) then needed a fourth call | 0.2 to 0.4 s and a third of the CPU time, in 3 of 6 cases, and nothing in 2. In one, the skips had found a faster coordinator: 0.17 s lost. If the backup stops too, it costs 0.4 s |
| A refusal's relayed votes overtook the collector's decision, and were dropped | They queue behind it | 0.8 s in 1 of 5 cases (the fix was not simulated again) |

## The summation's polls

A holder polls about 130 sources before the manifest. At the freeze that competed with the other closes and the reports, so it now happens at the first certificate, while the coordinator builds its proposal.
With 1,000 simulated members and 105 us per frame, the manifest came 0.08 s earlier for one session and 0.05 s for ten. With a slow coordinator it came 0.01 and 0.06 s later.

## What remains

[Joint closes](speed-joint-close.md), [sums of votes](speed-vote-sums.md) and [standby proposers](speed-standby-proposers.md) came later.

- The strategy `slow` still adds about 1 s: it delays its proposal for 5 round trips, and forces a second slot. Its neighbors could skip a proposal that omits complete sessions, for about 0.4 s (computed). That was not built.
- If both first proposers of a shard answer probes but withhold their offers, a burst waits 6 round trips. Two silent ones are replaced sooner.
- A coordinator that stalls an admission still costs 24 round trips.
- On 20 Mbit/s uplinks a burst's proposal may take longer than 3 round trips, and the late deliveries then follow. This was not measured.

## Who notes a withheld certificate

A test on 10 node processes expected a fixed member to note a coordinator that withholds its commit certificate. It failed in 3 of 11 runs, which were exactly those in which the ports made that member the coordinator's only non-neighbor.
Such a member notes only views of 6 round trips or more, and the backup certifies sooner. The test now asks a neighbor, and the manual states the limit.
