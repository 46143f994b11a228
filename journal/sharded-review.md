# Review of the sharded entry

A model that wrote none of the code attacked [the sharing](sharing.md), [the register](register.md), [the entry](entry.md), [the shard selection](shards.md) and rules 3 to 20 of [the model check](model-check.md).
It read the code, and ran in-process tests and the seeded simulator, with at most 2 cheaters per group. The review is model-made, and its own two repairs have had no second reader.

**It found no way to shift a sum, to count an invalid input, to omit or revive an acknowledged request, or to frame a member.** One cheater could block a session forever, which is fixed.
**The design had no forward secrecy against a cheater, which [prekeys](prekeys.md) restore,** and one cheater could raise an exception in honest verifiers.

## Fixed

| | Attack | Repair | Test in `tests/protocol` |
|---|---|---|---|
| 1 | Receipts covered the statement, but holders store a share under the version's digest, which also covers the rank and `allows_repeat`. An owner or a lane-mask dealer changed one of those, and got the new version signed with the old receipts. Nobody had its shares, so a snapshot with it could never open | A receipt covers the version's digest | `entry/test_receipt_reuse.py` |
| 2 | An issuer withholds its evidence, and the owner's call ends before the issuer's timeout. That dealing never ended, and four of them blocked the owner in all sessions | A dealing ends with its calls | `entry/test_limits.py` |
| 3 | A full verifier evicted the evidence of the owner with the most bytes. Cheaters that each kept slightly less pending evicted an honest entry at every arrival | Bytes are weighted by their age. Cheaters must now refill the 48 MB while the honest entry is in transit | `entry/test_evidence_eviction.py`, with a scaled limit |
| 4 | A dealer pushes false shares of uncertified sharings, up to 80 per role and session. Each began a recovery that could not finish, and kept its offsets in memory | A recovery needs the sharing's certificate. That costs a mask's holder one round trip | `closing/test_uncertified_fraud.py` |

Fault 1 lay between two checked parts: the sharing identifies an entry by its statement, and the models by its version.

## Fixed after the review

These are the attacks as they were found. [Tunnels and fragments](tunnels.md) repair 6 and 7, and [halving a stalled batch](entry.md#decisions) repairs 8. The lane masks' budget is now 8.

**5. Later key files reveal inputs to a cheater.** A stream depends only on the dealer's one-time key and the holder's long-term exchange key. One verifier can request all 48 offsets of both sharings, and with later key files it computed all 64 shares of each.
Limiting those requests is no repair: the key files give the 16 stream-only shares, so 4 cheating indexes with offsets in each of the two shards complete the input. And 16 cheating indexes need only one later key per shard to pass the privacy threshold.
So for privacy, rule 1 has no end: a key counts as cheating even if it leaks years after the outcome. An eavesdropper without a cheater gains nothing, because commitments and offsets travel under ephemeral keys.
A repair needs exchange keys that holders publish in advance, keep outside the key file and delete after the outcome. An absent holder would keep its last one. [Prekeys](prekeys.md) are that repair.

**6. An oversized `OffsetReply`.** With 9 members and a valid session of 30,000 lanes, a lane-mask dealer omits a holder with 8 offsets. Each signer then builds a frame of 17.6 MB, for which a node's `send_frame` raises `ValueError`.
The simulator has no frame limit, so the test measures the size. Honest dealers stayed below the 16.8 MB in the five roster sizes that were computed, with at most 14.7 MB. `Share` and `OffsetReply` need splitting.

**7. Silent cheaters deny an outbound-only member its acknowledgement.** It cannot reach the outbound-only holders. With 20 members, 5 of them outbound-only, those and 4 cheaters hold 21 indexes, and a write quorum tolerates 19.
The input stays pending. It takes 4 outbound-only indexes, which [only small rosters](shards.md) have. Relays with signed replies would repair it.

**8. A stalled session blocks those in its batch.** The first phase succeeds for all sessions of a header or for none, and ends only after 29 refusals. If 3 of 9 members abstain from an older session and 2 cheaters are silent,
a standing submission to a newer one waits as long as the older one is unfinished. The older session is then beyond its bound, but the newer is not. Splitting the batch is not enough: four stalled calls would occupy all of the owner's dealings.

**Bounded, but large (computed, no test).** A lane-mask dealer has the budget of 80 sharings although it needs one, and holders store them before any certificate. With 6 shards, 96 cheating holders and 2,686 elements, that is 82 MB per session on each holder of the lane-mask shard.

## What held

| Claim | How it was checked |
|---|---|
| One joint fingerprint per batch is sound | The argument was derived again from `layout.py`, `circuit_merging.py` and the padding constraints. Both commitments and the proof's commitment precede z. In three batches of two sessions, a change of any one of the 96 positions, 4 of them padding, failed the proof |
| Sessions of a batch can be opened at different times | By argument: the joint fingerprints are hidden by the first session's proof blinding, and that by its 8 binding columns. No stored share has either, so even a whole known session reveals nothing about another |
| Lane masks | By reading: the two sharings have independent streams and binding columns, and the unpacked fingerprint follows from the packed ones. A snapshot's signer requires three distinct dealers of one group, for that shard and session. No lane mask passes as an entry |
| A cheating issuer with 16 holders learns nothing | By argument: the owner answers one statement per sharing, a retry has new secrets, and a false mask fails the proof whatever the input is. A fraud proof against the issuer discloses only the mask |
| No honest dealer can be framed | By reading: a fraud proof needs the one-time key's signature of the commitment, the accuser's roster key and a committed offset. Tags name the share index, so none can be reflected |
| Acknowledged requests are neither omitted nor revived | By reading the holder, the writer, the resolver and the snapshot check against the rules |
| No other frame crashes a node | One of 9 members sent 50,740 mutated entry frames over three seeds. It signed each mutated header and withdrawal again, which the seeded test in the suite does not. Only violations were raised, and the session then opened to the exact sum |
| Each group lies in one neighborhood | By reading the selection and `_is_intact`. The bound must hold for the neighborhoods of cheaters too, since any member can be a group's center |

## Rules 3 to 20

| Rules | State of the code |
|---|---|
| 3, 5, 6, 7, 9, 10, 14, 17, 18, 19 | Followed |
| 4 | The order is followed. Key generations and stable member IDs are not built, so a replaced key still writes in the sessions of its version |
| 8 | A withdrawal is always written. The read of 36 holders [was added later](entry.md#reading-the-own-register) |
| 11, 12 | Followed since repair 1. The retention of old exchange keys was not examined |
| 13 | Followed, except that the budget has one key generation |
| 15 | Followed for the freeze. The forwarding of the close is outside these packages, and was not tested |
| 16 | Followed in the second phase. For the first, see fault 8 |
| 20 | Followed for a failed disk check. New keys need amendments. A process that is known to be a second copy still answers in the sessions that it has joined, which rule 2 counts toward the 16 |

## Wrong guess

An honest dealer's `Share` was expected to exceed a frame at 30,000 lanes. It has 13.2 MB: vectors are shorter in small rosters, and the stream-only indexes leave a holder at most 6 offsets.

## Not examined

- The range proof itself, the arithmetic kernels, and the numbers in the error bounds.
- `summation/`, `sharded/`, the snapshot's proposer, and rules 21 to 41, including the † parts of 24, 28 and 36. Of `repair/` and `snapshot/`, only the parts that consume entries were read.
- The witnesses behind rules 19 and 20, and damaged share stores.
- Exhaustion of CPU or bandwidth by valid frames, timing side channels, real processes, and attacks on rosters above 20 members.
