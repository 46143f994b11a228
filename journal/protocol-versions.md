# Protocol versions and rolling upgrades

## Problem

Up to 0.6.0 each release had its own link name, so all members had to stop together. With 4 or 7 of 10 nodes upgraded from 0.5.0, neither release took a submission, and `/health` could still be 200.
A light member of the older release was told to check its network. 900 rivals will never agree on one minute.

## Options

| Option | Verdict |
|---|---|
| Two processes per member, one per release | They share no period lock. In the design study's trial they counted one period twice, which revealed a cost |
| All nodes switch programs at a decided slot | Still a joint restart, and open sessions must be migrated |
| Each link negotiates its version | A share's encoding is common to a whole shard, and a slot's value to all voters |
| A copy of the engine per version | Every fix is needed twice |
| A policy setting that selects a row of one table | Chosen. A change of the policy already seals the chain, and a sealed chain already finishes its sessions with its own roster. So nothing is migrated |

`protocol_version` is not encoded while it is 6, so released rosters keep their IDs. Frames already name their chain, so links keep the name `peermean/6` for good.

## Who activates

Release 0.6.0 cannot approve a setting that it does not know, and an upgraded node approves by itself. So the approvals count the upgraded nodes, without a new frame.

| Rule | Reason |
|---|---|
| 90% of the full members | The others are absent from the new chain. In the design study's prototype, an activation by a quorum of 8 of 12 left a chain that accepted no input |
| Including an organizer | Otherwise nobody could announce a session. Requiring an organizer's *proposal* would do that too, but its node's approval needs no operator |
| Only a proposal with no other change is approved automatically | Otherwise any member could attach an expulsion |
| A proposal may name only a higher version | `protocol_version=6` beside another change would need only a quorum, and 0.6.0 could not apply it |

Voters check the first two rules in `apply_amendment`, and readers of a file in `verify_succession`. Any member can start an activation once 90% are ready, which cuts off the last tenth until they upgrade.

No safety rule has changed, so no model has. An amendment without the new settings is valid exactly as before, and one with them still needs a quorum. An outdated member only abstains, like one that has missed a roster version, which `slot_model` covers.

## What 0.6.0 does

This was read from its code, and then run with its wheel among 12, 20 and 40 node processes.

| Event | Release 0.6.0 | Consequence here |
|---|---|---|
| The proposal | Relays it and its approvals, and shows it as `blocked` | |
| A quorum's approvals | Certifies them, and stops relaying further ones | An upgraded node ignores such a certificate without blaming its sender. Accepting it would end the collection before 90% |
| The slot's proposal | Notes the coordinator as a cheater, in each session of that slot | An activation has a slot without sessions. With that rule disabled, an honest coordinator was accused in 1 of 3 runs with 12 nodes; with it, in no run |
| The new roster version | Refuses it, keeps its links, and stays `starting` | It submits to old sessions and reads their results, also after a restart. It votes for none of their manifests |
| Its own announcement afterwards | The seal refuses it | The node repeats it after its upgrade |
| A light member's request | Old sessions work. For a new one it says that the roster version has not arrived | The operator guide quotes the message |
| A store that has run protocol 7 | Exits at the start | After another upgrade, the node had its acknowledged input |

## How a release learns that it is outdated

| Option | Verdict |
|---|---|
| From the roster version that it refuses | It is a proof, but only of an activation, and only while the old release can decode the later format. It needs handling in the chain, the roster exchange, the fetcher, the directory watcher and the light member |
| From the peers' release strings | An old release does not know which protocol a later one has |
| A new query | A gateway of 0.6.0 drops an unknown query without a reply, which costs a timeout |
| Three integers at the end of each probe response and gateway reply | Chosen. MessagePack arrays with further elements decode in 0.6.0. One function serves nodes, light members and `doctor`, and believes a version that more than 2 neighbors report |

The reports travel with the clock poll, once a minute, and every 3 s while a roster version is missing. A test runs this release among nodes with an additional row in the table.

## Checks

`tests/upgrade/check_rolling_upgrade.py` runs sessions of two organizers without a pause, and checks each exact mean against the direct computation. The 32 cores were shared with other jobs, so the times are upper bounds.

| Nodes, laggards, seed | Sessions before and after the activation | Acknowledged inputs | Longest time without a result | From the deciding upgrade to the activation | Load average |
|---|---|---|---|---|---|
| 40, 2, 1 | 140, 37 | 6,874 | 11.3 s | 1.0 s | 137 to 323 |
| 40, 2, 2, with an amendment between the releases | 147, 33 | 6,854 | 7.4 s | 3.2 s | 66 to 142 |
| 40, 2, 3, likewise | 133, 28 | 6,184 | 4.7 s | 0.2 s | 69 to 121 |
| 12, 1, 1 | 61, 30 | 1,060 | 3.8 s | 1.0 s | 31 |

A run with 40 nodes takes 7 to 8 minutes. Seeds 1 and 2 had only exact means; the script has since run protected and price sessions too, whose results it compares between the releases.

Every acknowledged input counted, and so did all inputs of the session that was open from before the first upgrade until after the activation. No node noted another, or logged an exception.
`benchmarks.fault_sweep --recovery --runs 24 --first-seed 9100000` had 17 activations among moves and joint restores, and no violation.

A seed of the simulator has the same graph and roster ID under both versions, because `override_protocol` replaces only the row. Changing the policy would have given every seeded regression test another topology.

## Wrong guesses

- That the setting and the 90% were the whole change. The certificate of a quorum and the accusation of the coordinator appear only among nodes that really run 0.6.0.
- That a proposal which repeats the current version is harmless.

## Limits

- An approval is final, so a node that goes back afterwards still counts. Letting approvals expire would need clocks in a vote's validity. Proposing only once `alliance status` shows 90% keeps that window at seconds.
- If the activation's view fails, and a later view of the same slot decides sessions instead, a node of 0.6.0 still notes the first coordinator in those. The note is local, and excludes nobody.
- Nobody counts the light members that are ready.
- An outdated node installs no later roster version, so it loses its links to members that change their keys or addresses.
- The release that deletes protocol 6 must refuse to start, with its store unchanged, while the newest roster still has that version, and must end that chain's open sessions. Neither is built.
