# The bounds of `network` and `protocol/delivery`

A model read both packages for every queue, table and resend, after repeated offers had once queued 94 GB. **Bold** bounds were missing. Most of the others were read, not provoked.

## `network`, and the store below it

| What | Bound | Past it |
|---|---|---|
| Send queue of a peer | 32 MiB, or 30 s without a link | Dropped. The loss is reported once the queue has drained, so resends cannot refill it |
| All send queues | **512 MiB**, then 512 KiB or one frame per peer | Likewise |
| Unsent parts of a link, and its socket's buffer | One frame and 128 KiB. A full link takes no ping or pong | The peer's queue waits |
| Incomplete frames | 16 MiB per link, and 128 MiB for all but neighbors, checked each second | The largest link is aborted |
| Connections, inbound handshakes, dials | 8,192; 1,024 for 30 s each; 256, and one per peer | Idle links close, the oldest handshake ends, dials wait |
| Redials | Backoff from 0.1 to 2 s; up to 60 s for a silent link | |
| Name lookups | [**One per name**](bugs/slow-name-lookups.md) | Callers share it |
| Rate buckets, key conflicts, trusted certificates | One per admitted member or key. Those per IP address expire when full again | |
| Guests | One connection and one request of 16 KiB per key | Aborted |
| Light members | 256 connections, with 4 MiB unsent and 256 KiB incomplete each | Aborted |
| Batches | One slice of the scheduler, or 0.1 s if deferrable | Sent |
| Callbacks that await a failing disk | **200,000** | The node restarts from its last commit |

## `protocol/delivery`

| What | Bound | Resends |
|---|---|---|
| `receipts` | One state per peer | A query every 3 s while a repeat is due |
| `uploader` | 1,024 requests and one reply per channel; 32 MiB for all but neighbors; 16 MiB built a second per peer | None. A chunk follows an acknowledgement |
| `downloader` | 1,024 requests per channel; 256 MiB of incomplete replies | Not before the answer has ended, or after 30 s |
| History requests, above it | [**128 a second**](bugs/history-request-flood.md), and 4,096 deferred | Through `downloader` |
| `keyed_fetcher` | The caller's keys; 5 attempts unless required; 16 sources per attempt | **Only after the source's previous answer has arrived.** Before, each timeout asked for another copy of a large reply |
| `request_timers` | One per key of the caller, for 2 round trips | |
| `fragments` | One frame of 30 MiB per peer, 120 MiB in all | The oldest is reported as lost |
| `tunnel` | Per peer 31 MiB or 30 s, and 4 MiB to a light member; quotas at the relay | A window of 1 MiB per timeout, which allows for its upload and grows eightfold |
| `relay` | 2,048 frames of 4 KiB for 8 round trips; 500 frames or 1 MiB a second per hop | Once per failed hop, within 8 hops |
| `gossip` | Digests per peer and instance, by a quota that is [renewed](bugs/long-outages.md) at most every 120 s | Each offerer is asked once, and each requester served once |
| `collector`, `vote_combiner` | Early votes and sums per sender; 64 batches | One poll per member and tally |
| `outbox` | The frames of one instance's [**latest 16 to 32 views**](bugs/long-outages.md) | All of a peer's, once per link loss or `Resend` |
| `instance/router` | 64 MiB per peer. Above **512 MiB** for all, 512 KiB and one frame per peer | A `Resend` once the peer is below half of its quota |

## Bounded only loosely

- A `tunnel` between full members allowed for its own upload, but not for that of others on the same uplink. Beside 14 other uploads on 20 Mbit/s, a frame of 1 MiB cost 2.9 MB. It now [probes before it resends](uplinks.md).
- A neighbor that offers digests which it never serves adds [one retained `GossipRequest`](bugs/unserved-offers.md) for each, so its quota bounds them.
