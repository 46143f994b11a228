# Light members

## Problem

Most carriers have no server. They must submit with one command, through outbound connections, and count like any other member. 9,000 of them must cost a node little, and a cheating one must be able to do no more than misstate its input.
A model wrote the design and its tests, and another one has [reviewed](light-review.md) it.

## Decisions

**One index space.** In `Roster.all_members`, the light members follow the full ones. Registers, snapshots, bitmaps, layouts and results use that index, and votes use only its first part. So the close has no code for light members.
Those structures belong to a chain's first roster, so a new light member takes part from the next [renewal](amendments.md) on.

**Every frame goes through a gateway.** The *gateways* are the member's issuers that have an address. At most 2 of them cheat.

| Option | Verdict (by argument; only the last was built) |
|---|---|
| Dial the 64 holders | 64 handshakes per command, 1,500 possible callers per holder, and still a relay for the outbound-only ones |
| Let an issuer run the entry | It would see the input, or need a second protocol |
| **[Tunnels](tunnels.md) through up to 8 gateways** | No role of the entry changes, and a failed gateway costs one timeout. The input's bytes cross the network twice, and each stream needs a round trip to open |

**A pinned certificate without a signature.** A light member's record has no certificate signature, which would add 576 KB to the roster. OpenSSL does not check that of a trusted certificate, and the handshake proves the key.

| The process needs | It trusts |
|---|---|
| Roster versions | Their certificates, from its first installed version on. It asks at least 3 gateways for later ones |
| The list of sessions, and whether one is closed | 3 gateways that agree. If the answers differ, it waits for 5 |
| The announcement; the admission; the outcome | The organizer's signature; the slot's certificate; the result's certificate |
| The histories | The admission's digests. Those omit the generations, which affect a merge of several histories, so 3 gateways must agree on them |
| Prekeys | The greatest bundles in the answers of 3 issuers, in each process. A node accepts a complete set from one peer, but here that could be an outdated set |

**The client's own transport.** `Client.from_config` passes its HTTP requests to `light.routes` in the same process, so no command has a second implementation. Each request locks the store, dials, and disconnects.

**Turnout and bounds.** `minimum_inputs` and `min_history_share` count only full members. A result's `_lower` and `_upper` allow for `light_liar_share` of the light members, but for no more than it counts.

## Bounds

| Resource | Bound |
|---|---|
| A gateway's connections | One per member, 256 in all, each for 30 s. At the limit, one that is 5 s old yields |
| One connection | 2 MiB/s, 1,000 frames/s, frames of 256 KiB, and 4 MiB unsent |
| Queries | 4 pending per member, answered in turn, with a fifth of the node's time |
| Forwarded to one node, for all light members | 2 MiB/s per gateway, counting 2.5 KB more per segment. That stays below the link's own limits |
| Frames at a holder | The 13 types of an owner, and 64 per member and second. An invalid one is not charged to its gateway |
| A holder's tunnel to a light member | 4 MiB, and deleted after 30 s without progress |
| Shares | 80 versions per member and session, as for a node |
| One holder's offsets | If a holder has over 2 indexes of the lane-mask shard, an announcement whose vector would exceed a 30 MiB frame is invalid |

## Measurements

`python -m benchmarks.light_members [--light-members 9000]`: 20 node processes, 2,000 protected lanes, medians of 5 commands. The 32-core host had a load average of 80 to 110, so read the CPU column. One run per row.

| Light members | Session | Wall, s | CPU, s | A node's memory, MB | Close to result, s |
|---|---|---|---|---|---|
| 20 | Without history; with | 3.47; 3.40 | 3.22; 3.15 | 179 | 0.82; 0.90 |
| 20, later | The same | 2.87; 2.78 | 2.63; 2.63 | 179 | 1.10; 0.50 |
| 9,000 | The member's first command; its second | 5.34; 3.75 | **5.01; 3.44** | 203 | 1.87; 0.95 |

**The goal of 3 s is met only in one of these rows.** Imports take 2.2 of its 2.6 s, of which numba and the kernels' cache are about half. A first command also verifies the whole roster, which the store then keeps.
A roster with 1,000 full members, a wide-area network and an idle host were not measured.

In the simulator, 150 of 9,000 light members submitted to 40 full members, of which 2 were paused. All were counted. An entry of 4 lanes took about 2,000 frames, 1.3 MB and 0.26 s of CPU on all members together.
The close took 62 ms of CPU per node. The outcome had 117 KB, because it gives a reason for each member without an input.

## Wrong guesses

- The first limit on a session's length scaled the limits on lanes and sums by the share indexes. Fewer lanes get finer grids, so a quarter of the lanes still had 1.7 million elements. The check now builds the layout.
- The exposure budget was lost with the store. `init` now marks a store, and one without that mark charges the topic's latest results that count the member.

## Not built

- **Key rotation.** A light member writes only with the key that the session's version lists, and has no `member rotate-key`. New keys give it a new noise factor.
- **Holders do not forward a pending entry.** The member's next command on that session sends it again.
- **Witnesses.** An old copy of the store goes unnoticed, and undercounts the exposure budget. A lost store is charged only for the same spelling of the topic.
  Either can get an input acknowledged for a period in which another unfinished session has one. Only the first to close counts it.
- A member that is barred by a fraud proof gets a timeout, and no explanation. Each node stores one such proof per cheater.
- Standing submissions, the dashboard, comparisons, `doctor`, backups, and results from before the member joined.
- A gateway that joined after a session's version does not know that session. With fewer than 3 that do, the member no longer sees it.
- A member with fewer than 3 reachable gateways cannot submit.
- Lanes that are opened need `contributor_threshold` members of either kind.
- Windows. The session commands load no Unix module, but key files and `init` still assume POSIX.
- Cheating light members in `cluster up`, and a run in which 9,000 submit.
