# Summation over shards

[Bundles and reporters](speed-bundles.md) have since replaced the per-session values and the polls before the manifest.

## Problem

After the manifest, every member needs the same totals, although 16 of each shard's 64 share indexes may cheat and a quarter of the members may fail. `protocol/summation` does that, and its docstring is the specification.
A model wrote the design and its arguments, and nobody else has attacked them.

Let V be the size of a manifest's vectors: about 11 KB for one session of 2,000 lanes, and 450 KB for 40. A 20 Mbit/s uplink sends the latter in 0.18 s.
A packed share is V/4, but a lane-mask share is V, because it must open by position. If every holder decoded, a holder of the lane-mask shard would upload 80 V, which takes 14 s.

## Design

| Hop | Value | Upload per holder with 8 or more sessions |
|---|---|---|
| 1 | Sum shares, to 3 of the shard's 8 replicas, and their digests to the others | 0.75 V |
| 2 | The Laplacian step between replicas. One more hop above 8 shards, and another above 64 | 0.6 V at 6 shards |
| 3 | The masked total, to the holders of the lane-mask shard | 0.9 V |
| 4 | Lane-mask shares or their digests, to that shard's replicas | 2.6 V |
| 5 | Lane masks, to that shard's holders and to all replicas | 1.5 V |
| 6 | Totals, to the other holders | 0.9 V |
| 7 | Totals, to the members without shares | 1.9 V |

The masks of the counts open during hops 1 to 3. Each further stage of an exact session adds two hops.

- **One group per shard and session decodes.** Each group takes at least 4 sessions of a slot, so a small slot needs few frames, and a burst uses all 64 uplinks. All members must give a session the same group, or two groups could wait for each other.
- **Receivers subscribe at the manifest.** That costs no hop, because the value does not exist yet. The same mechanism serves late and restarted members, so nothing is stored. Only hop 1 is pushed.
- **Members poll their sources before the manifest.** By then, the links are open and the absent members are known.
- **A replica takes 20 shares whole, or 17 unpacked ones, and 4 spare ones.** The digests of the others confirm the polynomial; see [the opening's speed](speed-summation.md#digests-in-place-of-shares).
- **No timer runs against a group that replies and has no value.** Otherwise a session that awaits a repair would turn every member into a replica. A hedge starts once 3 of the group have answered.
- **A peer must be much slower than most to have failed.** Fixed timeouts [collapsed under load](speed-sharded.md).
- **Any frame is an acknowledgement,** so [most requests need no reply of their own](speed-summation.md#slow-machines).
- **A subscription makes nobody a replica.** Its receiver asks the earlier groups itself. So a cheater cannot cause the 80 V.
- **Redundancy depends on V.** Up to 32 KB, a member asks two sources for each payload, and all holders for whole shares. Above, it asks one source, and more after a failure.
- **A member without shares uses one group for all sessions.** That costs hop 7, but needs 8 links instead of 64.

## Measurements

`python -m benchmarks.summation`: 1,000 simulated members, 2,000 lanes, seed 0, one run each. Times are the p99 of virtual time from a simultaneous manifest. **They include neither processor time nor handshakes.** A hop takes 1 to 5 ms unless stated.

| Case | One session: ms | Busiest member: KB sent | 40 sessions: ms | Busiest member: KB sent |
|---|---|---|---|---|
| No faults | 28 | 661 | 33 | 3,075 |
| 80 ms round trips | 381 | 662 | 441 | 3,076 |
| 20 Mbit/s uplinks | 379 | 662 | 2,087 | 3,736 |
| 5% absent since the freeze | 30 | 660 | 35 | 4,412 |
| A quarter absent since the freeze | 326 | 1,031 | 527 | 15,546 |
| A quarter pause after 10 ms | 1,407 | 774 | 1,507 | 15,693 |

Without faults, the mean member sends 45 KB in 81 frames for one session, and 841 KB in 221 frames for 40. About half of the 81 are the polls before the manifest.
[Later changes](speed-summation.md) have their own entry. These were the first:

| Change | Case | Before | After |
|---|---|---|---|
| Poll all remaining groups at the first failure, instead of one timeout per group. Members without shares also left the lane-mask shard | One session, a quarter absent | 1,425 ms | 825 ms |
| The same, and rounds without a payload no longer lengthen the timeouts | 40 sessions, a quarter pause after 10 ms | 4,025 ms | 1,624 ms |
| All three changes. Needless payload hedges rose from 0 to 3,400 | 40 sessions, 20 Mbit/s | 2,757 ms | **2,910 ms** |
| The last change alone, which has a cost | 20 Mbit/s; 400 members, 8 sessions of 10,000 lanes | 2,591 ms | 2,637 ms |
| | The same with a quarter absent | 3,617 ms | 3,687 ms |

*Wrong guess:* a timeout in proportion to the elapsed time adapts to slow links. It does, but each expired timeout then doubled the next one.

## Rejected on paper

| Option | Why not |
|---|---|
| The engine's failure detector | It probes each awaited peer every 0.1 s at first, and a holder awaits about 100. It also reports a member without the manifest as healthy |
| The code of `phases/mixing` | It needs an instance's context, 7 replicas and a complete Hamming graph. Its rules are kept |
| Radices of at most 4 | One hop more at 6 shards, to save 0.25 V |
| Signed digests | A member would need one source, but collecting signatures adds a hop, and each member verifies 6 per session |
| Re-encoding lane-mask shares among the 64 holders, 20 rows at a time | 3.6 V, for one more hop and 4,096 frames per stage. Digests take 2.6 V without either |

## Not built

- Polls of the other shards' further groups. A member that replaces a failed replica needs a timeout if that session's group has failed in another shard too.
- Spreading a failed group's sessions. The next live group takes them all, so with a quarter absent one member uploads 5 times the usual maximum.
- Another shard of the block as a source. If all 8 groups of one shard fail, each of their subscribers decodes shares.
- A retry if a share becomes unreadable after its repair. That holder stays silent until it restarts.
- A quota over all peers. Each peer can fetch every published value again after 1.6 s, or after a longer time in a large batch, and after each link loss.
