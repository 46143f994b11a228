# An endless series of sessions

## Problem

Under overload the system should slow down without losing inputs, and hold 3 sessions a second. With `--nodes 12 --runs 120:rate=3` it refused 91 sessions for lack of inputs.

**That goal is missed.** At 4 nodes per core a node has 250 ms a second, and a fully batched session takes [88 ms](speed-entry.md), so the roofline is 2.8 sessions a second. In a series each entry also costs about 0.84 s per node on 640 nodes, whatever its size.

## Causes

An owner deals one entry at a time, so its waiting calls already joined the next one. Three things defeated that.

| Cause | Change | By itself |
|---|---|---|
| The benchmark kept 2 requests in flight per node, which capped each entry at 2 sessions | It keeps 64 | Not measured alone. On 6 cores, the old client held 3 a second |
| A call that times out or misses its close ends its whole attempt, and every batch had the oldest call. Once a backlog was that old, nothing committed again | After two such interruptions, an attempt takes only the newer half | Of 90 simulated calls with closes, 51 commit instead of 0. With timeouts, 73 instead of 0 |
| Lane masks starved. A dealer of several shards always served the first, each admission renewed the debouncer's hold, and they yielded to entries that never ended | The oldest session goes first, a backlog ignores the hold, and any session's close ends the yielding | At 100 Mbit/s and 4 admissions a second, 45 of 60 simulated sessions have their masks at the end, instead of 1 |

## Measured

Four nodes per core, on a host with a load average of 70 to 160, where the nodes got 2 to 2.6 of every 3 cores. The rates are therefore lower bounds.

Refused sessions of 120, at about three times the capacity (12 nodes, `120:rate=3`). The first column's runs were apart, and the second's simultaneous:

| Version, cumulative | First run | Second run | Close to result, median in the second, s |
|---|---|---|---|
| The benchmark's change | 48 | 38 | 47 |
| The newer half | 3, with new topics only | 10 | 47 |
| The lane masks' changes | **100** | **72** | Most are refused; the others about 30 |

**The last change has that price.** Our explanation, which is not traced: starved lane masks had postponed all summations until the 40 s of submissions were over, and these now compete with the entries. It was kept, because that starvation has no bound in a longer series, even below the capacity.

| Run, with all changes | Refused | p99 to the result, s | Peak MB in each fifth of the run |
|---|---|---|---|
| 12 nodes, `240:rate=0.5:open-seconds=30`, which is 8 minutes | 0 | 11 | 160, 172, 173, 175, 175 |
| 12 nodes, `90:rate=1` | 0 | 22 | 132, 171, 199, 199, 199 |
| 24 nodes, `300:rate=1:open-seconds=30` | **191** | | 160, 223, 337, 345, 345 |

**The highest rate that held is 0.5 a second.** At that rate, 31 of 2,880 requests missed their close without a pause of their node, and at 1 a second 88 of 1,080. Both runs also had the issuer change below.
An acknowledged input was uncounted only where its whole session was refused for too few inputs.

## Not built

- **Entries have no priority over summations and lane masks,** although only entries have a deadline. The last run needed a fifth more CPU than it got, and lost two thirds of its sessions: entries took longer than their 20 s, and their work was wasted.
- **Nothing slows the organizers.** Announcements are refused only at 256 unfinished sessions each, long after entries miss their closes.
- A pause between an owner's entries would leave CPU for the closes. In a series, entries take all that is free.

## The slowest acknowledgements of a burst

On 640 nodes their maximum was 10 to 26 s, with a median of 3.5. An issuer that fails after its offer reproduces that: its timeout is five times the owner's own sharing, which the load stretches to seconds, and it triples for the next issuer.
The real runs were not traced. Simulated, with 16 sessions and receipts that take 1.5 s:

| Issuers that pause after their offer | Now, s | If a silent issuer gets the time of one sharing, from its last frame |
|---|---|---|
| 0; 1; 2 | 1.8; 10.5; 26.8 | 1.8; 3.8; 11.2 |

*Not kept:* on the slowest uplinks probes wait behind the sharings, and that rule replaced 6 honest issuers of 12. Limited to owners with a fast upload, it gained nothing, because load looks like a slow uplink.
