# Mixing: quantization, schedule and recomputation

**Superseded:** [verified-mixing.md](verified-mixing.md) replaced this design. Commit `74fd1be` has its code and benchmarks.

## Problem

Plain mixing sends a vector to 8 neighbors in each of about 35 rounds. With 4,000 elements as int64 that is 9 MB per
member, against a budget of 1.9 MB for the whole session. The sum must still be exact, a discarded state must be
replaceable, and blame must be able to repeat a few positions without the others.

Figures are for degree 8 and 4,000 elements, on one busy 32-core AMD EPYC host. Byte and round counts are stable. CPU
times moved by up to 50% with the host's load.

## The recurrence

Each vertex sends changes of an integer potential, and subtracts the potential differences from its estimate. The sum is
conserved under any rounding or clipping, so quantization only affects the rate. Round 0 is free, since the neighbors
already hold the opened value. A vertex keeps three int64 vectors and nothing per neighbor.

Rejected on paper:

- A scale chosen per message would tune itself, but it couples the positions, so blame could not replay a few of them.
- Quantizing the estimate and applying momentum afterwards rounds differently at the two ends of an edge.
- A second-order predictor would gain about 0.1 bit per code: successive changes have a correlation of only -0.37.

## Limbs

A round gains at most 1.4 bits on this graph. The exact sum needs the 31 bits of a value, and 12 more for 1,000 members
and the margin. Splitting each value into limbs that are mixed side by side divides only the first part.

| Limbs, 1,000 members | Rounds | Sent per dealer | Duration in the [pause model](#pauses) |
|---|---|---|---|
| 1, with the earlier margin | 36 | 688 KB | |
| **2** | **22** | **804 KB** | 10.1 s |
| 3 | 18 | 971 KB | 8.5 s |
| 4 | 16 | 1,140 KB | |

By the variance model, the new margin accounts for about 3 of the 14 rounds. A third limb would shorten mixing by another
16%, but the streams are retained, so its 21% more bytes are also 21% more memory.

## Resolution of the codes

`python benchmarks/mixing_codes.py`, 1,000 members, measured with one limb. The deviation is that of a typical code. Fixed widths were not run
end to end: their column is 8 x 4,000 x width x (rounds - 1), for the width that holds about 4 deviations or more.

| Deviation | Scheduled rounds | First exact round | Entropy coded, measured | Fixed width, computed |
|---|---|---|---|---|
| 1.5 | 65 | 62 | 732 KB | 4 bits: 1,024 KB |
| 2 | 51 | 48 | 657 KB | 4 bits: 800 KB |
| 3 | 42 | 39 | 634 KB | 5 bits: 820 KB |
| 4 | 39 | 36 | 657 KB | 5 bits: 760 KB |
| **6** | **36** | 33 | **688 KB** | 6 bits: 840 KB |
| 12 | 35 | 31 | 807 KB | 7 bits: 952 KB |
| 30 | 34 | 31 | 1,054 KB | 8 bits: 1,056 KB |
| 7,000 | 34 | 31 | 1,676 KB | 16 bits: 2,112 KB |

The first guess was that 4-bit codes would halve the bytes of 8-bit codes. They do not: their rounding noise is as large
as the next round's signal, so the rounds grow almost as fast as the width shrinks. Bytes are flat from deviation 2 to 6.
Deviation 6 costs 54 KB more than the minimum (1.1 ms at 20 ns a byte) and saves 6 rounds, which are 1 ms of mixing CPU,
48 frames and 6 hops of latency. With two limbs, deviations 3, 4, 6, 8 and 12 take 25, 23, 22, 21 and 21 rounds, and 725,
742, 804, 835 and 926 KB. Codes are now clipped to 8 bits, which is 21 deviations, so the 16-bit wire format is gone.

| Coder, 4,000 codes of deviation 6 | Bits per code | Encode | Decode |
|---|---|---|---|
| Five 6-bit codes per 32-bit word, numba | 6.4 | 1.3 us | 1.5 us |
| zlib, Huffman only | 4.71 | 34 us | 19 us |
| **Zstandard with a minimal match finder** | 4.78 | 9.7 us | 5.7 us |

Against packing, Zstandard costs 1.5 ms per session and saves 210 KB, or 4.2 ms. It also needs no escape for large codes.
With a fixed width, one clipped code is a larger share of the next, smaller scale, and the error can run away.
At deviation 2, the default level 1 found accidental matches and was worse: 3.42 bits and 21 us against 3.22 and 15.

## Margin

The planner propagates the variance of each eigenmode, rounding noise included. The scale follows the average mode, and
the band follows the worst one, up to 127. The round count allows 7 deviations for a vertex with 1.7 times the average error.

At first the round count followed the worst mode, which bounds every vertex of every graph. That mode has 4 to 5 times the
average error and cost 2 to 5 rounds, although a miss matters only at the auditor and then costs one direct sum.
With the exact eigenvectors of 1,140 random graphs (10 to 1,000 members, up to 13% absent), the worst vertex now has 5.3
deviations. Under a Gaussian approximation, a member misses a sum of 4,000 elements with probability 1e-6 in the worst
group (16 members, 13% absent), and below 1e-13 from 100 members on.

| Members, share absent | Rounds, one limb | Rounds | First exact round | Sent per dealer | Peak code / band |
|---|---|---|---|---|---|
| 9 (complete graph) | 17 | 10 | 9 | 330 KB | 0.42 |
| 24, 10% | 29 | 16 | 16 | 460 KB | 0.38 |
| 100 | 29 | 17 | 17 | 610 KB | 0.29 |
| 1,000 | 36 | 22 | 21 | 804 KB | 0.30 |
| 1,000, 5% | 36 | 23 | 22 | 803 KB | 0.33 |
| 1,000, 15% | 40 | 25 | 24 | 788 KB | 0.40 |
| 4,000 | 38 | 24 | 23 | 877 KB | 0.31 |
| 4,000, 15% | 52 | 32 | 31 | 990 KB | 0.51 |

- The coefficients cover a spectrum that is 3% wider at each end. The top modes amplify rounding noise, and padding saves
  0.4 rounds; at the bottom it helps the vertices with few neighbors. Ignoring the lowest tenth costs 2 to 3 rounds.
- Coarsening the scale until the worst mode fits 8 bits failed: typical codes shrank to a deviation of 3, and 1,000 members needed 26 rounds.

The scales travel in the manifest, because deriving them takes about 1 ms per member.

## CPU

| Arithmetic of 36 rounds; best of 60, three alternating runs | Time |
|---|---|
| Floor division per code, neighbors added by numpy | 1.49 to 1.54 ms |
| Multiplication by an integer reciprocal, which vectorizes | 0.59 ms |
| Also, neighbors added in a kernel | 0.27 ms |

The whole step without framing and transport: one member, 40 interleaved sessions, 2,750 elements, three alternating runs.

| Version | ms per session | Retained | Peak |
|---|---|---|---|
| One limb, 37 rounds | 5.1, 6.8, 7.4 | 712 KB | 765 KB |
| Two limbs, 23 rounds, one multicast per state, 3 timers instead of 46 | 3.7, 4.4, 5.0 | 851 KB | 963 KB |
| Replicas track their missing inputs; decoded states and compression buffers are freed | 4.3, 4.0, 3.9 | 696 KB | 843 KB |

The CPU gain of the last row is within the noise here; six other pairs gave 10% on average. Zstandard is now about half of the time.

## Pauses

A stall spreads one hop per round, so the rest of the graph runs only 3 or 4 rounds ahead of it. At 2.9 new pauses a second,
the critical path meets the next pause within those rounds, and mixing takes about `rounds / 3.5` stalls. It also selects
the longest ones. With 5% paused, 30% of the vertices have a failed neighbor, which the recomputing member had to detect by
itself after the first failure. For a withholder, which answers probes, that took 8 more ticks.

Each state now names the sources that its sender has bypassed, and members keep the latest report across sessions. A
reported source is still subscribed to, so a stale or false report costs traffic and excludes nobody.

`python -m benchmarks.mixing_pauses` runs the real step on a model of the loaded network: 1,000 members, hops of 20 to 200 ms,
suspicion after 0.5 to 0.8 s, 20 members paused at the start and 3 withholders. Its first row matches the 20 to 28 s and the
110 recomputations of the real burst. Without faults it takes 4.4 s for two limbs.

| Version, 15 seeds | Mean | Range | Recomputations |
|---|---|---|---|
| One limb, 0.4 s to dial a two-hop member | 27.2 s | 18.0 to 34.7 | 98 |
| Two limbs | 14.7 s | 8.8 to 19.4 | 60 |
| Also failure reports | 12.7 s | 9.3 to 18.2 | 54 |
| Standing links to two-hop members, no reports | 14.6 s | 9.8 to 23.3 | 64 |
| **Both** | **10.1 s** | 7.9 to 15.3 | 48 |

The spread between seeds hides the gain of standing links alone.

In the full simulator, the failure detector missed most pauses on a fast network: the stall reached everyone within one
silence interval, in which the paused member had still been heard. It now checks once more after the last frame, and also
probes two-hop sources. Seconds of mixing with 60 members, three sessions each:

| Round trip | No pause | One pause, before | After | Two adjacent pauses, before | After |
|---|---|---|---|---|---|
| 1 ms | 0.01 | 0.33, 0.26, 0.26 | 0.15, 0.08, 0.08 | 0.50, 0.50, 0.50 | 0.22, 0.15, 0.15 |
| 80 ms | 1.1 | 1.40, 1.39, 1.44 | 1.32, 1.31, 1.50 | 1.76, 1.72, 1.76 | 1.61, 1.79, 1.73 |

Three hops follow a suspicion: the request, the backlog and the recomputed state. Rejected on paper:

- **Checkpoints.** A neighbor's potential and its running sum determine the state, but take about 60 KB. The average backlog is 47 KB.
- **Sending the backlog unasked** saves at most one hop, and turns each false suspicion into 1.7 MB during a burst.
- **Cutting a failed vertex's edges** instead of recomputing it. The auditor would need the flows on every cut edge, and blame could no longer replay.

## Distrust of honest members

Consecutive bursts became slower. The suspected cause is that a paused or overloaded member missed the reply timeout and
was distrusted for 50 sessions. If only some neighbors distrust it, they receive its stream through another neighbor: two
rounds then take three hops on that edge, and the lockstep passes this pace on to everyone. Two bursts of 40 local nodes
produced no such distrust, so the cause is not confirmed.

A silent source is now spared if it is suspected, and trusted again if it replies late or is marked down. A cheater can use
that to cause one reply timeout in every session, which is less than it gains by delivering just before each deadline.
Conversely, distrust of a withholder used to expire in the middle of a series of bursts, so that 40 sessions waited for it
at once. It is now renewed for as long as the member sends nothing.

## Recomputation and timeouts

Recomputing a vertex takes the streams and values of its 7 other neighbors, about as many bytes as one member sends.
All members try the same order of neighbors, so one recomputes and forwards. In the first sketch a request started a
recomputation, which would have let one cheater make every member within two hops recompute all its neighbors. Now a
source forwards its own copy, and recomputes only when its own filter discards the vertex.

One stall blocks everyone within a few rounds. A source that answers a query is therefore excused, until tick
16 + 3 x round. The stalled vertex's neighbors wait for the earliest round and act first. A depth counter in the reply was
rejected, because a staller would claim the maximum and make all deadlines equal again.

200 members in the test harness, with one limb and hops of 0.05 to 0.5 ticks. Stallers and withholders stop at round 10; only stallers
answer queries. Every run was exact.

| Fault | Ticks in sessions 1, 2, 3 | Recomputations in session 1 (of honest, live vertices) |
|---|---|---|
| None | 18 | 0 |
| 10 crashes at random times | 27 | 10 (0) |
| 1 withholder | 26, 18, 18 | 1 (0) |
| 10 withholders | 36, 28, 38 | 10 (0) |
| 31 withholders, a maximal placement | 44, 38, 47 | 31 (0) |
| 1 staller | 59, 18, 18 | 1 (0) |
| 10 stallers | 72, 59, 71 | 36 (26) |
| 31 stallers | 237, 111, 116 | 121 (66), of 1,352 possible |

Many stallers stay expensive in later sessions, probably because only the members that timed out remember them and the
sources rotate. A member that delivers just before each deadline is never distrusted, and can stretch mixing to
16 + 3 x rounds ticks.

Two mistakes showed only in the full simulator, with 24 members:

- Ticks were counted with a repeating one-tick timer, which the clock rounds up to three. A staller then outlasted the
  auditor's timeout and caused a direct sum in every session. Each deadline is now its own timer, set when the first one expires.
- A withholder was marked late, and its next contribution cleared the mark, so mixing took 1.4 s in every session. A
  source that times out and falls behind its replacement is now distrusted: 0.8 s once, then the normal 0.12 s.

## Long vectors: cluster heads

### Problem and roofline

A batch of 40 sessions is one vector of about 110,000 elements. At 200 bytes per element a member sends 22 MB. With four members per core and 30 ns
a byte, that is 2.6 s of a 6 s target, and every pause stalls the only running instance. A tree needs 8 bytes per element, but Laplacian consensus is a requirement.

I expected to have to fuse the kernels. One round at that length takes 0.26 ms for the recurrence, 0.19 ms to encode and 8 x 0.11 ms to decode (best of 15), against
27 ms for sending its 0.9 MB. So only bytes and hops matter, and the kernels are unchanged.

| Option | Bytes | Rounds | Outcome |
|---|---|---|---|
| Deviation 4 instead of 6 | -8% | 23 | Measured. Used for long vectors |
| One limb, coarse codes | -21% | 42 | From the tables above. The rounds cost more than the bytes save |
| Three limbs | +21% | 18 | From the tables above. A round of a head is already dominated by its bytes |
| A subgraph of degree 4 | about -50% | about 70, one limb | On paper |
| One matching per round, states sent modulo a small range | about -65% | about 55 | On paper. One wrap-around breaks the sum |
| Skip the last rounds far from the auditor | -14% | 22 | On paper |
| Stop early, and add the low bits along a tree | any | any | On paper. The tree could then do all of it, which leaves the consensus no function |
| Only one side of a bisection mixes | about -53% | about 31 | On paper |
| **Only a dominating set mixes, over two-hop links** | **-75%** | **22** | Built |

The opening already gives each member its neighbors' values, so a head adds its cluster without a message. A maximal independent set has 25% of the members,
and each has about 15 others within two hops, to which links already stand. Eight of them give `lambda_2` of 2.5 to 2.8, as good as the roster's graph. Building the overlay takes 3 to 7 ms.

`python benchmarks/mixing_codes.py [--clustered] [--absent-share 0.25]`, 4,000 elements. Bytes are the mean over all dealers, with the heads' first states:

| Members, absent | Graph, deviation | Rounds | Sent per dealer |
|---|---|---|---|
| 1,000 | Roster, 6 | 22 | 800 KB |
| 1,000 | Roster, 4 | 23 | 738 KB |
| 1,000 | Heads, 6 | 21 | 217 KB |
| 1,000 | **Heads, 4** | 22 | **202 KB** |
| 1,000 | Heads, 3 | 24 | 199 KB |
| 1,000, 25% | Roster, 6 | 31, and 39 on another graph | 864 KB |
| 1,000, 25% | Heads, 4 | 22 | 248 KB |
| 4,000 | Heads, 4 | 24 | 215 KB |

On 100 processes, one exact session of 50,000 lanes, 5% paused, two cluster starts each, alternating. The host had a load of 50 to 100 on 32 cores from other work, so the
times show little. The old design is the same code with `MIN_CLUSTERED_DEALER_COUNT` and `MAX_DIRECT_ELEMENT_COUNT` out of reach.

| Design | Mixing MB per node | Mean seconds in mixing and audit |
|---|---|---|
| Every dealer | 9.3, 9.1, 9.0, 9.2 | 1.33, 0.45, 2.90, 1.59 |
| Heads | 2.9, 3.2, 2.6, 3.0 | 0.38, 0.34, 0.37, 0.53 |

The share is above a quarter there, because the 8 auditors are always heads. A head sends as much as every member did before.

### What went wrong

- **Rotating heads.** At first they followed the rotation seed, to spread the load. Each instance then exposed only the liars that were heads: with 16 liars among 400 simulated members,
  the first and third sessions fell back, and 9 were known after three. The heads now follow the roster. The price is that the same members do the work every time.
- **Strangers.** Adjacent heads have not dealt with each other, so a known withholder cost its new neighbors 5 ticks. The member between them now sends a hint, and a head queries its sources at once.
- **Heads that had already failed.** The first run on 1,000 nodes took 3.3 s to mix, with idle processors. 57 heads requested replacement streams in the first 0.5 s, and the fetch of
  a cluster's values was retried at 0.4 s a tick. The schedule now names dealers to avoid, and a small fetch asks two sources. Neither was measured alone.
- **Waiting for votes that cannot come.** In the same run the auditor spent 0.7 s between its table and its request for evidence. It no longer waits for up to 3 vertices of which fewer than 5 neighbors have reported.

- **The tail of a flood.** In the second run, mixing took 1.85 s and the certificate followed the table after 0.6 s: a tenth of the members got the candidate 0.2 to 0.4 s late, and voted only then. A vote now needs only
  the digest and the table, since whoever accepts a certificate checks the sum. A member also requests a broadcast at once if its parent is known to withhold.

In that run a round took 55 ms in a batch, against 21 ms for one small session that all 944 dealers mixed. So bytes still set the pace, and by estimate a third limb gains nothing: 17 rounds of 75 ms against 22 of 55 ms.
Since the heads' audit took about as long as the plain one (0.11 and 0.09 s to the table), alliances of 256 dealers or more now use heads at any length. That gain is an estimate.

### Left

- Only a quarter of the pauses stall mixing now, but one recomputation still fetches about 13 MB. If all scales were powers of two, a neighbor's potential and its running sum could be sent modulo 256 scales, because
  the recomputing head knows the high bits. That is 2 bytes per limb instead of 8.5 on average. Not built.
- A head keeps 21 MB of streams, 5 MB of state and 4 to 8 MB of values per 110,000 elements (computed). Four disjoint sets of heads, one per quarter of the vector, would divide that and the time per round by four. Not built.

## Memory

A member keeps its neighbors' compressed streams until its result is certified or the session ends, about 0.7 MB. A recomputation needs them from
round 1, and blame needs positions that are known only after the audit.
