# The cost of an entry on many nodes

## Problem

On [640 nodes](speed-many-machines.md), the [entries](entry.md) of a burst of 40 sessions took 8.7 s of CPU per node, and 16 to 22 s on a holder. An acknowledgement had a p99 of 49 s, and 1,708 requests got a 503.
The goals for a whole session are 60 ms and 0.6 MB per node in a burst, and 190 ms and 1.1 MB alone.

| 640 nodes, one run each; the second also has changes to the close and the transport | Before (54c4eed9) | After (8d54c13d) |
|---|---|---|
| Acknowledgement of 40 files at once, p50; p99, s | 7.1; 49.6 | 3.4; 7.4 |
| Acknowledgement in the rush of 32 requests a second, p99, s | 1.03 | 0.85 |
| From the first submission to the result, s | 179 | 16 |
| CPU per node before the close, s; on the busiest holder | 8.7; 22.5 | 3.0; 6.0 |
| `Share`; `Certify`, MB per node and session | 0.54; 0.35 | 0.47; 0.09 |
| Entries fetched by the repair, per node | 250 | 3 |
| Lone session: CPU, ms; MB | 1,839; 3.9 | 924; 2.1 |

Early shares, the stalls in the load estimate and the changes for slow uplinks came after that run.

## The answers with status 503

`benchmarks.burst` now counts them for cheaters, paused nodes, requests that the close overtook, and running nodes, the last with their message.

| Cause | Now |
|---|---|
| An issuer's timeout allowed for five uploads at 20 Mbit/s, and each further group of verifiers restarted it. So a call ended before its issuer was replaced, and its retry took the same one | [Fixed](#issuers) |
| A cheater with an invalid input repeats each of its 40 requests | Counted apart |
| A node is paused for longer than its call | Counted apart |
| The close arrives between the certificate and the 45th answer, so the request is pending until the outcome | Counted apart. The benchmark repeats it 5 times a second, and `grace_seconds` avoids it |
| Over 19 of the home shard's indexes are absent | The write quorum's [limit](shards.md#open). With a quarter of 64 nodes paused, every acknowledged input counted |
| All members submit at once on machines that need more than 20 s for it | Remains: 39 of 25,600 requests for new topics on 640 nodes, and up to 158 of 1,920 on an oversubscribed host. The retries succeeded |

## Issuers

The issuer has the same work as the owner, so the time of the owner's own sharing now sets the timeout. Each failed issuer triples it. For the first two issuers, no verifier is added until three have signed.
Seconds to the acknowledgement on 72 simulated members, before and after:

| The first issuer | One session | 40 sessions |
|---|---|---|
| Is honest | 0.05; 0.05 | 0.15; 0.16 |
| Sends no offer | 2.05; 0.65 | 16.3; 1.15 |
| Sends no evidence | 7.95; 0.74 | Over 60; 1.15 |
| Sends its evidence to only five verifiers | 7.94; 1.75 | Not run; 2.15 |

The price is a wasted attempt if an honest issuer is much slower than its owner, and the member is then exposed to its second issuer too.
*Wrong guess:* the owner's clock would measure the load. It omits the owner's own stalls, so on a loaded host a sharing seemed to take under 0.1 s. With new topics on 640 nodes, 0.2 issuers per member were replaced. The measure now includes up to 2 s of stalls.

*Not built:* the owner knows the mask, so with the issuer's seed it could finish the same sharing itself, without a new attempt. Both sharings would then cross its own links, which weakens promise 4 for a hidden link to an honest issuer.

`--strategies stalling-leader,slow,uncancelled-masks,false-receipts,false-offsets,false-lane-masks` forces each slow path. With those six among 48 nodes, three runs had a p99 of 6.8, 10 and 32 s for 40 files at once, and 0.2 to 1.5 s in the rush.
The worst run had the profiler and a host load near 90, and was not traced. [Two failed issuers](speed-overload.md#the-slowest-acknowledgements-of-a-burst) take about as long.

## What each change gains

Milliseconds are per node and burst, from profiles of 40 nodes on a shared host, where differences under 20% are noise.

| Change | Gain | Cost |
|---|---|---|
| Kernels that expand, fingerprint and arrange all sessions of a share; each part is hashed once | `accept_share`: 541 to 262 | |
| Each circuit is analyzed once, not once per distinct batch | 93 to 47 | |
| AES-GCM with a counter instead of AES-SIV on the channel | Decryption 62 to 18; 133 to 17 us for 140 KB | 12 bytes per frame. The nonce is now [a keyed hash](speed-review.md#fixed), for another 48 us |
| [One value per sharing](entry.md#decisions), in one copy | Writes per entry: 6,073 to 953. The store: 454 to 252, together with its own changes | A read takes the whole value. A damaged sector loses all sessions of a share, as a damaged record did before |
| Running sums follow the expected summands, and are rebuilt at a start | Removes 55 reads per session after the manifest, 140 ms per holder on 640 nodes | One read per replaced version, before the close |
| An inventory names an entry once for all sessions, and hashes only digests | It took 400 ms on 640 nodes, and left the profile's larger items | An entry that a holder has in only some sessions can go unnoticed until a verifier offers it |
| Holders are probed before a long sharing, and the 16 slowest get no offset | `Certify`: 0.14 MB per session on 40 nodes before, and 0.09 on 64 after | 256 small frames and one round trip per entry |
| The waits for receipts and signatures follow the load | Verifier timeouts per lone entry on 640 nodes: 1.5 to 0.04 | A silent verifier costs up to 2 s more under load |
| A share that overtakes its admission is held for up to 4 round trips | Refusals per lone entry: 18 to 1.5 | Up to 8 MB |
| No scan for withdrawals of old releases; a kernel for the cost sets | The request: 419 to 282 | One stored key per submission |
| A reference cycle kept each ended dealing until the result | 40 to 75 MB at a node's peak, by `tracemalloc` | |

A holder's handler for one share, as the medians of three alternating runs in the simulator: 3.5 to 3.8 ms before and 2.2 to 2.6 ms after for 40 sessions, and **0.7 to 0.8 ms both times for one session.**

## Slow uplinks

Nine simulated members with 20 Mbit/s each submit 40 new price sessions at once, which is 34 MB of shares per member, and 960 MB of lane masks in all. Of 360 requests, these remain after each call of 20 s:

| Change, cumulative | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|
| None | 321, 321, 321, 321 | | | |
| Lane masks wait for entries, for up to 60 s or until the close | 222, 0 | 351, 342 | 273, 147 | |
| An owner's long batches go one at a time | 114, 78 | 93, 0 | 162, 9 | |
| Batches are halved after a slow one | 84, 0 | 78, 0 | 162, 9, 0 | 222, 36, 0 |

*Wrong guess:* three calls were taken to be enough. Of 16 seeds, 7 need two calls, 6 need three, 2 need four and 1 needs five. Each call makes progress, and no promise is broken.
An unrelated change of the view timers moved seed 1 from at most three calls to four, improved seed 3, and left the others' counts unchanged. That change was reverted, so the test keeps its limit of three. The other seeds are an open bug, and a second test requires progress in each call.

Lane masks first waited for any entry. Under a series of short ones they accumulated, and the batch then blocked a call. They now wait only for bursts and long entries.
Starting the next batch at the previous one's read quorum left 231, 201, 114 and 33 requests after the first call, and was not kept.

## Roofline of a lone entry

Computed for all members together, from this host's primitives.

| Item | Count | ms |
|---|---|---|
| Key exchanges, 50 us each | 256 | 13 |
| Signature checks, 78 us each: headers, and 6 per certificate | About 530 | 41 |
| The proof and its 6 checks, dealing, and the shares' arithmetic | | 15 |
| Commits, about 0.4 ms each | 200 | 80 |
| Frames, about 0.1 ms for both ends | 400, and up to 512 for witnesses | 40 to 90 |

So this protocol needs 190 to 240 ms before any Python, announcement or close, and **cannot meet the goal of 190 ms.** The handler's remaining 0.7 ms are flat: no step of twelve exceeds 0.11 ms.

## The profile of 1,000 nodes

Milliseconds per node before the close, from 58 sampled nodes. Those machines check a signature in about 160 us, twice as long as the host above.

| Work that is in kernels, libraries or system calls | One session | 40 sessions |
|---|---|---|
| Signatures and key exchanges | 138 | 157 |
| The holders' share checks | 85 | 320 |
| Dealing, proofs and their checks | 55 | 398 |
| Encryption and TLS | 91 | 298 |
| The store's writer | 120 | 307 |
| **Sum** | **about 490** | **about 1,480, or 37 each** |
| Measured, with the profiler | 1,187 | 4,363, or 109 each |

The rows include their Python wrappers, so they overstate the roofline somewhat. With 18 ms after the close, the goal of 60 ms for each of 40 leaves 5 ms for all other Python, of which the request alone takes 9.
The rest is flat. The largest items are the request (8%), the indexes and running sums of a stored share (3%), the circuits of distinct batches (2%) and the checks of an announcement (2%).
Lane names in ASCII now skip a regular expression, which was a quarter of the last. Handshakes are under 1%.

**The goal of 1.1 MB for one session is below this design's floor.** An entry has 1.06 MB, and with the rush's corrections a member makes 1.2 to 1.3. Of the measured 2.3 MB, about 0.4 are offsets for holders whose receipts were only late (computed).
Dealers also asked those holders about lost frames after each timeout, which was most of 101 `KeyOffer` frames per node. They now stop once the verifiers are asked.

### After the close

| ms per node from the close to the totals | Four bursts | One session | Spread closes | A quarter stops |
|---|---|---|---|---|
| All work | 289 to 387 | 96 | 2,365 | 919 |
| Entries and repairs | 23 to 51 | 5 | 226 | 72 |
| Of those: dealing an input | 0 to 8 | 0 | 5 | 6 |
| Comparing inventories | 1 to 3 | 0 | 6 | 15 |

An owner now deals nothing for a session that it has frozen, and nobody compares a frozen session. Neither has run on many machines.
The remainder is mostly shares and offsets that a late holder stores or fetches. They stay, since its share of the sum is needed if others stop.

## Not built

- A longer wait for late receipts under load would save most of those offsets. The issuer's timeout must then grow too, and only a run on many machines can tune both.
- Only one shard needs a true lane mask. The others could have packed masks that cancel against it, which would cut the lane masks from 558 to 303 MB with 6 shards (computed).
- Sending the binding fingerprints to the verifiers alone was [built later](fingerprint-root.md), with [other work on the holders](speed-holder.md).
- A longer interval between a holder's witness records would save most of their frames, but lengthens the time in which a rollback goes undetected.
