# The range proof's construction and parameters

A member proves once, and five neighbors receive and verify the proof. With bytes at 20 ns, the quantity to minimize is
`cost = prove + 5 * (verify + 20 ns * bytes)`, at 2,000 lanes of 18 to 23 bits. An earlier Ligero prototype (18 bits only)
had 5.0 ms, 1.2 ms and 118 KB, so a cost of 22.8 ms, half of it bytes.

Times are medians from `python -m benchmarks.range_proof` on one core of a shared AMD EPYC, with glibc's mmap and trim thresholds at 4 and
8 MB. Under load from other programs the same runs took two to three times as long. Sizes are exact.

The sections up to "Explicit SIMD" describe the first implementation; that section has the changes since.

## Result

| Design | Prove ms | Verify ms | KB | Cost ms | Cost at 20,000 lanes |
|---|---|---|---|---|---|
| Separate proximity and quadratic tests (commit 68fa90d) | 3.54 to 3.61 | 0.53 to 0.60 | 91.8 | 15.4 to 15.8 | 65 to 71 |
| One response, tiled prover, faster hash kernel | 3.05 | 0.43 to 0.44 | 65.7 | 11.7 to 11.8 | 47 |

Three alternating runs each. Ten times the lanes cost 4.0 times as much (7.7 times for proving alone).

## Decisions

**Powers of one point as the fingerprint.** A random tensor (row weights times column weights) forces every output to start
at a multiple of the row length, and the padding would be dealt and mixed. `z^i` is a tensor at every offset, so outputs are dense and can overlap. It also
makes hiding provable for chosen challenges. The price is an error of `length / 2^122`, hence the limit of 2^22 outputs, and a constraint on
padding slots. Constructing a challenge takes 6 us, and a fingerprint of 4,000 elements 5 us.

**One response instead of two.** The first version sent a proximity response (18 KB) and a quotient (20 KB), with 12 mask rows. The quotient has only
`t - 1` more coefficients than a row, so both fit one code and can be added. That needs 2 more queries and 4 mask rows. Alone, at row length 1,024,
depth 6 and 12 grinding bits: 87.5 KB to 66.5 KB.

**The row length is the power of two, not the dimension.** Adding `Z` times random coefficients leaves all 1,024 slots for lanes, so 2,000
lanes fill two rows to 98%. With the random values inside the subgroup they would need three.

**Stratified queries.** One query in each of `t` trees gives a constant proof length, no repeated indexes, and paths that verify in lockstep. By estimate, one tree
with shared paths would be about 3 KB smaller; it was not built.

**Recompute instead of retain.** Codewords and the full forest take 2.0 MB, or 80 MB for 40 sessions. The prover keeps bit-packed rows and the top
Merkle levels (under 120 KB), and encodes again with a pruned transform, for about 0.6 ms. With [batches](batch-vector.md) it keeps the polynomials instead of the packed rows.

## Row length, rate and grinding

`--sweep 2000`, one run. "Model" is `estimate_cost`; it is 1 to 3 ms low throughout, but picks the best measured row.

| Row length | Depth | Rate | Grinding | Queries | Prove ms | Verify ms | KB | Cost ms | Model ms |
|---|---|---|---|---|---|---|---|---|---|
| 512 | 5 | 0.20 | 13 | 118 | 2.93 | 0.50 | 79.9 | 13.4 | 10.8 |
| 512 | 6 | 0.11 | 13 | 103 | 3.66 | 0.51 | 73.7 | 13.6 | 11.4 |
| 512 | 7 | 0.06 | 13 | 95 | 5.15 | 0.62 | 71.3 | 15.3 | 13.7 |
| 1,024 | 5 | 0.29 | 13 | 139 | 2.70 | 0.44 | 73.1 | 12.2 | 10.5 |
| 1,024 | 6 | 0.16 | 0 | 127 | 3.22 | 0.49 | 71.8 | 12.8 | 11.0 |
| **1,024** | **6** | **0.17** | **13** | **113** | **3.12** | **0.47** | **65.7** | **12.0** | **10.1** |
| 1,024 | 6 | 0.18 | 16 | 110 | 3.91 | 0.54 | 64.3 | 13.0 | 11.0 |
| 1,024 | 7 | 0.09 | 13 | 101 | 4.22 | 0.53 | 63.3 | 13.2 | 11.2 |
| 2,048 | 6 | 0.27 | 13 | 134 | 3.34 | 0.51 | 77.8 | 13.7 | 12.5 |
| 2,048 | 7 | 0.16 | 13 | 111 | 3.93 | 0.53 | 73.2 | 13.9 | 12.4 |

Grinding alone gains 0.8 ms. It is cheap because a trial is one block of a BLAKE3 output stream (10 ns), not one Python call.
Of the final 65.7 KB, columns are 24.9, the response 20.0, paths 19.0 and salts 1.8.

## Kernels

| Change | Effect alone |
|---|---|
| Butterflies with one twiddle per contiguous block, vectorized across rows | 0.45 ms for 7,168 x 61 values |
| Failed: the same loop with two indexes into one array, to avoid creating slices | Proving went from 3.6 to 20.8 ms, presumably because LLVM stopped vectorizing. Reverted |
| Verifier: a pruned transform instead of inner products with powers | 0.10 ms for all 23 polynomials of the first design, against 0.17 ms for 8 of them |
| BLAKE2s across messages, 7,168 leaves of 256 bytes, first version | 2.0 to 3.4 ms |
| The same without slices in the transposition | 1.2 ms |
| The same without copying the message schedule, in a 64-byte-aligned buffer | 0.41 ms |
| Wrong guess: that batches of 128 messages are better than 32 | True only before the previous change (0.57 against 1.24 ms); now 0.51 against 0.41 ms |

Hashing and transforms are about 1.6 ms of the prover's 3.05 ms; the rest is constraint evaluation, transposes and Python overhead. At 20,000 lanes,
whole-matrix temporaries made transposes and constraint evaluation half of the prover's time, so it now works on tiles of 512 columns.

## Estimated from the size formula, and not built

- **Radix-4 digits** halve the rows but need degree-4 constraints. At row length 512 the response grows to 32 KB, with the same 25 KB of columns and
  a lower rate. Radix 3 also loses.
- **A logarithmic-derivative lookup** with two 12-bit limbs needs an extension-field inverse per limb (10 elements per lane) and a table of 4,096
  entries with 5 elements each: 40,000 elements against 46,000, and a second commitment with its own 19 KB of paths.
- **A sumcheck instead of the quotient** would make radix 4 pay: about 48 KB, and perhaps 1 ms less in all. It needs its own zero-knowledge masking.
  This is the next thing to try if bytes matter more.
- **The Johnson bound** would need about 70 queries instead of 113. In a 124-bit field its error term does not reach 100 bits without more grinding,
  and the commitment would bind a list of vectors instead of one.

## Explicit SIMD

In the burst, verification took 12% of the interpreter time and proving 6%. Timers around these functions in real nodes showed a third cost: each session has its own
catalog, so every node builds and compiles a circuit for it. Thread CPU in ms per node and session; 12 nodes on 3 cores, 41 sessions, three alternating runs:

| | Before | After |
|---|---|---|
| Five verifications | 4.65, 4.53, 4.58 | 2.25, 2.89, 2.97 |
| Compile and commit | 4.19, 3.90, 3.80 | 3.12, 3.30, 3.64 |
| Prove | 3.59, 3.30, 3.23 | 2.24, 2.36, 2.62 |
| Two layouts (includes about 0.3 ms saved outside the circuit) | 4.24, 4.32, 4.17 | 3.04, 2.95, 3.16 |
| Total | 16.7, 16.0, 15.8 | 10.6, 11.5, 12.4 |

The aim was half, and it was missed. Other programs loaded the host, so identical runs differed by up to 80%. The changes, on the freight circuit for 1,000 members:

| Change | Effect alone |
|---|---|
| A 16-word vector type; constant-geometry transforms on rows; BLAKE3 in registers instead of BLAKE2s in memory; no transposes | Commit 1.81 to 1.32 ms, prove 2.43 to 1.63, verify 0.72 to 0.45 (timed with the next two) |
| One more random coefficient per row instead of salts | 1.8 KB |
| The verifier solves for the mask's values instead of receiving them | 1.8 KB |
| Public rows that differ by a power of two are shared | 37 rows to 20. Each costs a verifier 4.4 to 7.7 us |
| A block's first counter is the presence minus the other counters | 2 witness rows (0.9 KB) and 2 public rows |
| Digit constraints are built as terms, without expression operators | Layout 2.2 to 1.35 ms, compilation 1.2 to 0.83 ms |
| Public rows are kept only as coefficients | 74 KB per session; with the fewer rows, 303 KB became 74 KB |
| `expand_seed` as one kernel with a compressing store | 8.2 to 4.7 us for 2,765 elements |
| Extension elements as tuples instead of arrays | 257 powers: 3.3-4.6 to 1.5-2.2 us |
| Short inner products as a transposed matrix product | 2,000 groups: 52-73 to 20-27 us |
| `hash_rows` gathers into registers | 2,000 groups: 42-55 to 29-39 us |

The proof went from 66.6 to 61.7 KB. The tests also pass with kernels compiled for AVX2 and for SSE2 (`NUMBA_CPU_NAME`); those timings were too noisy to compare.

**Wrong guess.** I estimated 0.55 ms for a commitment, from four vector instructions per cycle. A butterfly on 16 words compiles to 18 arithmetic instructions, but takes 2.9 ns
on this host at best, and a compression of 16 blocks 150 ns. Transforms and hashes alone take 0.8 ms, so only fewer rows would help further.

**Rejected:**

- **Retaining the codewords** (commit "Retain the prover's codewords instead of recomputing them"). A node commits and proves in one job, so only one prover exists at a time. Proving fell
  from 2.1-2.2 to 1.4-1.5 ms, but committing rose from 3.0-3.1 to 3.3-3.6 ms. That is 0.2 to 0.5 ms for 2.3 MB, which grows with the circuit.
- **`np.unpackbits` to assign digits.** No gain.
- **A sumcheck with radix-4 digits**, estimated again: an exact maximum needs two more binary digits, so 52 KB. It would nearly halve the commitment, but add ten rounds to every
  verification. Not built.
