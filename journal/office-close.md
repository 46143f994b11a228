# The close on office links

The case is 40 sessions of 2,000 lanes, 20 Mbit/s per member, 60 ms round trips, 5% paused and 2% cheating. V is the size of the 40 vectors: about 0.8 MB with histories, and 1.6 MB with new topics.
On 256 machines, release 0.6.0 had taken 79 s from the close to the result, and 128 s with new topics. Those two figures are from an earlier study, and were not repeated.

## Questions for many machines

256 node processes on one 32-core machine wait for a core 56 to 71% of the time, so that machine cannot time their links.

1. Do the emulated links of `benchmarks.burst` give the times of one machine per node? 64 one-core machines answer that.
2. Where does the time of the close go at 256 nodes with real TCP, once no lane mask follows it? That needs 256 machines.
3. Do the timeouts that follow the payloads' delays prevent the collapse on real TCP, and should payloads be background frames? The same 256 machines answer that.

All machines used CUBIC. Their tunnels carry packets of 60,000 bytes, which shortens TCP's slow start, so real offices may be slower.

## The emulation against separate machines

Release 0.6.0 on 64 nodes, second run.

| | [Emulated](link-benchmark.md), two runs | 64 machines, one run |
|---|---|---|
| Acknowledgements: 50%, 90%, last; s | 18.6, 24.8, 33.2 and 19.9, 25.5, 40.2 | 24.7, 31.7, 38.0 |
| Sending; waiting, until the 90% | 38%; 47% | 39%; 52% |
| Results, s after the close | 19 and 38 | 55; 124 with new topics |
| What the close waited for | Lane masks | Lane masks |

The submissions agree within a quarter, and the cause agrees. The close of 0.6.0 depends on how many dealers replace each other, and varies too much to compare.

## Where the time goes

256 machines, a realistic burst with a p99 of 5.7 s. It ran before the last row of the next section's table, whose runs' phase tables were not kept.

| Phase | 50%, s | 90%, s | Last, s | Computing | Awaiting a core | Sending | On disk | Waiting | The last node |
|---|---|---|---|---|---|---|---|---|---|
| Acknowledgements, from the first submission | 18.8 | 25.2 | 49.4 | 16% | 6% | 41% | 3% | 47% | Sent 44 MB, and waited 69% of the time |
| Lane masks, from the close | -34.8 | -30.3 | -11.3 | | | | | | Had been paused |
| Freeze | 0.73 | 0.76 | 1.98 | 11% | 6% | 3% | 5% | 76% | Was uploading |
| Snapshot certificates | 2.46 | 2.58 | 2.93 | 14% | 5% | 21% | 4% | 63% | Waited |
| Manifest | 3.00 | 3.02 | 3.06 | 14% | 5% | 17% | 2% | 64% | Waited |
| Totals | 4.97 | 5.29 | 5.72 | 11% | 4% | 24% | 0% | 65% | Waited |
| Results | 5.23 | 5.37 | 5.76 | 12% | 3% | 7% | 1% | 78% | Waited |

The median node sent 27.9 MB before the close and 2.0 MB after it. The maxima were 60 and 7.9 MB. In that run some closes came 0.7 s late, so the burst took two slots, with manifests at 2.0 and 3.0 s. Bursts in one slot had theirs at 1.5 to 2.4 s.

| Limit | Count | Seconds |
|---|---|---|
| The close | 32 hops of 30 ms, and 1.1 MB per member | 1.5 |
| Its summation as it is designed | The lane-mask holders' steps follow each other, and upload 6 V | 2.0, plus the hops |
| The submissions | The median node's 28 MB | 12 |

## Each change

One run per cell on 256 machines, unless it lists more. Other commits landed between the rows.

| Change, cumulative | p99 with histories, s | New topics, s | Summation MB per node with new topics |
|---|---|---|---|
| [Lane masks](lane-mask-dealers.md) and the request queue | 7.9 | 33 | |
| [Upload scheduler](upload-scheduler.md), and offers without lane masks | 7.9 | 31 | 32 |
| 8 bundles instead of 4 | 5.1 | | |
| Not kept: every hedge 3 s longer | 7.1 | | |
| Timeouts from the median payload delay; payloads as background frames | 5.7 | 23 | 19 |
| Not kept: the same, with payloads as ordinary frames | 8.2 | | |
| The longest delay counts too | 6.2, 6.1, 5.3 | 15 | 9.2 |

**The summation collapsed.** This is the part of the delay that the simulator had not explained. Replies waited behind payloads, so live replicas looked silent, and further groups decoded. Their uploads delayed more replies.
With new topics, members counted 46,000 failed groups and split 5,800 sessions. Every allowance had a cap that assumed 20 Mbit/s and no competing upload.

The timeouts alone, in a variant of `benchmarks.summation` with a router's queue; 256 members with 8 bundles, two or three seeds:

| Uplinks | p99 before, s | With the median's rule | MB per member |
|---|---|---|---|
| 20 Mbit/s | 3.3 to 3.9 | 3.2 to 3.5 | 2.1 and 1.9 |
| 7 Mbit/s | 11.3 to 14.9, with 2,300 splits | 9.9 to 11.2, with none (a factor of 8 instead of 3) | 3.9 and 2.2 |
| A tenth at 2 to 5 Mbit/s | 6.1 to 9.4 | 4.1 to 7.1 | 3.1 and 2.2 |

The final rule takes 3.2 to 3.7 s, 9.4 to 11.8 s and 6.0 to 9.2 s in those rows. **So it gives back the gain with a slow tenth,** where the others take about 2.5 times as long as without it. The goal is 2.

## The cost on a fast network

`benchmarks.burst --nodes 128 --runs 40,40` on one otherwise idle 32-core machine, second run. The commits alternated three times, and each ran its own benchmark.

| | 0.6.0 | With all changes since |
|---|---|---|
| p99 from close to result, s | 1.54, 1.25, 1.14 | 1.20, 1.28, 1.51 |
| From the first submission, s | 21.8, 17.8, 18.0 | 21.3, 19.8, 17.2 |
| CPU per node and session, ms | 111, 96, 94 | **138, 129, 112** |
| MB sent, likewise | 0.70, 0.69, 0.69 | 0.75, 0.74, 0.71 |

The times are within the range of 0.6.0, but **the CPU time is about a quarter higher.** One profile on 64 nodes shows where: five times as long for the notices of lane masks, and 50% longer for shares.
So the cause is the number of lane-mask dealings. Starting with the longest batch where round trips are short, and verifying a notice only for its first use, are untried.

## Wrong guesses

- **That the median is enough.** In the simulator it was. Real TCP's delays have a long tail, and 5,900 payloads were requested twice.
- **That the median is safe.** A member with few sources can measure only cheaters, and [a review](office-links-review.md) stalled a session with that. The delay now has a limit, which is again a multiple of the time at 20 Mbit/s.
- **That lane masks were most of an offer's cost.** Omitting them did not shorten the snapshots measurably. The bytes are probably in the repeats to all 64 holders after a timeout.
- **That relieving the lane-mask holders of their duties in other shards matters.** It gained 7% in the simulator, and was not kept.
- At 2 Mbit/s for everybody, about 2% of the sessions still split. With 12 members at 10 Mbit/s, the uploads are 2.2 times those of a fast network.

## What stands in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| The manifest takes 1.5 to 3 s instead of 0.6 | Nodes wait 63 to 79% of that time. Tables are fetched 300 to 800 times, probably because of the rush's entries. The proposers' timeout of 6 round trips expires 70 to 650 times | Send the differing rows with the report. Start that timeout at the quorum |
| Late closes split a burst into two slots | In five of the nine bursts whose slots were counted | |
| Unpacked mask shares | 2.6 V of a lane-mask holder's 6 V | Give each of the k rows its own secret point. A holder can then pack any selected positions by itself, as the sum of each row's share times that row's Lagrange polynomial. That divides these bytes by k (argued, not built) |
| Sum shares | 0.75 V per index, and twice that with hedges | Packing 6 or 8 |
| Entries send 24 V, and the uplinks idle 59% of the time | Shares leave 1 s after the request, and proofs after 17 s | Packing, and masks dealt while the session is open |
| The last acknowledgement takes twice the median | 20 to 40 issuers are replaced per burst, and their owners deal two or three times | Keep the owner's sharing when only the issuer fails |

Two of the first six bursts reported 2 failed jobs, whose logs were not kept. None of the next seven did, and neither did eight on 20 or 24 local nodes. That is unexplained.
