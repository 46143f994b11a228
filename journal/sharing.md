# Verifiable sharing to a shard

An input that stays on its member's disk is lost if that member is off at the close. `crypto/sharing/` shares it at submission to 64 share indexes, of which 16 may cheat.
The member shares `x + m`, and an issuer shares the mask `m` to another shard. A model wrote the scheme and the arguments, and only models have attacked them.

## Key exchange

A sharing takes 64 exchanges, which is about two thirds of a lone session's dealing. CPU time of one, on a busy host:

| Candidate | µs | Roster keys |
|---|---|---|
| **X25519, OpenSSL** | 67 | `exchange_key` |
| X25519, libsodium | 69 | `exchange_key` |
| P-256, OpenSSL | 93 | None, and the binding has no point addition |
| Ed25519 with the subgroup check, libsodium | 200 | `signing_key` |
| BLS12-381 G1, arkworks | 477 | `vote_key` |

PyNaCl has no ristretto255. A prime-order group was expected to need new keys or the 200 µs, but only the proofs need it. Clamped X25519 scalars already clear the cofactor,
so exchanges use X25519, and the rare proof of equal logarithms uses the Edwards form of the same points, with subgroup checks. The one-time key is an Ed25519 key, whose signature proves possession.
Verifiers check that signature. A holder does so only before it discloses a secret. A member with several indexes costs one exchange.

## One polynomial

The commitment and the context fix every share, as a stream plus an offset, and their hash selects two points. Take 21 shares that are on no polynomial of degree 19. A linear combination of them is a nonzero vector,
whose fingerprints vanish at both points with probability at most (L / 2^122)^2, for L up to 2^20 columns. There are under 2^56 such sets. So all shares that match the published fingerprints lie on one polynomial,
except with probability 2^-148 per hash evaluation. 36 receipts include 20 honest holders, who determine it.

## The joint proof

| Sessions of 2,686 elements | Joint: bytes | prove, ms | verify, ms | compile, ms | Separate: bytes | prove, ms | verify, ms |
|---|---|---|---|---|---|---|---|
| 1 | 59,428 | 4.2 | 0.25 | 0.8 | 59,428 | 4.2 | 0.25 |
| 8 | 119,204 | 11.4 | 0.61 | 2.2 | 475,424 | 33 | 2.0 |
| 40 | 201,252 | 39.6 | 1.26 | 6.3 | 2,377,120 | 166 | 10 |

`python -m benchmarks.sharing --proofs`; the separate figures are multiples of the first row. The joint proof wins even if a verifier compiles the circuit for a single use.
Holders do not compile, but merge the layouts once per set of sessions, in 0.15, 0.8 and 3 ms.

**Layout.** Each region of a session's vector is padded to a multiple of 4, which adds 0.7% at 2,686 elements. That form depends on the session alone, so shares of different batches add up.
The merged circuit has the same padding, constrained to zero. Each column of each session's share is therefore one column of the joint vector, and no two are the same one.
Padding only the shares would be unsound: a padding element would have the weight of the next session's first element, and could cancel a shift there.

**Soundness.** Both sharings' vectors and the proof's commitment are fixed before z. The receipts cover the joint fingerprints, and 20 honest holders have compared them with their shares, so they are those of the polynomial.
Let d be the difference of the two shared vectors, arranged as a joint vector. The range proof shows that a committed, valid vector has the fingerprint of d, so it is d, except with probability 2^-100.
The arrangement is injective, so each session's part equals its part of the valid vector. That holds whichever sessions are counted later.

The first plan had a fingerprint at z per session. One per batch suffices, because it is checked only at the entry, when all sessions are present.
Only the binding fingerprints and the offsets' digests are per session, so that repair and fraud proofs work for one session alone.

**Zero knowledge.** Give the adversary the mask, 16 shares and all fingerprints. The 16 shares are uniform, and with them the fingerprints of a basis are equivalent to those of the 4 secret rows.
Each row of each session has 8 consecutive uniform columns, which hide its two binding fingerprints and occur in no other. The circuit's 16 blinding elements are 4 consecutive columns in each row of the first session.
They hide the row's fingerprint at z^4, whose minimal polynomial has degree 4 after the redraw. So a simulator draws all fingerprints uniformly, and runs the range proof's simulator on their combination.
The first session's columns are never opened, so it does not matter if that session finishes earlier. `tests/crypto/sharing/test_privacy.py` confirms the linear part by ranks.

## What the second review broke

| Attack | Repair |
|---|---|
| The fingerprints at z follow the header, so a dealer can show verifiers other ones than holders, and prove another vector | A receipt covers them |
| For the same reason, a holder could frame a dealer with invented fingerprints at z | Fraud and repair use only the binding fingerprints |
| If the proof of possession covers only the dealer and the version, a forged root or fingerprint makes an honest share look false. Then only the caller's check of the certificate stops the holder from disclosing its secret | The one-time key signs the whole commitment, and `prove_fraud` verifies its own result |
| A dealer gives the verifiers a valid proof of possession and the holders an invalid one, so they reject the fraud proof and never help | The fraud proof carries the valid one |
| A holder sends false MACs, which the dealer cannot check. The verifiers then have neither its receipt nor its offset | `IncompleteEvidenceError` names the offsets to send |
| A stream-only index can have a false share too | The fraud proof works without an offset |
| A holder that keeps only its share cannot help a recovery, since the points are public by then and a plain share proves nothing | Holders keep the seed, the offset and the path |
| A dealer names false holder keys (found by the model check) | The context includes the keys. The caller must not take them from the dealer |

A [third review](sharded-review.md) bound the receipts to the version, and showed that the streams had no forward secrecy. They now use [prekeys](prekeys.md), which the offsets' tree commits to.

The other algebraic repairs held. Keeping just the 4 columns of proof blinding in an opened sum already leaks.

**What a recovery reveals.** The fraud proof publishes the accuser's streams of that sharing, at all its indexes. The accuser learns one session's `x + m` or `m`, which the cheating dealer knew and could have published.
No honest dealer's sharing is ever disclosed, so a cheating issuer exposes only its mask, and `x + m` keeps its threshold of 16.

**Not repaired.** A cheating dealer can give valid shares to only 36 indexes. If c of those collude with it and stay silent, recovery tolerates only 16 - c absent holders among the rest.
Otherwise the opening waits for their return. That costs time, never correctness. A higher quorum of receipts would help, but would delay honest submissions during outages.

## Speed

`python -m benchmarks.sharing`: milliseconds of CPU, as the range of three concurrent runs on a busy host, with the first run's roofline in parentheses.

| Elements | 2,686 | 6,695 | 35,148 | 40 x 2,686 |
|---|---|---|---|---|
| Dealer | 4.2-5.6 (3.3) | 5.0-6.3 (4.5) | 8.7-9.2 (5.6) | 27-36 (10.6) |
| Holder, with its receipt | 0.20-0.29 (0.05) | 0.20-0.32 (0.05) | 0.22-0.34 (0.07) | 1.1-1.9 (0.17) |
| Verifier, without the proof | 0.26-0.37 (0.11) | 0.24-0.43 (0.12) | 0.26-0.39 (0.12) | 0.7-1.1 (0.17) |
| Sum of 333 shares | 0.12-0.20 (0.03) | 0.19-0.33 (0.06) | 0.76-0.90 (0.34) | |
| Replica | 0.19-0.28 (0.02) | 0.26-0.43 (0.05) | 0.7-1.1 (0.23) | |
| Replica, 16 false shares first | 1.0-1.6 | 1.1-1.8 | 1.5-2.3 | |
| KB from the dealer to all holders | 215 | 408 | 1,773 | 6,940 |
| KB to a verifier, with 3 offsets | 11 | 23 | 109 | 357 |

| Change, at 2,686 elements | Before, ms | After, ms |
|---|---|---|
| The dealer's matrix product keeps 64-bit sums in registers | 0.20 | 0.10 |
| Error location in one kernel instead of numpy calls | 3.7 | 1.6 |
| Sums without multiplications by 1 and -1 | 0.55 | 0.19 |
| 64 MACs in 4 vectorized hashes: the holder's total, within the host's noise | 0.35-0.41 | 0.33 |

Stacking the shares before the sum took 2.2 ms instead of 0.85 at 35,148 elements.

The holder is 3 to 11 times above its roofline. Its profile is flat: after the exchange, some 270 small Python calls. [Kernels for all sessions](speed-entry.md#what-each-change-gains) have since halved its time for a batch.
In a batch the dealer's largest cost is hashing each 2.7 KB offset separately, 6 ms, because BLAKE3 does not vectorize at that length. The binding fingerprints are 640 bytes per session and holder, a quarter of a batch's bytes.
