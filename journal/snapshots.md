# Snapshots and repair

## Problem

After the close, each [shard](shards.md) must fix which versions count, and each holder needs a share of every one of them. The first is on the critical path of every result.
The second fails for a holder that missed a single share. Neither may wait for a particular member. `protocol/snapshot` and `protocol/repair` implement rules 13, 15 and 19 to 27 of the [model check](model-check.md).

## From the close to a certificate

It takes 5 hops and 3 commits: the freeze, its witnesses (2 hops), the report, the offer, and the signatures after the signers' commit.
A shard may certify several snapshots, since each has every committed version or a later one, and the manifest selects one. So proposers need no views or locks, and can run in parallel.

| Choice | Reason |
|---|---|
| Two proposers at once, and twice as many after each timeout | With 5% paused and 6 shards, a single proposer would cost a timeout in 26% of the closes, and two do in 1.5% (computed) |
| One order of proposers per shard | An order per session would split sessions that close together. One per slot needs agreement on the slot |
| The offer goes to the 2 groups with the most reports, and after a timeout to the shard | Reports show who is responsive, without a probe |
| A table is fetched only if 36 indexes have reported and too few are proven | A liar's table then normally costs nothing |
| An offer has only the sessions that are ready, and is halved after 8 round trips | The signers may have finished one session. One offer per session would repeat every report, and add to an overload |
| Early reports and offers wait for the local close | Members close at different times |

### Measurements

`python -m tests.protocol.closing.measure MEMBERS SESSIONS PAUSED_SHARE CLOSES`, with 320 simulated members in 4 shards and 4 inputs per session. A hop takes 1 to 5 ms, a commit up to 2 ms, and computing no time.
The times run from the close to the last shard's certificate. Members pause at the moment of the close.

| Sessions | Paused | Closes | Median, ms | 90%, ms | Maximum, ms | Offers per shard, KB |
|---|---|---|---|---|---|---|
| 1 | 0 | 10 | 19 | 20 | 20 | 229 |
| 1 | 5% | 30 | 20 | 20 | 220 | 222 |
| 1 | 25% | 30 | 23 | 1,019 | 1,020 | 185 |
| 40 | 0 | 2 | 19 | 19 | 19 | 3,803 |

That was the first version. Two changes followed, one for the bytes and one for the time:

| Change | Before | After |
|---|---|---|
| An offer names each distinct table once, instead of once per report: offers per shard for 40 sessions | 3,803 KB | 844 KB |
| A holder whose freeze is not witnessed within a round trip probes its neighbors, and so asks its substitutes before their timeout of 1 s: 90% and maximum with 25% paused | 1,019 and 1,020 ms | 419 and 621 ms |

The 40 sessions' reports take another 564 KB per shard.

## The lists

A holder must know the version of each input and mask that it adds. The plan was that the signers push these lists during the vote.
At 1,000 members a holder's lists have 333 digests, or 11 KB per session. One copy for each of the 384 share indexes is 164 MB for 40 sessions, sent by 36 signers (computed).

A holder nearly always knows the lists already: they are its own table, and the highest mask of each member. So the certificate has a bitmap and one digest per list, and a holder compares that with what it derives.
If they differ, it fetches the list from two signers, in 2 hops that overlap the vote. That happens after a missed entry, or a correction that was dealt and is not in the snapshot.
One such correction makes its whole mask shard fetch one list. The signers still store all lists before they sign, and serve any member.

## Repair

All requests are keys of one `KeyedFetcher`, which batches them per peer and doubles the sources after each timeout. The consumer validates. `Fetcher` did not fit: it has a timer per item, no batching and no backoff.

| Trigger | Fetched | Attempts |
|---|---|---|
| `Register` without a share | The offsets, from the entry's signers | 5 |
| A restart, a stall, or lost contact with most neighbors | Three holders' inventories of entries, masks and lane masks; then certificates; then offsets | 5 |
| The first certificate of a snapshot | Lists, certificates and offsets | 5 |
| The manifest | The same | Until the outcome |
| A stored share is false | The sharing's certificate, and then disclosures. Their request is the fraud proof | 5, or until the outcome if the manifest names it |

Three inventories do not guarantee completeness, which would take 36. Verifiers push offsets too, and the manifest's repair covers the rest.

| Data | Who gets it |
|---|---|
| Version lists, lane-mask certificates | Any member |
| Inventories, tables | The shard's holders |
| An entry | The holders of its home shard and its mask shard |
| A disclosure | The holder of the accused share index, encrypted, for the one session of a valid fraud proof |

Per peer and round of the clock, replies are limited to 1 MB, fraud proofs to 16, and a shard's snapshot frames to 512 sessions. A signer accepts 4 snapshots per proposer and session.

## Refusing a fraudulent dealer

Without a consequence, a dealer can cause the same recovery in every session. The accuser therefore floods its proof with the signed header. Each member verifies and stores one per dealer, and names that dealer in its observations.
Holders give it no further receipts, owners skip it as an issuer, and lane-mask dealers take its turn. Its certified entries stay valid and are repaired (rule 23), and it can withdraw.

| Option | Verdict |
|---|---|
| A chain entry, as first planned | It needs a new slot value, and the proof's offset in every vote's input. Nothing needs agreement: 29 informed indexes already deny a certificate |
| **A flood between neighbors, offered again every 15 s** | It also reaches an empty disk. A proof above 2 MiB is not flooded, since every member stores it and a cheater can accuse itself |

The refusal lasts for the sessions of one roster version. A member whose key was stolen, or whose memory was faulty, is accepted again after any amendment, normally the one that replaces its key.

## Not built

- **A holder that lost its disk** recovers only the shares for which it gave no receipt, since verifiers keep no other offsets. It does not report, and is absent from the opening of those sessions.
- **The order of proposers does not adapt.** While both of a shard's first two are away, each close costs a timeout of 2 round trips, at least 0.2 s.
- **A false inventory** causes up to 41 useless requests per item before they end. Its size is bounded, but its sender is not avoided afterwards.
- [Node processes and full tables](speed-close.md) have their own entry. The safety arguments had no second reader.
