# One vector and one proof for a batch

**Problem.** Each session had its own proof: 56 KB and 26 rows for 2,000 protected lanes, created once and sent and verified five times. A Ligero proof
grows with the square root of its witness only if the rows grow longer, so 40 sessions should cost far less than 40 proofs.

All figures are for one member of 1,000 and 40 protected sessions of 2,000 lanes with history, unless stated otherwise. They come from
`python -m benchmarks.batch_vector` on a shared machine, where the same code varied by up to 50% between runs. Sizes are exact.

## Roofline

The witness has 960,000 bits in rows of 4,096 slots. The codeword is 4 times as long. The transform takes about 1.5 ns per element and the leaf hash about 0.9 ns
(both from the profile). One interpolation, one encoding and one hash of the codeword are therefore 11 ms, and the quotient, the combinations and the grinding add about 6 ms.
The prover takes 28 to 44 ms. The difference is the second evaluation for the quotient and the openings (7 ms) and page faults, at 3 microseconds each.
Five copies of 219 KB cost 33 ms at 30 ns per byte, so bytes matter as much as proving.

## Sharing rows

| Design | 40 x 2,000 | Lane counts from 1,000 to 3,000 | 128 x 20 |
|---|---|---|---|
| A proof per session | 2,240 KB | | |
| One proof, each session with its own blocks | 346 KB, 85 ms | 382 KB, 134 ms | 707 KB, 53 ms |
| Equal blocks merged | 219 KB, 50 ms | 219 KB, 43 ms | 62 KB, 2 ms |

The times are the prover's. A row's slots must map to consecutive positions, so merging permutes the vector. Only `position_groups` knows the order.

**Exact sessions do not merge.** The estimate of 368 KB for 40 of them assumed one long block. Their packed counts and short channels overlap other
outputs at offsets that depend on the ranges, and stored outcomes fix those positions. They take 935 KB instead of 2,480 KB, which is still linear. Three ways were
considered, and none was built:

- Interleaving the lanes of several sessions keeps any overlap, but needs equal lane counts and offsets, and the offsets depend on each catalog's ranges.
- Shared digit rows with one output row per session and output would roughly double the prover's codeword.
- Outputs that name their nonzero lanes would let the blocks be cut into aligned pieces. This is the promising one.

The first size limit counted only lanes. 128 exact sessions of 20 lanes with a weighted mean then had a proof of 11 MB, near the frame limit. An exact
session now counts as at least 2,000 lanes.

## The bitmap of sessions without input

Omitting those sessions' blocks would shrink the proof, but merged rows would move, and a verifier would compile up to 8 circuits at 5 to 8 ms each.
Instead, one constraint per output forces it to zero on their lanes. Adding them to the compiled tables takes 1.1 to 1.7 ms. The price is that a member
with one input of 40 sends a full proof.

## Too few inputs

A manifest no longer needs a minimum of inputs, because one thin session would fail the others. Every member derives each session's fate from the manifest. With several
sessions the counts are masked, since the sum of a session with one input would list that member's lanes. A single session keeps public counts and saves
that opening: if it has too few inputs, nothing is added up.

## Each change alone

| Change | Before | After |
|---|---|---|
| Keep the polynomials between commitment and proof | Prove 38.8 ms; exact 155 ms | 35.9 ms; 141 ms |
| Temporaries of at most 2^19 elements | 35.9 ms; exact 141 ms and 41 MB | 32.7 ms; 95 ms and 35 MB |
| At most 2^18 | 32.7 ms, 25.7 MB | 28.4 ms, 24.7 MB; the time is within the noise |
| Cache the hashes of lane names for the persistent noise; a member with 1,000 lanes | 123 ms | 19 ms |
| Fast paths for scalars in `Expression` | | No gain above the noise; reverted |

The packed witness had saved memory while 40 provers waited for their challenges. Now there is one prover, and it proves at once.

## What remains

On a quiet core: layouts 20 ms, compilation 5, witnesses 16, proof 28, five verifications 3, group selection 5, history summaries 21, and 33 for the bytes.
That is 3.3 ms per session. Half of it is per-session numpy and Python in `statistics`. The layouts could be built before the close, for about 0.25 MB each, and the
summaries after the result is published. Neither was built.
