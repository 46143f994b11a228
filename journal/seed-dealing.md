# Dealing seeds instead of vectors

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharing.md](sharing.md). Before that, a restarted member had ceased to resume its dealing; see [late-bindings.md](late-bindings.md).

## Problem

With Shamir shares ([dealing.md](dealing.md)) a member sent 46 vectors: a third of a session's bytes, and 21 MB per batch of 40 sessions.
It stored as much, and a batch's memory peak was in this phase. A member that restarted before its entry was certified abstained, and two
cheaters plus one lost disk delayed a session for good.

[absence-design.md](absence-design.md) has the options on paper. This entry has what was built: replicated sharing with 5 roles, in which every
share is a seed. The losing design is commit `510cb7a`, the last with Shamir shares. The arguments are model-made, and a model reviewed the design
but not the two departures from it that are marked below.

## Gain alone

`python -m benchmarks.dealing --lanes 2400 96000` on both commits, three runs each, side by side on an overloaded 32-core AMD EPYC (load about 70).
Per member, for contribution and opening, without range proofs, TLS and disk:

| Elements | Design | Sent | Stored | CPU | Messages |
|---|---|---|---|---|---|
| 109,731 (40 sessions) | Shamir | 21.1 MB | 20.7 MB | 145, 166, 167 ms | 66 |
| | Seeds | 3.58 MB | 4.44 MB | 73, 88, 88 ms | 91 |
| 2,759 (one session) | Shamir | 583 KB | 565 KB | 11.4, 12.3, 12.8 ms | 66 |
| | Seeds | 159 KB | 264 KB | 13.4, 14.0, 16.9 ms | 91 |

A byte costs about 30 ns to send and receive, which these times omit: 526 ms less per batch, and 13 ms less for one session, against 2 ms more
of computation. What remains is the difference, once per neighbor (3.51 MB). Mixing needs each neighbor's value, so that is the floor for this graph.
The stored bytes are nine differences and the member's own proof.

## Where the time goes

A member expands 620 seeds and takes 360 fingerprints per instance: 90 and 80 seeds for its difference, 90 for its header, 54 for each of 5 roles,
and 90 for the nine values. Each row is one change, at 110,000 elements:

| Change | Before | After |
|---|---|---|
| Fingerprint: 2,048 precomputed powers instead of 256 | 154 us | 86 us |
| Fingerprint: one pass for all four coordinates, left to the compiler | 86 us | 86 us, dropped |
| Fingerprint: explicit 32-by-32-bit products in 64-bit lanes, reduced by one minimum | 86 us | 30 us |
| Expansion and sum: AES-256-CTR instead of BLAKE3 (stream alone) | 114 us | 91 us, dropped |
| Expansion and sum: the keystream of AES-256-GCM, which the library computes faster than CTR | 119 us | 54 us |
| The same at 2,700 elements, where the cipher's setup counts | 2.5 us | 3.1 us |

The stream alone takes 40 us, so the roofline for this design is 620 x 40 us + 360 x 30 us = 36 ms, and the kernels take 44 ms. The rest
was not profiled on an idle machine. The longest job is the header, at 8 ms, so no job of the dealing is split further. The prover is the longer one.

- **Wrong guess:** the design expected the existing kernels to do. By the rows above they would take 129 ms.
- The design kept one sum per block between the rounds. Expanding again for the header costs 10 more expansions, holds one vector instead of 11,
  and makes the dealer's computation the holder's check on all blocks.
- A user checked each binding by expanding the mask again. It now computes its input's fingerprint as a verifier will, and checks single masks only if that
  differs: 80 expansions less.
- The difference's fingerprint is in the header and checked by the signers, so verifying an entry reads no vector.
- The prover commits and the own seeds are expanded while the offers travel.

## Restarts

Repeating a round is dangerous: two differences under one pad reveal their difference, two proofs under one commitment open twice the columns, and a
neighbor with two roles needs one accomplice. Options:

| Option | Extra hops | Verdict |
|---|---|---|
| Witness the start, as before, and repeat only stored rounds | 0 | A missing record can be a rollback, so a member that is killed before its dealing is never counted |
| Witness at the challenge, and certify only a witnessed header | 1 | A rollback can send two headers over the same seeds, and it takes one more round of witnessing |
| Witness before the dealing and before every entry request (the design) | 4 | Simplest |
| Witness before the dealing, and before a request only if it did not wait for an issuer | 2 | Chosen |

**First departure:** an honest issuer has one certificate, which fixes whether its mask is usable, so all requests that waited for every certificate agree.
The cost: a member that restarts between its dealing and its request cannot know whether it sent one. It must wait for every issuer, and is not counted
if one of them never returns.

The proof is stored with the difference, so a restart after the dealing recomputes nothing and depends on no determinism. Before that, only hashes have left.
A member recomputes its challenge, and abstains if it differs. The two extra hops are a real cost for one small session: one round trip and two commits.

Sixteen real nodes were all killed 0 to 200 ms after an instance began, and restarted. In 5 of 5 sessions all 16 were counted, 0.4 to 1.4 s after they were ready.

## Backups

**Second departure:** a holder sends its encrypted role to 4 of the 7 other holders instead of all. Three include an honest one. That is 20 messages per
member instead of 35. Putting the ciphertexts into the certificate would need no message, but the certificate of a dealing without an entry is not stored anywhere.

## What got worse

Any 5 of 8 receipts used to certify a dealing. Now a holder that answers the first rounds and then refuses its receipt costs a replacement. With a maximal
coalition that does so (`false-reports`, 40 simulated members, two seeds of two sessions), the median session took 0.9 s instead of 0.2 s, and the slowest 2.9 s.
A member remembers such holders and gives them roles last.

A dealer with one wrong block gets at most 3 complaints for its first roles, and its accomplices sign. It is excluded all the same, but may be reported as absent
instead of invalid.

## Checks

| Run | Result |
|---|---|
| `benchmarks.fault_sweep`, 600 seeds | No violation |
| `benchmarks.cheater_sweep maximal --members 40 --seeds 2` | Every session exact, and no honest member named or omitted |
| `benchmarks.disabled_checks` on the dealing, the contribution, the opening and the certificates | 73 checks. One was unreached, and has a test now |
