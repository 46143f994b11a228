# Review of the light members

A model that wrote none of the code attacked the [light members](light-members.md), in the simulator and on 10 node processes. It assumed 2 cheating gateways, any number of cheating light members, and a cheating organizer.
It found no wrong sum, no lost acknowledged request and no double count.

## Fixed

Each has a test in `tests/light` that fails without its fix.

| Fault | Fix |
|---|---|
| A light member submitted to an older session after a new version had tightened the policy. It had no check for a removed organizer either. A node refuses both | Both kinds of member call `lineage.restrictions`. A withdrawal still works |
| One gateway could claim a later roster version, and then withhold it. Every command waited 10 s, and as long again for each of over 64 parts of a reply. The same trick delayed a request for an admission | If possibly no honest gateway has the reply, the last 2 get 0.5 s once 3 have denied it |
| A poll ended 0.5 s after its third answer. So 2 fast cheaters could hide a session or its end. A replaced store would then miss a lock or a charge to its budget | While the answers differ, the poll waits for 5 of them, for up to 10 s each |
| Four light colluders lifted a lane with one honest carrier over `contributor_threshold` | [A count of full members](light-threshold.md) |
| Light members that flooded a gateway's quota for one holder made it drop honest segments. 256 of them could occupy its connections by dialing again | The member with the least recent usage [goes first](light-members.md#decisions) |

The last two fixes have had no review.

## What held

| Attack | Result |
|---|---|
| About 300,000 mutated or replayed frames, from a light member to nodes and from nodes to it | No exception other than a protocol violation |
| 33,000 mutations each of an outcome, an announcement, an admission's proof and a roster | No other exception, no accepted roster, and no changed result |
| 47 malformed queries to a node process | It kept answering |
| An old store that repeats its input after a withdrawal; a deleted store that corrects | The last acknowledged request counted |
| Two commands at once | Both ran in turn, and the store matched the result |
| A deleted store, and two sessions of one period in different chains | Only the first counted it. Both acknowledged it, as the design says |
| Empty files, unknown IDs, a damaged store, a false invitation | Each error named its cause, although some say "the node" |

## Not examined

- How a quarter of lying light members can steer a protected topic's bands and history. Only the count of liars in a result's bounds was read.
- Whether the replies that light members cause slow their gateway's link to a holder, and a node's memory with thousands of active light members.
- A late session after an amendment by files. A light member cannot tell that it is late, and relies on the full members to withhold their inputs.
- With fewer than 5 answering gateways, 2 cheaters can still hide a session. With fewer than 3 honest ones, they can still delay a command.
