# Prekeys for forward secrecy

## Problem

A share is a stream plus an offset, and the stream came from the dealer's one-time key and the holder's roster key. [The review](sharded-review.md) showed that one cheating verifier, with key files that leak years later, computes all 64 shares of both sharings.
Release 0.4.0 promises that later key files decrypt nothing. An absent holder must still get its share, so it cannot choose a key during the entry.
A model wrote the design and its tests, and another has [read it](engine-review.md).

## Design

A holder floods a signed *bundle* of 10 X25519 prekeys. Each has a *last slot*, and the holder keeps its secret until every session that was admitted by then has finished.
The last slots lie 1, 4, 16 and so on up to 4^9 slots ahead, or up to twice that, and a dealer takes the first that covers its sessions.

| Requirement | Mechanism |
|---|---|
| Nobody needs to agree on a key | Any signed prekey that covers the session is usable. The dealer commits to its choice in the holder's Merkle leaf, so a holder with two bundles confuses nobody |
| No dealer can name a key that its holder lacks (rule 12) | A receipt shows that the holder had it. For each other index, the verifier gets the bundle with the offset |
| No holder can frame a dealer | A fraud proof uses the committed key. One of small order gives a public stream, and has no proof of equal logarithms |
| An absent holder gets its share | Every full member stores all bundles, and the later prekeys last |
| A lost disk blocks nothing | The holder is absent from sessions under its lost keys. It begins a new *generation*, and verifiers refuse the older ones in sessions that are admitted 120 s later. An immediate refusal would let a cheating holder fail honest dealers |
| No cheater can force the roster key | A dealer waits until it has every holder's bundle, or 36 indexes' and the directories of 3 neighbors |
| A member without state | One `PrekeyQuery` to any full member returns all bundles, 140 KB at 1,000 members |
| No work per session | A holder publishes again after an hour or 1,024 slots, and only if the chain has advanced |

A sealed chain deletes all its prekeys after its last session. Safe deletion depends on the chain alone. Time decides only when a bundle is replaced, and when a revocation begins.

## Rejected on paper

| Option | Why not |
|---|---|
| Keys in the admission, or a key table in the chain | Each voter verifies 384 signatures per rotation on the critical path, and each slot's value grows by 12 KB per table. The first session would have no keys |
| A key per session, sent to the dealers | 128 more frames per entry, and none from an absent holder |
| Keys fetched during the mask request | The issuer deals before its offer, so it would need another round trip |
| One key that lasts until it is replaced | A holder could delete it only by trusting that every verifier has heard of its successor |
| Keys in the commitment | 2 KB in each of 128 `Share` frames, a quarter of an entry's bytes |
| Seeds for live holders, and ciphertexts only for absent ones | A verifier can claim that any receipt is false, and the network can make 28 holders look absent |

*Wrong guess:* a revocation could apply to all sessions after its delay. A lane-mask dealing that had waited through an outage would then be refused forever.

## Cost

One run each in the simulator, on a busy host.

| | Before | After |
|---|---|---|
| `python -m benchmarks.entry`, one session: hops, frames, KB | 9, 408, 1,062 | 9, 408, 1,073 |
| A rotation of all 384 holders among 1,000 members, per member | | 1.0 MB sent, and 12 ms of CPU. The simulator shares verified signatures; 384 take about 25 ms more (computed) |
| Idle, per member | | No frame, and 0.01 ms of CPU per second |

## Erasure

`tests/privacy/test_erasure.py` searches every byte of real state directories for the small values and for the cipher keys of the large ones.
Shares and offsets were gone 30 s after the outcome, with the store's next checkpoint, and prekeys after about 60 s. Neither ever enters the SQLite archive or its write-ahead log.
A backup has no prekey secret, so its restore begins a generation, and [the other holders](lost-shares.md) supply what was dealt during its absence. It keeps the shares, because a restore of all nodes would otherwise lose acknowledged inputs.

## Limits

- **A holder without a valid bundle gets its stream under its roster key.** That is one which has not run since the last change of members, keys or policy, or has been absent for 4^9 slots. Its key file then counts as a cheater's for those sharings, forever.
  Giving it no share would need the verifiers to agree on who has a bundle.
- A prekey serves several sessions. If its bundle was `d` slots old at an admission, it expires at most `8 * d` slots after the bundle. The first session after a rotation has a prekey of its own.
- In sessions that are admitted up to 120 s after a holder returns without its secrets, or after a verifier's restart, a cheating dealer can still use a lost prekey. That holder is then absent from the session's opening.
- A [light member](light-members.md) has no neighbors, and merges the answers of 3 of its issuers.
