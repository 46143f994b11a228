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
The sender first asks 3 relays for the receiver's state, and uses the one that answers first. It prefers the two ends' neighbors. After a timeout it [probes other relays](uplinks.md#tunnels), and the first to answer gets the unacknowledged segments.

A frame takes 2 hops, and the first one of a process 6. So components still prefer linked peers: a dealer awaits no receipt from a tunnel, and fetches ask such sources last.
Probes do not use tunnels, so an end learns of the other's restart only with the next frame.

## A light member's tunnels

With 1,000 full and 9,000 light members, a light entry took about 3,500 tunneled frames. In the simulator, only 6 of the 31 messages per holder had data, and each message takes 2 hops.

| Messages per holder | Before | After | How |
|---|---|---|---|
| Opening the light member's stream | 6 | 2 | It first tries one gateway that has already answered, and 3 after a timeout. The holders are spread over those gateways |
| Opening the reverse stream | 6 | 0 | The first segment of a new stream cannot be a recording, so its acknowledgement opens it |
| Channel keys, share and receipt, registration and reply | 6 | 6 | |
| Acknowledgements | 6 | 0 | Each segment carries one. A holder waits 0.1 to 0.2 s for its reply, and a light member acknowledges separately only a repeated segment, or 128 KiB |
| Resending the last reply to an ended process | 7 | 0 | A holder resends only after a message that shows a gap, through 2 further gateways |

So a lost reply whose request was acknowledged waits for the light member's next message. Each of its waits repeats a request or a probe, and a new one must do so too.

A light member's tunnels share one uplink, so they share [a window per gateway](uplinks.md#tunnels). With independent timeouts, 5.2 MB took 9.1 MB at 20 Mbit/s.

| One run each, on a shared host | Before | After |
|---|---|---|
| Simulator, 200 members in 4 shards: tunneled frames; KB per entry of 2,000 lanes | 4,161; 2,643 | 1,076; 2,453 |
| Simulator, 64 members: CPU of all for 4 entries and 35 idle seconds, s | 5.0 | 2.7 |
| `benchmarks.burst --nodes 40 --light-members 300 --runs 1`: tunneled frames; CPU in s, per node | 17,160; 5.35 | 6,839; 4.80 |

*Wrong guess:* the frames would be most of the CPU time. They are small, and the links batch them. Most of the rest is what any entry costs: the shares' arithmetic, commits, and 6 signature checks per holder.
The bytes hardly fell, because three quarters of them are the shares, which cross two links. The prekeys from 8 issuers are another 15%.

*Not built:* sending the channel key with the opening would save 2 of the 8 messages, but a gateway could replay that key.

## Bounds

| Resource | Bound |
|---|---|
| A fragmented frame | 30 MiB, which fits a link's queue. A larger or nested one is a protocol violation |
| Incomplete frames | One per peer, and 120 MiB together. The oldest is evicted, and reported as lost |
| A tunnel's queue | 31 MiB per peer, for 30 s without progress. More is reported as lost |
| In flight | 256 KiB per tunnel and per relay, in segments of 128 KiB |
| Forwarded by one relay | 2 MiB/s per source and 8 MiB/s per destination, after a burst of 2 s |

On 9 node processes, a session of 24,000 lanes with medians and prices finished 1.1 s after its close, with 190 MB sent per node and 557 MB of memory at most (one run on 4 shared cores).

## Limits

- More than 4 outbound-only cheaters that flood one destination through all its relays can use up its quota.
- [Light members](light-members.md) use tunnels too, with limits of their own.
- Tunnels between two outbound-only members were tested only in the simulator.
