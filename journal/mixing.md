# Mixing: quantization, schedule and recomputation

## Problem

Mixing sends a vector to 8 neighbors in each of about 35 rounds. With 4,000 elements as int64 that is 9 MB per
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

## Resolution of the codes

`python benchmarks/mixing_codes.py`, 1,000 members. The deviation is that of a typical code. Fixed widths were not run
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
48 frames and 6 hops of latency.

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
the band and round count follow the worst one, with 7 deviations. That bounds every vertex of every graph with the same
spectral interval, including one that lost most of its neighbors. Under a Gaussian approximation of the errors, a member
misses the sum with probability at most 2.6e-12 per element.

| Members, share absent | Scheduled rounds | First exact round | Sent per dealer | Peak code / band |
|---|---|---|---|---|
| 9 (complete graph) | 17 | 17 | 297 KB | 0.42 |
| 24, 10% | 29 | 27 | 465 KB | 0.36 |
| 100 | 29 | 27 | 549 KB | 0.28 |
| 1,000 | 36 | 33 | 688 KB | 0.28 |
| 1,000, 5% | 36 | 34 | 650 KB | 0.30 |
| 1,000, 15% | 40 | 37 | 648 KB | 0.30 |
| 4,000 | 38 | 35 | 719 KB | 0.30 |
| 4,000, 15% | 52 | 47 | 823 KB | 0.32 |

The worst-mode bound costs 2 to 5 rounds. A schedule fitted to the actual graph by simulation might recover two; it was
not tried. The scales travel in the manifest, because deriving them takes 1.1 ms per member. The spectrum takes 6 ms at
1,000 vertices and 19 ms at 4,000.

## CPU

| Arithmetic of 36 rounds; best of 60, three alternating runs | Time |
|---|---|
| Floor division per code, neighbors added by numpy | 1.49 to 1.54 ms |
| Multiplication by an integer reciprocal, which vectorizes | 0.59 ms |
| Also, neighbors added in a kernel | 0.27 ms |

The whole step, without framing and transport, took 5.4 to 6.0 ms per member for 29 rounds under load. Decompression is
the largest part, and most of the rest is Python per message.

## Recomputation and timeouts

Recomputing a vertex takes the streams and values of its 7 other neighbors, about as many bytes as one member sends.
All members try the same order of neighbors, so one recomputes and forwards. In the first sketch a request started a
recomputation, which would have let one cheater make every member within two hops recompute all its neighbors. Now a
source forwards its own copy, and recomputes only when its own filter discards the vertex.

One stall blocks everyone within a few rounds. A source that answers a query is therefore excused, until tick
16 + 3 x round. The stalled vertex's neighbors wait for the earliest round and act first. A depth counter in the reply was
rejected, because a staller would claim the maximum and make all deadlines equal again.

200 members in the test harness, hops of 0.05 to 0.5 ticks. Stallers and withholders stop at round 10; only stallers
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
sources rotate. A member that delivers just before each deadline is never distrusted, and can stretch mixing to about
125 ticks.

Two mistakes showed only in the full simulator, with 24 members:

- Ticks were counted with a repeating one-tick timer, which the clock rounds up to three. A staller then outlasted the
  auditor's timeout and caused a direct sum in every session. Each deadline is now its own timer.
- A withholder was marked late, and its next contribution cleared the mark, so mixing took 1.4 s in every session. A
  source that times out and falls behind its replacement is now distrusted: 0.8 s once, then the normal 0.12 s.

## Memory

A member keeps its neighbors' compressed streams until the session ends, about 0.7 MB. A recomputation needs them from
round 1, and blame needs positions that are known only after the audit.
