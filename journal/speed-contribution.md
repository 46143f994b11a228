# CPU and memory of dealing, opening and their cryptography

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [entry.md](entry.md). Before that, [seed-dealing.md](seed-dealing.md) replaced the dealing that it measures.

## Problem

A burst of 40 sessions on 1,000 nodes was CPU-bound at about 135 ms per node and session, and a running
session retained about 2.5 MB. The profile was flat: interpreter overhead and small numpy calls.

## Method

One simulated session with 2,000 lanes, on a host with a load average of 100 on 32 cores. Whole-session CPU time
varied more between runs than any change gained, so single changes are given in function calls per node and
session (100 members; 64,400 before), or as microbenchmarks. Memory is from `tracemalloc`.

## Each change alone

| Change | Gain |
|---|---|
| Cache each dealer's header digests, in one `Scheme` for all steps (33 validations become about 9) | 4,518 calls |
| One matrix product per sharing instead of one linear combination per point | 903 calls |
| Kernels for the canonical check and for the fingerprint of one vector | 757 calls |
| Sum an entry's secret fingerprints in one product; no transposed or stacked copies | 504 calls |
| Pair with blst instead of arkworks, including point conversion | 2,331, 2,172, 2,177 us become 1,698, 1,655, 1,635 us per check |
| Hash to G1 with blst, once for the vote and its certificate | 373 us become 92 us, and nothing for a voter |
| Treat own Ed25519 signatures as verified | 10 of about 95 verifications of 85 us (calculated: 16 certificates, 5 of 8 signers) |
| Fill a decoded specification's columns from the encoding | 760 us become 500 us per decoding |
| Check all lane names at once | 750 us become 630 us per validation |
| Compute a Merkle path's direction bits once | not measured |
| Keep no lane objects in a running session (`remove_catalog`) | 299 KB |
| Free constraints after compilation, and channel expressions after placement | 306 KB (775 to 470 KB per layout at 1,000 members) |

All together, at 300 members: 66,143 calls become 59,611. CPU per node was 72.9, 86.1 and 88.7 ms before and
57.4, 80.4 and 82.1 ms after; under the profiler it was 99.0, 103.3 and 106.1 ms before and 103.4, 108.7 and
125.9 ms after. These runs show no CPU gain beyond the noise. The simulator shares the signature caches between
nodes, so it hides the pairing and hashing gains, and since this change it verifies no honest Ed25519 signature.

## What failed or was left

- Wrong guess: deleting the compiled constraints would free their 279 KB of per-lane constants. It freed 52 KB,
  because the channels referenced the same arrays.
- The header cache holds digests, not headers, so that it retains three digests per dealer instead of a header.
- The opening still hashes and fingerprints its stored shares. The hash detects a corrupt store, and the
  fingerprint costs about 10 us per share.
- The other 80 receipt checks remain. A user that accepted an uncertified dealing would be excluded, and a voter
  vouches for its neighbors' entry certificates.
- Not attempted: fewer stored bytes, records or messages, and the coordinator's receipt checks. A layout still
  holds its public rows twice, as values and as coefficients (148 KB each), and takes 3.3 ms to build and compile.

## Second pass: fewer calls and signature checks

In real node processes, these steps took 19% of the CPU without the range proof: Ed25519 4.6%, verifying dealings 4%,
building them 4% and the opening 3%. The host's speed varied by 1.3x between consecutive runs, which hid the first
and the last change below. Those were therefore measured with both versions running at the same time.

| Change | Measured | Before | After |
|---|---|---|---|
| Dealings as matrices; each header and stored share is verified once | Contribution with proofs and signatures, 300 members in one process | 21.4, 21.8, 26.8 ms | 19.9, 19.9, 25.0 ms |
| | Opening | 1.67, 1.84, 1.73 ms | 1.14, 1.25, 1.14 ms |
| | Calls, and bytes sent | 20,900 and 1,003 KB | 13,700 and 982 KB |
| One signature for a neighbor's receipts of up to 8 sessions | Process CPU after the close, 16 nodes on 4 cores, 40 sessions | 76.4, 77.1, 85.3 ms | 72.5, 70.3, 71.4 ms |
| 8 sessions per scheduling priority | The same, 10 nodes on 2 cores, 8 lane masks | 70.5, 56.0, 72.4, 65.1 ms | 59.2, 53.2, 56.6, 61.2 ms |
| | Peak memory | 72, 74, 69, 70 MB | 81, 79, 88, 82 MB |

- **Matrices.** A fingerprint table holds each item's basis, so the dealer fingerprints no interpolated share and a
  secret's fingerprint is a row. Stored headers carry their digests, which replaces the header cache. The opening
  trusts stored shares, because the store authenticates its values. Headers and input shares stay in memory until the
  opening, which trades about 120 KB per session for 16 reads.
- **Batched receipts.** The salts let a holder sign a batch when its first receipt is durable, and still withhold the
  others. With 150 ms cycles, a node's 13 receipts per session fell into 4.5 to 5.1 batches. A receipt grows by 32 to
  128 bytes, and a single session gains nothing.
- **Priorities.** With one priority per session, sessions pass each step one by one, so batches and commits stay small.
  Groups of 16 were no faster than groups of 8 and took more memory.

What failed or was left:

- **Other libraries.** Best times per check: libsodium 57 us, ed25519-zebra 44 us, solders (ed25519-dalek) 49 us,
  OpenSSL 90 us, and BIP-340 in libsecp256k1 36 us. None justifies another dependency once receipts are batched.
- **Wrong guess:** that dealings waiting for their receipts make up the memory peak. With one priority per session, a
  node held about 46 of its 320 at the most.
- **Not built:** letting an entry's signers skip its certificate. It would save 20 checks per member, but the coordinator
  relies on those checks for its attestations.
