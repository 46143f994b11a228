# Processor time and memory per session

## Problem

A realistic burst cost each node 41 ms per session against a goal of 20, and 115 MB against 90. Of that time, 23 ms came after the close, where it delays the result.

## Method

A `SIGPROF` sampler ran inside the nodes, on one host with 16 and 80 nodes and on 8 machines with 250. Single changes were timed on the vectors of one realistic batch for 1,000 members,
with the old and the new code running at once. The host was busy, and the same code varied by a factor of two between runs, so only the pairs are comparable.

## Floors

Per node and batch of 40, with 170,000 elements, in the quietest run before the changes:

| Part | Work | Floor, ms | Measured, ms |
|---|---|---|---|
| Expansions and fingerprints | 600 keystreams at 0.27 ns per element, and 360 fingerprints at an estimated 0.15 | 37 | 73 |
| Proof | 6.9 million codeword elements at 1.8 ns to transform and hash, and a third of that twice more | 20 | 55 |
| Five verifications | | | 4 |
| Merging and compiling the circuit | 400 blocks, in the interpreter | Near 0 | 15 |
| Layouts, witnesses and histories | A few hundred operations on each of 80,000 lanes | About 15, estimated | 139 |
| Page faults | About 45 MB that an idle node has returned to the kernel | | About 130, inferred from the allocating lines in the profile |

The statistics have the largest gap. They make hundreds of small numpy calls per class of lanes, and with four nodes per core each call finds cold caches.

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| The prover works on slices of rows, interpolates the quotient on 4,608 points instead of 8,192, and keeps the Merkle leaves | Commit and prove, ms per batch, one pair | 93 | 71 |
| | The same for 11 sessions | 26 | 26 |
| The witness rows are built inside the matrix of polynomials | Building rows and polynomials in a node, ms per session; 80 nodes on one host, then 250 on eight | 1.95 | Under 0.9 |
| Merging reads each shared list of constraints once | ms per batch, one pair | 16.7 | 15.0 |
| Lane names are hashed in a kernel. Their cache held 4,096, and thrashed once topics had different lanes | ms per layout in a node | 0.5 in a burst, 1.6 after five minutes | 0.25 |
| Kernels place the knots | Layouts, ms per batch | 72, 71, 67 | 57, 60, 54 |
| A kernel locates the costs | Witnesses, ms per batch | 49, 49, 45 | 31, 32, 33 |
| Kernels winsorize | Histories, ms per batch | 168, 154, 158 | 111, 104, 103 |

Proofs, history keys, totals and results are bit for bit the same. The statistics were compared on 36 sessions with signed, narrow and wide ranges, also with the kernels compiled for a generic processor.

| Memory that is no longer held | MB per batch |
|---|---|
| Clipped knots and widths, between the submission and the result (`tracemalloc`) | 11; 24 with new topics |
| Decoded lane names, while a session waits (calculated) | 9 |
| The prover's separate rows (calculated) | 7 |
| Witness bits in 32-bit words, prepared and merged (calculated) | 5 |

Together, without the statistics kernels, alternated on a quiet 32-core host with 125 nodes and 40 new topics:

| | Before | After |
|---|---|---|
| CPU per node and session, ms | 93.5, 83.4, 80.0 | 74.3, 72.1, 69.6 |
| p99, s | 14.1, 13.9, 15.0 | 13.3, 11.8, 10.8 |
| Peak MB | 117, 110, 115 | 110, 102, 107 |

## What failed

- **Uninitialized rows.** The first version of the shared matrix zeroed only the rows of blocks. A circuit with fewer than five rows then committed to old heap contents in the others.
  The test that one seed gives one trace in any process found it, and a test with prefilled allocations now covers it.
- **Wrong guess: the expansions wait for memory.** A plaintext that maps to one zero page, aligned buffers, and adding in blocks of 1,024 words each left 0.92 to 0.96 of 0.97 ns per element.
  The cipher takes 0.59 of that and the rejection 0.22. Aligning the fingerprint's powers showed nothing either.
- **Other keystreams.** AES-256-XTS takes 0.35 ns per word and AES-128-GCM 0.42, against 0.49. XTS takes 8.5 µs to set up instead of 1.3, which would cost a lone session 4 ms to save a burst 14.
- **A cost model with a dearer codeword** selects 192 queries in shallower trees. The prover gained at most 4 ms, and each of the five copies of the proof grew by 112 KB.

## What is left

- Half of the proof's slots are padding: small classes of lanes take 260 of 425 rows for a fifth of the witness. Fewer counters per element would save about as many bytes there as they add to the vector.
- A heap that is never trimmed would avoid the page faults, about 3 ms per session on these virtual machines. An idle node would then keep 40 MB more, so it was not tried.
- Lane names are decoded at the announcement and again at the submission, and checked, indexed and hashed, for 1.8 ms in all. Reading them in place needs a kernel, and the file reader must not import numba.
- Beyond the expansions, the transforms and the store's writer thread, no line of the profile exceeds 0.7 ms per session.
