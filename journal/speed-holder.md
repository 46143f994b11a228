# The holders' cost of an entry

## Problem

Each entry has 128 holders. On 1,000 nodes at `1ae10b34`, they used twice the CPU of the other members, and were half of the last tenth.
Of a node's 4,657 ms before the close of 40 sessions, their shares took 869 and their registers 99. For a lone session those were 157 and 52 of 713.

The simulator had hidden the largest item, because its members all submit the same sessions. Real members' batches differ, so **each holder merged a whole circuit for most entries,** in 154 ms per node.
The rest was flat: 47 Python calls per session and share, and cold caches, which double the time of each.

## Limit

Microseconds per share on one idle core, from the primitives. A session has 2,686 elements.

| Item | One session | 40 sessions |
|---|---|---|
| The owner's signature, and a key exchange | 75 | 75 |
| The certificate's 6 signatures, on half of the holders | 135 | 135 |
| Hashing the offset | 4 | 52 |
| The stream, three fingerprints and the running sum (estimated) | 10 | 90 |
| Encryption for the disk | 2 | 52 |
| **All 128 holders, ms** | **29** | **52** |

## Result

Milliseconds for all holders of one entry, in the handlers of `Share` and `Register`, on 200 simulated members. Each figure is the median of 9 entries.
Old and new ran at the same time, four times, on a host with a load of about 50. `python -m benchmarks.entry` has the same three cases, but prints the CPU time of all roles together.

| | Before | After | Ratio |
|---|---|---|---|
| 40 sessions, each batch distinct | 565, 544, 777, 299 | 204, 270, 228, 148 | 2.8, 2.0, 3.4, 2.0 |
| 40 sessions, equal batches | 388, 294, 431, 174 | 193, 273, 197, 127 | 2.0, 1.1, 2.2, 1.4 |
| One session | 135, 133, 107, 80 | 81, 113, 113, 52 | 1.7, 1.2, **0.9,** 1.5 |
| MB sent; stored by the holders, 40 sessions | 16.0; 18.3 | 12.8; 11.6 | |
| The same for one session | 1.08; 0.55 | 1.08; 0.46 | |

On 1,000 nodes, in ms per node before the close, one run each. The second has all other changes of its time, and other machines: its signature checks, whose code is unchanged, took 11 to 32% longer in all.

| | `Share`, before; after | `Register` | Signature checks |
|---|---|---|---|
| 40 sessions with a history | 869; 542 | 99; 94 | 70; 78 |
| 40 new topics | 912; 764 | 129; 146 | 104; 138 |
| One session | 156; 135 | 52; 68 | 58; 70 |

Relative to the signature checks, the two handlers gained 1.7, 1.5 and 1.2 times. The first row also had fewer bytes per share than the root explains.
**So the goal of 2.5 times is missed.** Only the simulator's distinct batches come near it. No frame was removed from an entry without faults.

## What each change gains

| Change | By itself | Cost |
|---|---|---|
| A batch's blocks are merged only for a proof | The positions of 40 sessions: 1.41 to 0.22 ms | A batch retains its sessions' circuits |
| The positions come from one kernel | 0.22 to 0.06 ms. 200 random batches had the positions and blocks of the old code | 100 lines |
| Registers, budgets, indexes, running sums and fingerprints loop inside one call | Python calls per share: 521 to 270 for 4 sessions, and 1,456 to 625 for 24 | |
| SIMD BLAKE3 of an offset's parts, one chunk per lane | 40 parts: 118, 111, 115 to 52, 54, 52 us, also for dealers and verifiers | 140 lines, tested against the library |
| Promises stay in memory until their certificate | One read from the store per `Register`, 9 ms per node on 1,000 nodes | 3 KB per pending entry |
| A share without an offset is stored as its seed | 18.3 to 14.9 MB per entry | A read expands the seed |
| [A root replaces the binding fingerprints](fingerprint-root.md) | 16.0 to 12.8 MB sent, 14.9 to 11.6 MB stored | A second form of the commitment |
| A dealer keeps its basis in one matrix, and frees its prover after the proof | Three fewer copies of 2 MB. They were about 40 ms per node on 1,000 nodes, but the simulator shows no gain | |
| [One request per missing share](bugs/offer-amplification.md) | Up to five `OffsetReply` frames per share | |
| X25519 from libsodium instead of OpenSSL | A quarter less in the simulator's profile, where OpenSSL's key object is cold. **In a hot loop it is slower,** 28 against 25 us | |

*Wrong guesses.* Deferring the merge was expected to remove its cost, but a dozen cold NumPy calls still took 15% of a share. Cached AES-GCM objects halve a part's encryption in a loop, and hardly change its share of the profile.

## Not built

| Option | Gain (computed) | Why not |
|---|---|---|
| Verifiers add a MAC to their signatures, and holders check only those | 6 of 7 signature checks | Two cheating verifiers could give every holder a row that nobody else can verify |
| Three verifiers check the whole certificate, and endorse it with MACs | 31 of a lone session's 713 ms per node; 35 of a burst's 4,657 | Sound, but it adds 2 hops to 9 |
| Batch verification of Ed25519 | About half of those | It accepts signatures that libsodium rejects, so holders could disagree |
| Holders of a mask skip the owner's signature | 64 checks | An issuer could use up its neighbor's budget |
| No channel encryption inside TLS | 50 ms per node and burst | A recorded link and a later prekey would reveal shares |
| Dealers forward late receipts, so that verifiers offer fewer shares | Half of 90 small frames per node for a lone session | It adds 12 frames per entry, and a few late holders still reach most pairs of holders |
| Fewer witness records | 40 frames per node for a lone session | A rollback would go undetected for longer |

## What stands in the way

For one session, signature checks are 30% of the two handlers' samples, and the key exchange 4%. No other line exceeds 5%: a share takes 270 Python calls on cold caches.
Even without any Python, the 29 ms of the limit are over a third of the earlier 80 on a quiet host, so a lone entry can hardly gain 2.5 times with these certificates.
For 40 sessions, storing takes 28% of a share, its checks 22%, and the header 11%. Each session has its own key and running sum, so those loops touch 40 cold objects each.
Of the 542 ms on 1,000 nodes, storing takes 186, the checks 136, the header 66, and the first use of each session's layout 55.
