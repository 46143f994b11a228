# The wire format of an entry

An entry touches 128 holders with about 390 socket writes and 180 commits. The estimate for a lone session was 185 to 340 ms of CPU and 1.1 MB per node, against goals of
190 ms and 1.1 MB. So the formats were measured before the protocol was built.

## Method

At commit `4766afec`, the last that has it, `python -m benchmarks.replay` runs 160 processes with two shards. 5% are stopped during the submissions and the close. The transport, batcher, store, register, signatures, MACs and key
exchanges are real. Shares and proofs have their real sizes, and a busy loop replays their CPU time. A run fails unless the snapshots count every acknowledged entry.
Not replayed: announcements, lane masks, the distribution of exchange keys, the encryption of offsets, repair, late receipts, the vote, the mixing and the outcome. Issuers and verifiers are chosen among the live members.

60 lone entries arrive at 16.7 a second, which loads a holder like 50 a second on 6 shards. 20 entries of 40 sessions arrive at 2.5 a second. Costs are those of one entry to all nodes, which is the mean per node at any
roster size. Figures are medians and ranges of three alternating runs on a shared 32-core Xeon, at load averages of 12 to 70. **CPU differences under 10% are noise.**

## Decisions

| Question | Decision |
|---|---|
| Header | It names the exchange keys by digest. `Register` carries only the signed version and the certificate |
| Encoding | msgspec, with each vector as one byte string |
| Coalescing | Today's batcher and group commit, with no added delay |
| Certificate | Six Ed25519 signatures. The member verifies them, and each holder before it registers |
| Receipts | MACs, for the 16 members of two groups that the header names |
| `Certify` | After 36 receipts, wait as long again for the others. Send it to 6 verifiers, and to more after a timeout. One verifier pushes each offset |
| Proofs | One joint proof |
| Links | Standing, from each member to its home shard and from its first issuer to its mask shard |
| Log | [Today's store](holder-log.md) |

## Each change by itself

Each row changes one of those decisions. The first series used estimated sharing costs, about 25 ms lower per entry, and ran at the highest load.

| Lone session | CPU, ms | Sent, KB | Median acknowledgement, ms |
|---|---|---|---|
| **First series** | 319 (302 to 358) | 1,109 | 111 (106 to 262) |
| Full header in each frame | 332 (299 to 383) | 1,549 | 107 (94 to 443) |
| 64 MACs per receipt | 329 (321 to 377) | 1,213 | 164 (83 to 522) |
| Signed receipts | 368 (350 to 425) | 1,147 | 162 (94 to 857) |
| BLS certificates | 442 (418 to 469) | 1,106 | 140 (99 to 1,403) |
| Certificates never verified (unsafe) | 276 (253 to 283) | 1,090 | 79 (76 to 131) |
| Commits every 100 ms | 264 (260 to 267) | 1,101 | 649 (645 to 652) |
| Links on demand | 735 (723 to 759) | 1,286 | 1,289 (552 to 1,318) |
| **Second series** | 354 (332 to 360) | 1,066 | 70 (60 to 83) |
| No coalescing | 333 (332 to 356) | 1,065 | 64 (62 to 75) |
| Coalescing for 20 ms | 348 (338 to 348) | 1,066 | 259 (254 to 289) |
| Commits every 30 ms | 358 (342 to 375) | 1,093 | 233 (208 to 237) |
| `Certify` at the 36th receipt | 379 (368 to 379) | 1,616 | 61 (59 to 68) |
| 8 verifiers | 338 (333 to 351) | 1,226 | 73 (60 to 104) |
| 80 ms round trips | 360 (331 to 381) | 1,064 | 502 (496 to 505) |

| 40 sessions together | CPU, ms | Sent, MB | Median acknowledgement, ms |
|---|---|---|---|
| **Chosen** | 957 (950 to 979) | 19.7 | 252 (239 to 259) |
| Separate proofs | 1,396 (1,367 to 1,417) | 32.5 | 463 (431 to 502) |
| `Certify` at the 36th receipt | 1,169 (1,068 to 1,176) | 39.4 | 252 (213 to 254) |
| One fingerprint point per session instead of two (soundness not examined) | 946 (941 to 947) | 18.0 | 259 (231 to 264) |
| 80 ms round trips | 951 (949 to 989) | 19.6 | 652 (644 to 685) |

`python -m benchmarks.replay.units`, one run: encoding and decoding a `Share` takes 1.2 us with msgspec and 2.1 us as raw sections, or 11.6 and 6.3 us for 40 sessions. Raw sections save under 0.5% of the bytes.
A MAC takes 1.5 us, an Ed25519 verification 97 us and a BLS certificate 2,116 us.

- Coalescing gains nothing, because consecutive frames go to different peers: 392 writes instead of 393.
- The largest avoidable cost was not on the list of questions. At the 36th receipt, each verifier gets about 21 offsets per sharing instead of 2 or 3.
- Deferring the verification of certificates saves nothing: a table with one false entry is useless, so the 43 ms would move into the close.
- Two named groups have a price. With a quarter absent, both lack 6 live members for 10% of blind choices, and the member must deal again. A retry should use all 64 MACs.

## At 1,000 members and 6 shards

384 members hold one share index, and each gets 333 shares per session. A share costs its holder 2.4 ms and 7.9 KB received, or 6.2 ms and 155 KB for 40 sessions, including its work as a verifier. A holder's figures below are those times 333.
Links are counted on a generated roster.

| Entry and shard close only | Goal for the whole session | Mean node | Holder |
|---|---|---|---|
| Slowest acknowledgement: lone; 40 together | p99 of 1 s | 0.18; 0.46 s. With 80 ms round trips 0.67; 0.79 s | |
| CPU, lone session | 190 ms | **356 ms** | 870 ms |
| CPU for each of 40 together | 60 ms | 24 ms | 57 ms |
| Sent, lone session | 1.1 MB | 1.07 MB | Receives 2.6 MB |
| Sent for each of 40 together | 0.6 MB | 0.50 MB | Receives 1.3 MB |
| Links; 63 are permanent in 0.4.0 | | 276 | 430, at most 563 |
| Memory of the links, at 36 KB each | 115 MB for the node | 10 MB | At most 20 MB |
| Idle CPU of the links, at 0.24 ms a minute each | 75 ms for the node | **66 ms** | At most 135 ms |
| Handshakes after a start, at 2.2 ms each | | 0.6 s | At most 1.2 s |
| Disk: lone; 40 together | | | 5; 81 MB |

From the close to 36 opened shares takes 32 ms for one session and 63 ms for 40, or 270 and 293 ms with 80 ms round trips. These tables had only 30 and 10 entries; [full ones](register.md) add a few milliseconds.
Each replica receives 6.9 MB of openings for 40 sessions, and each holder sends 0.66 MB.

## What the replay predicts will be missed

- **The CPU goal of a lone session.** No single change reaches 190 ms. The cost is spread over about 390 wakeups of otherwise idle processes.
- **Sessions that are submitted one by one** cost 40 times the lone figures. The goals for 40 need clients and standing submissions that submit together.
- **Memory.** 0.4.0 is already at 115 MB. A link that has carried a large frame keeps [105 KB](transport.md), so a holder's links can reach 59 MB. The `SSLSocket` alternative keeps 27 KB.
- **Idle CPU,** unless links to holders are pinged less often than once a minute.
- **The busiest sender.** A member is the first issuer of up to 5 others, and then sends about 55 MB for 40 sessions, which takes 22 s at 20 Mbit/s. First issuers should form a matching.
