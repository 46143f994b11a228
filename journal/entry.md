# From a submission to its acknowledgement

An input must count even if its node is off at the close. `protocol/entry/` joins the [sharing](sharing.md) and the [register](register.md) under the [engine's rules](model-check.md),
in the measured [wire format](wire-format.md). Its `__init__.py` lists the frames. A model wrote it, and another reviewed it.

## Cost

`python -m benchmarks.entry [--paused 15]`: 300 simulated members, 2,000 lanes with a history, medians of 7 entries in one run. The figures are those of all members together, which is the mean per node if everybody submits.
CPU is thread time on a shared host. **It has no TLS, sockets, disk or wakeups,** which the [replay](wire-format.md) measures.

| | Hops | Frames | KB | CPU, ms |
|---|---|---|---|---|
| One session | 9 | 408 | 1,062 | 213 |
| The same, first entry of a process | 11 | 664 | 1,072 | 210 |
| The same with 5% paused: first; later | 13; 9 | 789; 501 | 1,144; 1,059 | 254; 231 |
| 40 sessions together | 9 | 408 | 16,148 | 748 |
| The same with 5% paused: first; later | 13; 9 | 796; 501 | 17,780; 15,881 | 1,034; 862 |
| Withdrawal from one session | 4 | 256 | 28 | 41 |
| Lane masks of 4 shards, once: one session; 40 | 5; 9 | 4,011; 8,022 | 12,843; 367,103 | 2,283; 16,673 |

Hops include waits. The holders' background records for their witnesses add up to 512 frames and 77 KB per write, and are in the CPU column. Writes within one second share them. The table precedes the [bursts](#bursts), which add up to 0.2 s to 40 sessions, and the [work on many nodes](speed-entry.md).

- **A lone session misses both goals** of 190 ms and 1.1 MB, with 213 ms and 1.14 MB before the close. The profile is flat: the holders' share checks take 18%, and signatures 17%.
- **Each of 40 takes 19 ms and 0.40 MB,** against goals of 60 ms and 0.6 MB for the whole session.
- Each of a shard's three lane-mask dealers sends 31 MB for 40 sessions. With 5% paused, all shards had their masks after about 2.5 s.

## Decisions

| Question | Decision | Reason |
|---|---|---|
| Exchange keys and shards in the header | None. Each role takes them from the roster | A dealer cannot name others, and the commitment's digest binds them |
| Ephemeral keys | One per process, fetched on first use. Whole frames are encrypted | Only a first entry pays for the exchange. The repair uses the same channel |
| Resending | Shares, offsets and proofs only after a loss or on request | A timeout would multiply an overload. Each end's count of link losses travels with its key, since a full queue is reported only to the sender |
| Timers | Only at the owner | A repeated `Challenge` or `Certify` makes its receiver repeat its own step |
| Verifiers | 6 that gave receipts; after each timeout 1, 2, 4 and 8 whole groups | Two more verifiers cost 160 KB |
| MACs per receipt | 64, against the wire format's 16 | That costs 104 KB, but no choice of groups can force a new dealing |
| A false mask seed | Three rejections in one group replace the issuer | Comparing the issuer's fingerprints with the seed would need a further frame |
| Calls of one session | One after the other | Each gets its own acknowledgement, and a migrated write precedes a manual one |
| Batching | [A burst shares one entry](#bursts), up to 64 sessions or 2^18 elements | A lone call waits for nothing |
| When a version can count | Once its certificate is stored. Signatures reach only the owner, encrypted | A call or process that ends earlier leaves the input unchanged, not pending |
| A stalled batch | It is halved until the stalled session is alone. Of 4 dealings, a stalled one yields to a waiting call | Refusals name no culprit reliably, since cheaters can add theirs. A preempted call waits twice as long each time, which spares its budget |
| Joining a session | Witnessed at the admission, by any group of witnesses | No entry waits for it. With a quarter absent, 11% of the holders lack five live neighbors (computed) |
| Missing shares | Each signer offers their IDs, and the holder requests them | Six unasked copies would fill the link of a paused holder |

**One stored value per sharing,** as the [holders' log](holder-log.md) advises. Each session's part is encrypted under a local key of that session, so an outcome erases its shares without rewriting those of 39 other sessions.
The value has the share itself, from which a fraud proof recomputes the offset. One value per session came first, because its reads are shorter. Running sums have since made reads rare. For a holder's 333 sharings of 40 sessions on the real store, in one run with two copies:

| Values | CPU of the writes, ms | File, MB | Reading one session; each of 40 in turn, ms |
|---|---|---|---|
| Per session | 880 | 148 | 7.7; 310 |
| **Per sharing** | 196 | 96 | 25; 1,000, or 25 if all are read together |

## Reading the own register

A backup from during a call can pass the disk check, and then showed the replaced input as `committed`. So each process asks its home shard for later entries than its disk has: in the sessions that are open at its start, and in those whose slot it has lost.
The state is `pending` until 36 indexes have answered. A later entry is registered again, and shown once 45 have it.

| Option | Verdict |
|---|---|
| Witness each certificate before `Register` | No extra hop, but every acknowledgement would need 5 live witnesses |
| Only repeat the last `Register` | An abandoned correction blocks it, and an empty disk has none |
| After a restart, deal an uncertified request again | At the next number, an old disk would undo a later withdrawal. At the same number, it can still win a tie |
| **Read 36, and write back** | One round trip and 128 small frames per start, for up to 64 sessions |

The read finds every acknowledged request. It can miss an unacknowledged entry of a lost disk that fewer than 45 indexes have, which may still count.

## Bursts

On 100 node processes, each of 8 sessions cost nearly as much as a lone one. The benchmark kept only 2 requests in flight per node, and each now lasts until its acknowledgement.
With all in flight, the first still went alone, and the others followed in small groups. Lane masks did the same for admissions.

A call that overlaps a recent one of another session now starts a *burst*, as does a standing submission. Dealing waits until no call has arrived for a round trip, at most 2 s, and [less in a steady stream](speed-overload.md#the-rush). An attempt that still awaits its mask joins the burst.
Admissions within 4 round trips of each other are held likewise. A client that awaits each answer before its next request gets one entry per session, and no delay.

`python -m benchmarks.burst --nodes 20 --runs 8,40 --cheater-share 0 --paused-share 0`, one run per row on 4 shared cores. The figures are per node and session, and include the close.

| Change, cumulative | Sessions | Attempts | Lane masks | Evidence, KB | MB sent | CPU, ms |
|---|---|---|---|---|---|---|
| None | 8 | 0.69 | 0.38 | 1,503 | 4.18 | 366 |
| The benchmark submits together | 8 | 0.33 | 0.46 | 1,501 | 4.33 | 319 |
| Bursts | 8; 40 | 0.24; 0.04 | 0.16; 0.08 | 1,125; 749 | 3.95; 2.86 | 217; 139 |
| A dealer waits for late receipts as long as their offsets would take, up to 4 round trips | 8; 40 | 0.22; 0.05 | 0.16; 0.08 | 283; 100 | 2.94; 2.33 | 165; 116 |

Attempts include those that joined a burst. Of the last 2.33 MB, 1.29 are the summation, and about 0.6 the lane masks (computed). Per node, both shrink as the roster grows.
**100 nodes were not measured again on an idle host.** On 4 cores of a host with a load of 110, calls reached their 20 s and were repeated, and each of 8 sessions cost 532 ms and 5.6 MB.

Further lane-mask dealers first started on a fixed schedule, so on slow uplinks nearly all holders dealt. They now allow twice the time that the shard's first lane mask took, and until then the slowest upload, unless the first three are down.
A dealer also uploads its long dealings one at a time. In the simulator, one run each:

| Members; sessions; lanes | Conditions | Before | After |
|---|---|---|---|
| 9; 1; 50,000 | 20 Mbit/s | 37 s, 510 MB | 19 s, 165 MB |
| 20; 40; 2,000 | 20 Mbit/s | 37 s, 728 MB | **40 s,** 418 MB |
| 72; 40; 2,000 | 20 Mbit/s | 17 s, 532 MB | 13 s, 361 MB |
| 20; 40; 2,000 | Two first dealers paused | 16 s, 330 MB | 5 s, 318 MB |
| 20; 1; 2,000 | Two first dealers paused | 3.2 s, 15 MB | **4.2 s,** 15 MB |

## Bounds against a flood

| Resource | Bound |
|---|---|
| Shares, a verifier's offsets, issued masks | 80 per owner and session, above its [floor](version-floors.md). Requested repairs and withdrawals are exempt. The issuer's count is not stored |
| Lane-mask sharings | 8 per dealer, shard and session. 96 cheating holders and 2,686 elements make that 8 MB on a holder of the lane-mask shard (computed) |
| An issuer's masks in memory | 4 per neighbor, for 2 minutes after their last use |
| Unpaired evidence at a verifier | 48 MB, or 145 bytes per element of the longest session. The owner with the most loses its oldest |
| Requests, including valid duplicates and withdrawals | 256 per peer and second. Further ones get a `Rejection`, and an honest sender repeats them |
| Invalid requests, such as a bad share | Each gets a `Rejection` with its reason, as does a bad proof. After 32, the peer's requests are ignored for up to 10 s |
| Shares that wait for their admission | One per dealer and role, 8 MB in all, for 4 round trips |
| Frames that wait for a key | 16 per peer, for 30 s |
| Served offsets; other fetches | About 1 MB per share index and clock round; [1 MB per peer and round](snapshots.md#repair) |
| Oversized and relayed frames | See [tunnels](tunnels.md) |

Unrequested `OffsetReply` frames and key offers are limited only by the transport's rates.

## What failed

- **Receipts certified a version that no holder had.** They covered the statement, but not the rank or `allows_repeat`, so a dealer could sign a second version, and block the opening. The review found it. They now cover the version's digest.
- **Four stalled dealings without calls blocked all submissions** of their owner. A dealing now ends with its calls.
- **Two cheating issuers blocked their neighbor forever.** An issuer was skipped only while it was down, so they went down in turn. One that goes down after its offer is now dropped for the session, and two earlier outages move one back in the order.
- **Slow uplinks caused a collapse.** Timeouts counted only round trips, so further members dealt lane masks, and late receipts became offsets for ever more verifiers. Timeouts now allow for the upload at 20 Mbit/s.
  For 40 sessions on 72 simulated members with such uplinks:

  | Timeouts that allow for the upload | Lane masks | One member's entry | 24 members at once |
  |---|---|---|---|
  | None | The run was stopped unfinished | | |
  | Those of further dealers, groups and issuers | 53 s, 4,120 MB | 6.9 s, 35 MB | Not measured |
  | Also the wait for receipts, and the own evidence | 25 s, 704 MB | 3.4 s, 16 MB | 9.1 s, 440 MB |

  On fast links, an issuer that failed after its offer then blocked 40 sessions for over a minute. Its timeout now [follows the owner's own sharing](speed-entry.md#issuers).

The tests failed for each of 13 checks and waits that were removed in turn.

## Not built

- Holders forward no pending entry of a full member, whose node repeats it. They do for [light members](light-members.md#decisions).
- [Cheaper lane masks and fingerprints](speed-entry.md#not-built).
