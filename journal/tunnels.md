# Tunnels and fragments

## Problem

[A review](sharded-review.md) found two frames that no link could carry.

- Two outbound-only members have no link. With 5 of 20 members outbound-only and 4 silent cheaters, such an owner reached 43 share indexes, and a write quorum needs 45. Repair, snapshots and the summation had the same gap.
- One holder's offsets of a lane mask can exceed 16 MiB: 26.9 MiB for the longest valid session of 9 members, and 16.6 MiB for 20. A cheating dealer could make honest verifiers raise an exception that way.

Both are solved in `Services.send_frame`, below the components. A model wrote the code and its tests, and another has [reviewed it](engine-review.md).

## Tunnels

| Option | Verdict |
|---|---|
| Signed replies, forwarded by the entry's roles | Each of about 25 frame types would need its own forwarding, and a signature that no third party needs |
| `delivery/relay.py` | It routes small votes along the graph, in any order, and reports no loss. Shares are sent again only after a reported loss |
| An unreliable stream that reports each timeout as a loss | A relay that drops one segment restarts a 27 MiB frame, and a cheater can do that at will |
| **A reliable stream through one relay at a time** | It has the contract of a link, so no component knows of it |

Every member with an address has a link to both ends. Segments are encrypted under the ends' pairwise key, which authenticates them as a signature would.
The sender first asks 3 relays for the receiver's state, and uses the one that answers first. It prefers the two ends' neighbors. After a timeout, the next relay gets the unacknowledged segments.

A frame takes 2 hops, and the first one of a process 6. So components still prefer linked peers: a dealer awaits no receipt from a tunnel, and fetches ask such sources last.
Probes do not use tunnels, so an end learns of the other's restart only with the next frame.

## Bounds

| Resource | Bound |
|---|---|
| A fragmented frame | 30 MiB, which fits a link's queue. A larger or nested one is a protocol violation |
| Incomplete frames | One per peer, and 120 MiB together. The oldest is evicted, and reported as lost |
| A tunnel's queue | 31 MiB per peer, for 30 s without progress. More is reported as lost |
| In flight | 1 MiB, in segments of 128 KiB |
| Forwarded by one relay | 2 MiB/s per source and 8 MiB/s per destination, after a burst of 2 s |

On 9 node processes, a session of 24,000 lanes with medians and prices finished 1.1 s after its close, with 190 MB sent per node and 557 MB of memory at most (one run on 4 shared cores).

## Limits

- More than 4 outbound-only cheaters that flood one destination through all its relays can use up its quota.
- [Light members](light-members.md) use tunnels too, with limits of their own.
- Tunnels between two outbound-only members were tested only in the simulator.
