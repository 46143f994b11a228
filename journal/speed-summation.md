# From the manifest to the stored result

[Bundles and reporters](speed-bundles.md) have since replaced the per-session values and the polls before the manifest.

## Problem

The budget is 0.8 s for a burst of 40 sessions on 1,000 nodes. [On 640 nodes](speed-many-machines.md) the median member had its totals 2.0 s after the manifest, and the 95th percentile after 3.5 s.
Only about 0.2 s of a holder's time was the [summation's](summation.md) own work. The rest was other work of the holder, and waiting for groups that had failed.
On 20 Mbit/s uplinks, 9 members took 49 s for 21 price sessions, where release 0.4.0 took 6 s.

Times are the p99 of `python -m benchmarks.summation --sessions 40` unless stated: virtual time, 1,000 members, one run each. V is the size of the 40 vectors, 440 KB. A model made the arguments.

## Roofline

| Resource | Need | Time |
|---|---|---|
| Hops | 7 to the totals, 2 for the votes, 3 for the certificate | 0.48 s with 80 ms round trips, plus two commits |
| A lane-mask holder's uplink | 7 V | 1.2 s at 20 Mbit/s. The steps follow each other, which makes it 1.7 s |
| A lane-mask holder's processor | 100 ms without sockets, and 1,400 frames. Its arithmetic and hashes are about 15 ms | About 0.16 s, on a core of its own |
| Every member's processor | About 45 ms: totals, vote, outcomes and two commits | 0.18 s at 4 nodes per core |

Other holders take 44 ms without sockets, and members without shares 8 ms. Those are CPU times in the simulator on a busy host.

## Digests in place of shares

A replica took 64 packed or 44 unpacked shares, although 20 or 17 determine the polynomial. The others only have to confirm it, and a digest does that: the replica evaluates its candidate at their indexes, and hashes.
36 confirmed indexes still include 20 honest ones, so the argument is unchanged, except that it now needs BLAKE3's collision resistance and no random point.
A false share among the whole ones contradicts most digests. The 4 spare shares then correct up to 2 errors. Beyond that, or after a timeout, the replica asks every holder, which is the earlier cost plus a round trip.

Timeouts also allow for the many indexes of a small roster's member. Before, they expired during honest uploads, and 24 members decoded three times as often as necessary.

| Members, at 20 Mbit/s | Before: s; mean MB sent | These two changes | With all changes |
|---|---|---|---|
| 9 | 27.0; 68 | 7.9; 19 | 7.1; 17 |
| 24 | 33.1; 82 | 4.7; 7.4 | 3.2; 6.1 |
| 100 | 4.4; 5.1 | 2.9; 3.1 | 2.7; 3.0 |
| 1,000 | 2.9; 1.1 | 2.0; 0.87 | 2.0; 0.89 |

With the whole engine, the 21 price sessions of 9 members take 7.5 s from their close, and took 43 s in the same script. The processor time at 1,000 members is unchanged: evaluating and hashing costs what the fingerprints did.

| Rejected on paper | Why |
|---|---|
| Fingerprints in place of digests, which need no evaluation | A holder that sends a share must not know the point, and a colluder that sends a fingerprint does |
| One replica decodes, and the others check its vector by fingerprints | An eighth of the bytes, but 4 more hops and a wait for one member. It is what remains for 9 members |
| The sessions of one group as one vector | A fifth of the subscriptions and digests, but the same frames. A session that awaits a repair would hold up four others |
| Pushing every value without subscriptions | A third fewer frames, but each member would invert the topology of the whole roster, and buffer early values |

## Absent replicas

With 5% paused and 2% cheating, a group lacks 6 good members with probability 1.5%, so half of all bursts have such a group. Its timeout began at the manifest, and load stretched it to 3 times the median delay.
A member now polls its standing sources before the manifest. A timeout marks a peer until its next frame.

| Case | Before | After |
|---|---|---|
| A quarter absent; one session | 632 ms; 825 ms | 307 ms; 225 ms |
| 10% absent, with measured processor time at 4 members per core | 402 ms | 179 ms |
| A quarter pause 10 ms after the manifest | 1,624 ms | 1,625 ms |

The polls cost a holder 220 frames and 5 ms without sockets. A peer is polled only after 5 s of silence, and a lone session pays for all 8 groups.
In a small batch, only the sole source of a payload acknowledges a subscription.

| Rejected on paper | Why |
|---|---|
| Accept 3 equal copies, which tolerates 5 absent replicas | Three cheaters in one group would falsify every member's totals |
| A group's signature in place of the quorum's, which saves 5 hops | Six keys, also retired ones, could forge any outcome |

A race surfaced here. A member that is a replica in a second shard dropped the shares that preceded its first subscriber, and 12 honest members then took 0.3 s instead of 0.07.

## Withholding sources

400 members, with 2 cheaters in every group, which is 16% of all. They answer polls.

| Change, cumulative | Send nothing else | The same, and 5% paused | Send digests, but no payloads |
|---|---|---|---|
| None | 3.6 s | 8.5 s | 3.7 s |
| A source whose payload has timed out is avoided for other values | 2.7 s | 5.9 s | 3.2 s |
| A source that lacks even the digest gets no allowance for uploads, and its request is canceled | 1.0 s | 5.3 s | 3.4 s |
| The correction below, and a holder allows a payload at most 8 times the longest upload that it has seen | 2.3 s | 5.5 s | 1.4 s |

*Failed:* the third rule alone took 20 Mbit/s uplinks from 2.0 to 2.5 s, because digests wait behind payloads there. Such a source now gets twice the time over which the accepted digests arrived, which gave 2.1 s.

**The middle column misses the goal of 3 s.** A group's timeout grows with the elapsed time, which is what keeps slow links and busy members from a collapse.

## On 640 nodes

With the digests and the polls, and the other components' changes of the same period, one run each. The median manifest came 0.7 s after the close, and the p99 of the result at 1.5 s. So this path took 0.8 s instead of 4.7.
With a quarter stopped 0.6 s after the close, it took 3.1 s, and **the total of 4.16 s missed the goal of 4**. No change since then addresses that.

Closes spread over 10 s took 13 slots and 1,646 update frames per node, against 258 in a burst. About a third of those were polls (estimated), which then followed 1 s of silence. The rest came from giving each of a slot's 3 sessions another group.
A group now takes at least 4 sessions. The 640 nodes have not run that. In the simulator:

| | A group per session | At least 4 per group |
|---|---|---|
| Update frames per member: 640 members, 3 sessions | 83 | 33 |
| 8 sessions at 20 Mbit/s | 0.37 s | **0.97 s** |
| 40 sessions; a quarter pause after 10 ms: p99, maximum | 1.6 s, 2.2 s | 1.9 s, 1.9 s |

*Wrong guess:* fewer acknowledgements would save frames. They had travelled with the peers' own subscriptions, so the count did not change.

## Slow machines

On 1,000 nodes the median member had its totals 0.6 to 0.9 s after the manifest, with the processors 70 to 90% busy. A frame costs far more than its contents, and two fifths of a member's frames were only requests and acknowledgements.

The figures come from a one-off variant of the benchmark with fixed costs: 110 µs per frame at either end, and a cost per digest, decoding and stage. It has 640 members at 4 per core, 40 sessions, 5% paused, 1% cheaters, and a fifth of the machines at half speed. Manifests arrive over 0.4 s.
Times are seconds until a quorum has all totals, for three seeds. **They vary by 0.2 s between similar variants, and no real cluster has compared the versions.**

| Change, cumulative | Time | CPU per member, ms | With a quarter paused 0.1 s after the manifest |
|---|---|---|---|
| None | 1.58, 1.94, 1.71 | 264, 323, 281 | 2.29, 4.20, 2.37 |
| Subscriptions travel with the share digests. Crossing requests answer each other, and an early subscription is answered after the manifest. Two seeds | 1.33, **2.06** | 248, 326 | 2.47, **5.52** |
| Half as many polls. Two seeds | 1.28, 1.99 | 240, 312 | 2.51 for the first |
| A failed group counts again once it replies, and a failure polls only 3 further groups. Two seeds | 1.26, 1.92 | 238, 297 | 2.29, 4.10 |
| A peer gets one hedge to start the sessions, and the allowance below | 1.25, 1.92, 1.27 | 237, 294, 245 | 2.13, 4.30, 2.27 |

The first change alone took a member without faults from 286 to 225 frames, and from 0.88 to 0.81 s. With slow machines it added false failures, since short reply times no longer stretched the timeout.
Without processor time, an absent quarter now costs 0.53 s instead of 0.31, because a failure polls fewer groups. A lone session whose quarter pauses has a p99 of 0.5 to 1.4 s over five seeds, and had 0.5 to 0.9.

**A group with 2 absent members and a withholding cheater** failed only after an upload allowance of half the elapsed time. Once 5 digests have arrived, three times their spread now bounds it.
Without slow machines that takes such a burst from 1.48 to 1.03 s, and its p99 from 2.17 to 1.33. In the lane-mask shard it stays at 1.2 s.

| Tried and rejected | Result |
|---|---|
| The next group also computes whenever a group has no spare member | 0 to 0.2 s slower in all six runs |
| Ask a second source at once if the first is not among the 6 digests | 1.35 s instead of 1.33, with eight times the hedges |
| 12 spare shares instead of 4 | 1.28 s instead of 1.33, for a third more share uploads |
| 20 sessions per group instead of 5 | 1.15 s instead of 1.33, but four times the uploads of a replica |
| Reply timeouts of 5 round trips | A quarter of the false failures, and no earlier totals: 1.39 and 1.82 s instead of 1.33 and 2.06 |
| Start a group's hedge at its digest instead of the next round | 0.1 s faster in the withholding case, but withheld payloads then failed groups |

*Wrong guess:* each burst of a series is slower because state accumulates. On 24 nodes the second to seventh burst peaked at 159 to 168 MB, and a further series on 1,000 nodes had no trend.
One lookup did grow: once an archive existed, each status change searched it for a fetched result, which took 14 ms per node and burst.

### Work after the result

On 1,000 nodes, deletions began 0.3 s after a node's result, histories after 1 s, and collections and archiving at any time. Together they take 0.6 s per node, twice the close itself, on cores that unfinished nodes share.
A slow member also found its sources' totals deleted. All four now wait 1.5 s. The gain is not measured.

## The whole engine at 20 Mbit/s

32 simulated members, a quarter of them outbound-only, and 31 sessions: the manifest comes at 1.6 s, the median result at 4.5 s and the last at **6.3 s**. The last members fetch whole outcomes while their totals are still arriving.
`python -m benchmarks.slow_uplinks --members 32`, which runs a single session first, gave 10.8 s. That difference is not traced. No large alliance has run with the whole engine.

## Overload

- **At most 3 slots sum at once.** Further manifests wait, and then share one slot and its fixed cost. A slot counts for 10 s, so a session without a quorum blocks no other. Only a test has exercised this.
- **A joint result splits only once its totals have stopped for 24 round trips.** Before, that time began at the first totals, so a slow burst added up to 39 votes per member, all to one collector. Separate runs now have different collectors.
- **The entry saturates first.** 12 nodes on 6 shared cores could not take 3 sessions a second, each submitted separately. The benchmark's requests queued until they reached their nodes after the close, and 91 of 120 sessions were refused for lack of inputs.
  Memory reached 211 MB resident. See [the causes and the rates](speed-overload.md).

## Work around the outcome

CPU per node and burst. "Before" is the profile of 640 nodes, so each gain is that line of the profile, and not a second run.

| Change | Before | Now |
|---|---|---|
| Comparison figures come with a history only once the owner has requested a comparison | 102 ms | 0. The first history of a lane after an installation or upgrade derives 12 results, which took [297 ms](archive.md) |
| A history without last prices skips their set operation and arrays | 54 ms | Only price sessions |
| An own outcome is not encoded whole, and its totals are not masked again | 9 ms | 0 |
| One `Finished` frame names the sessions of a commit | 320 frames | 8 |
| A round skips the receivers without news | 31 ms | Not measured alone |

A history also waits up to 15 s while another session is closed, because a job's priority does not protect other nodes on the same cores.
What remains of it is 4 ms per session in some hundred numpy calls, and the archiver's 3 ms are mostly column compression. Neither has a large item left.

## Announcements

An announcement of up to 256 KB travels as a zstd frame whose dictionary is the specification of the topic's newest result. A member without that base asks again, for whole announcements.
On 24 nodes, a burst of 40 with 2 new topics then took 5.7 KB of chunks per node and session, instead of 36. Those include fetched outcomes, and omit deltas that fit one frame.

On slow uplinks, a second source used to restart a reply that had paused for 8 round trips, or had run for 10 s. The pause may now also last twice the reply's upload time, and the 10 s double as the reply nears its end.
A burst of 40 announcements is then fetched 1.01 times instead of 1.8. *Failed:* replies of 1 MB instead of 2 slowed a catch-up of 60 announcements beyond its 5 s.
