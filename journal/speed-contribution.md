# CPU and memory of dealing, opening and their cryptography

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
