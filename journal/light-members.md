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

**Turnout and bounds.** `minimum_inputs` and `min_history_share` count only full members. [Lanes and bounds](light-threshold.md) allow for the light members that may lie.

**Least recent usage first.** Colluders could fill a gateway's connections, its quota for a holder, and its time for queries.

| Option | Verdict |
|---|---|
| A queue per source, served in turn | By argument: among 256 flooders, a segment of 128 KiB waits 16 s, and the queues need a bound of their own |
| Prefer the members whose gateway it is | It does nothing if 9,000 members share 20 nodes |
| **Priority by a decaying sum of each member's usage** | To keep a resource busy, colluders must use more of it than an occasional command does. One class serves all three resources, and nothing is queued |

In the simulator, colluders used up each quota right before every honest segment. The submission failed after 20 s without the priority, and was acknowledged with it.
A flood still works until its senders have more usage than their victim. By calculation that is 44 s for 2,250 colluders on one gateway's connections.

**Key rotation.** The member signs a proposal with its current key, and its gateways spread it. Each rotation is a roster version, so a member has one in 8 weeks, and all together 64 a day. 2,250 colluders then cause as many versions as 250 full cheaters can.
Tunnels use the newest key, so a replaced one cannot reach a holder even through a cheating gateway. Entries are still signed with the key of the session's version.

**Old copies.** Before a request, the member leaves a token at its gateways: its store's random ID and a counter. A foreign token marks the store as incomplete. It then reads its registers, and charges each topic's results.
Tokens need no signature, because a false one only costs time. Charging without tokens would make an occasional member fetch up to 60 outcomes per command.

**Pending entries.** Each holder offers a light member's entry to 3 successors in its shard, once a second, and they request it if they lack it. Neither side records an offer. Forwarding to all would take 4,000 frames per entry.
Sending the entries themselves took 1 MB per node with 9,000 light members, and an offer has a seventh of an entry's bytes.

**Fraud reports.** Each member fetched a report from the 3 neighbors that offered it first, which was 1.4 MB for 36 cheaters. It now asks one, and the others after 2 round trips. So a neighbor that withholds a report delays it by that much.

**Several sessions.** Each request locks the store, so concurrent calls share no entry. `Client.submit_files`, and so `session submit-many`, prepares its sessions in turn, and then begins all their requests in one iteration of the event loop. The engine batches those as it does on a node. `benchmarks.burst --light-batches` uses it.

| 20 full and 60 light members, 10 sessions; one run each, side by side at a host load of 100 | In turn | Together |
|---|---|---|
| Per node and session: CPU, ms; MB; tunneled frames | 1,400; 7.7; 778 | 368; 6.1; 108 |
| A light member's CPU for all 10, s | 1.6 | 0.36 |
| From the first submission to the result, s | 143 | 31 |

It does not shrink the shares that a holder stores.

**A removal during a request.** Once over 2 gateways refuse the member's key and at most 2 others remain, the request ends as at its timeout. It fails with status 403, or with 503 if it is pending.
Three refusals alone do not suffice, because gateways that lack a new member's version refuse it too.

## Bounds

| Resource | Bound |
|---|---|
| A gateway's connections | One per member, 256 in all, each until it is unused for 30 s. At the limit, a member with 5 s more recent usage yields |
| One connection | 2 MiB/s, 1,000 frames/s, frames of 256 KiB, and 4 MiB unsent |
| Queries | 4 pending per member, the lightest user first, with a fifth of the node's time |
| Forwarded to one node, for all light members | 2 MiB/s per gateway, counting 2.5 KB more per segment. That stays below the link's own limits. A heavy user may fill only half of its burst |
| Frames at a holder | The 13 types of an owner, and 64 per member and second. An invalid one is not charged to its gateway |
| A holder's tunnel to a light member | 4 MiB, and deleted after 30 s without progress |
| Shares | 80 versions per member and session, as for a node |
| One holder's offsets | If a holder has over 2 indexes of the lane-mask shard, an announcement whose vector would exceed a 30 MiB frame is invalid |

## Measurements

`python -m benchmarks.light_members [--light-members 9000]`: 20 node processes, 2,000 protected lanes, medians of 5 commands. The 32-core host had a load average of 35 to 180, so read the CPU column. One run per row.

| Light members | State | Wall, s | CPU, s |
|---|---|---|---|
| 9,000 | At first; a member's first command, and its second | 5.34; 3.75 | 5.01; 3.44 |
| 9,000 | With lazy placements and cheaper roster loading | 3.51; 3.83 | 3.24; 3.25 |
| 9,000 | **Also with bytecode** | **2.46; 1.99** | **1.92; 1.73** |
| 20 | The same | 2.05; 1.90 | 1.90; 1.78 |

The earlier runs had measured an editable installation without bytecode, which a regular one has. Back to back, that alone took 3.1 s of CPU to 2.5 s; the rest of the difference is the host's load.
About three quarters of the rest is imports, half of it numba and the loading of 0.4 s of kernels. Importing `frozen` only on demand would save about 0.2 s, and was not built.

A fresh installation compiled its kernels inside the first command, for 28 s. `join` now does that on up to 7 processors, says so, and caches the verified roster. On the saturated host the whole `join` took 39 s.
A roster with 1,000 full members, a wide-area network and an idle host were not measured.

In the simulator, 150 of 9,000 light members submitted to 40 full members, of which 2 were paused. All were counted. [Tunnels](tunnels.md#a-light-members-tunnels) has the frames and bytes of an entry.
The close took 62 ms of CPU per node. [Larger runs](roster-growth.md) use node processes.

## Wrong guesses

- The first limit on a session's length scaled the limits on lanes and sums by the share indexes. Fewer lanes get finer grids, so a quarter of the lanes still had 1.7 million elements. The check now builds the layout.
- The exposure budget was lost with the store. `init` now marks a store, and one without that mark charges the topic's latest results that count the member.
- A member whose lost key was replaced could never submit again: charging its topic's results needed the old key. Reading an outcome now needs none.
- `init` marked the store of such a member as complete. The gateways' tokens correct that.
- Four of 9,000 members in the burst benchmark reported their state as locked. The benchmark could run a member's retries in several processes at once, and one waits at most 60 s for the others. It now sends one request at a time, and the message names the other command.

## Not built

- A member that has lost its key cannot change its input to a session that lists that key, and its new key gives it a new noise factor. Replacing a lost key takes a quorum.
- Colluders can use up the 64 rotations of a day, for 5 weeks if they are 2,250. A quorum can still replace a key.
- An old or lost store is charged only per topic, and for the same spelling. It can get an input acknowledged for a period in which another unfinished session has one. Only the first to close counts it.
- A member that is barred by a fraud proof gets a timeout, and no explanation. Each node stores one such proof per cheater.
- Standing submissions, the dashboard, comparisons, `doctor`, a backup command, and results from before the member joined.
- A gateway that joined after a session's version does not know that session. With fewer than 3 that do, the member no longer sees it.
- A member with fewer than 3 reachable gateways cannot submit.
- Windows. The commands of a light member load no Unix module, but writing files and checking a key file assume POSIX, and `uvloop` is a dependency.
- Cheating light members in `cluster up`. Only `benchmarks.burst` has them.
