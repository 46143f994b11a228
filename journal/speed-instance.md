# The fixed cost of an instance

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharded-engine.md](sharded-engine.md). Before that, its clock and its mixing were replaced; see [clock.md](clock.md) and [mixing.md](mixing.md).

On 1,000 nodes, one session of 2,000 lanes cost 205 to 280 ms of CPU per node, and a batch of 40 only 750 ms. The fixed
part decides the cost of single sessions and of closes that are spread out.

## Where it goes

A `SIGPROF` sampler and counters ran inside each of 300 nodes, on Python 3.14 with 5% paused. Other jobs shared the host, so a
session took 10 s and 229 ms per node. Probes grow with the duration: a faster cluster sends fewer.

| Per node and instance | Count | ms |
|---|---|---|
| Message handlers and jobs of the steps | 508 calls of `run_job` | 70 |
| Of those: Ed25519 | 14 signed, 113 verified | 11 |
| Of those: BLS | 4.7 signed, 4 certificates verified, each once | 8 |
| Everything else: sockets, TLS, framing, scheduler, clock, commits | 884 frames in 749 batches, 520 voluntary context switches, 121 timers, about 30 commits | 159 |

547 of the frames were probes, replies and load reports. A frame costs about 0.18 ms from end to end, because nearly each one wakes a
process with cold caches. The clock needs one frame per link and round, which is 67 frames or 12 ms per second. The estimated
floor of this design is therefore 70 ms for the steps, 60 ms for their 340 frames, and up to 12 ms per second of duration.
The guess that repeated signature checks matter was wrong: the caches already cover them.

## What each change gained alone

Frames are per member, from the simulator: 280 members, 6 lanes, delays of 4 to 20 ms, 6 members paused during mixing, three seeds.

| Change | Before | After |
|---|---|---|
| Mixing probes only the peers that block a replica, instead of every neighbor: frames | 502 | 454 |
| The ring's mask peers are watched for 1 round instead of 10, and distant peers get no reports of relayed load: frames | 454 | 410 |
| The first view's reservation is witnessed with the dealing: frames | 410 | 394 |
| The mixing graph is compiled: ms at 1,000 and 4,000 members | 3.4, 22 | 0.24, 1.7 |
| Result collectors are listed lazily: `get_leader` calls at 4,000 members | 4,000 | A few |
| A wakeup without jobs skips the scheduler's timing: median ms of 10 sessions on 40 nodes, within the noise | 114 | 111 |

The simulated time from the first mixing state to the result was equal for those seeds. For three other seeds, the first change
added 0 to 0.1 s to about 0.9 s. The compiled graph equals the earlier one for 80 random absences at 60 to 4,000 members.

The first three changes and the last ran against their predecessor on 280 real nodes each, at the same time, with the host at a load of up to 600.
Three sessions cost 315, 292 and 242 ms after the close before, and 315, 269 and 226 ms after. Frames fell from 1,210 to 1,082,
and commits from 27 to 25. That is about 5% of the CPU time, and far from a halving.

## What still grows with the members

From `cProfile` in the simulator, per member and instance:

| | 1,000 members | 4,000 members |
|---|---|---|
| Adding BLS keys, ms | 2.6 | 12 |
| Distances from the origins of broadcasts and to collectors, ms | 1.3 | 3.6 |
| Manifest, KB | 47 | 187 |
| Audit table, KB | 16 | 65 |
| Certificates, KB | 11 | 27 |

The coordinator also plans for 60 and 350 ms, under the profiler, and everyone waits for that.

## Not built

| Option | Reason |
|---|---|
| Tables of partial sums of BLS keys | An estimated 45% of the additions, for 5 MB per node at 4,000 members |
| Packing the manifest's `used_masks` into bits | An estimated quarter of the manifest, which a batch sends once |
| Delaying gossip offers until other frames leave | They are about 40 frames, but a member whose parent is paused would wait longer |
| Witnessing the spare roles with the commit vote | Until then only 5 holders could open the dealing |
| Omitting reports of a falling load level | Two neighbors could keep each other's relayed level up |
