# An endless series of sessions

[A later design](overload.md) has replaced the priority for entries, and built most of what this page lists as missing.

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

**The last change had that price.** A profile confirmed why: starved lane masks had postponed all summations until the 40 s of submissions were over, and these then competed with the entries.
That starvation has no bound in a longer series, even below the capacity. So it was not restored, and entries got a [bounded priority](#priority-for-entries) instead.

| Run, with those three changes | Refused | p99 to the result, s | Peak MB in each fifth of the run |
|---|---|---|---|
| 12 nodes, `240:rate=0.5:open-seconds=30`, which is 8 minutes | 0 | 11 | 160, 172, 173, 175, 175 |
| 12 nodes, `90:rate=1` | 0 | 22 | 132, 171, 199, 199, 199 |
| 24 nodes, `300:rate=1:open-seconds=30` | **191** | | 160, 223, 337, 345, 345 |

At 0.5 a second, 31 of 2,880 requests missed their close without a pause of their node, and at 1 a second 88 of 1,080. Both runs also had the issuer change below.
An acknowledged input was uncounted only where its whole session was refused for too few inputs.

## Priority for entries

Only entries have a deadline. A member has a *backlog* while one of its manual requests to an admitted session has waited for over 3 s.
The runs below also counted requests that awaited their admission. That let an organizer beyond its admission capacity delay everybody's closes by 17 s.

- It then delays its freezes by up to 20 s. A shard needs 36 reports, so a few members with a backlog delay nothing, and nobody has to report a load.
  The summations start later, and a request that began before the close can still count.
- It deals no lane mask until one that it lacks is needed by a frozen session.
- At its freeze, any member ends its calls to that session unless their shares have left, because the holders would refuse the whole batch.

Refused sessions with `--nodes 12 --runs 120:rate=3` on 3 cores. Other jobs took some of those cores, so each run has the share that its nodes got during the submissions. **The runs differ more by that share than by the seed.**

| Version | Refused of 120 (share of the cores) |
|---|---|
| As above | 69 (92%); 81 (66%) |
| Without the lane masks' changes | 0 (93%); 0 (84%) |
| Lane masks yield to a backlog for up to 60 s, even after the freeze. The second run also ends the closed calls | 96 (54%); 47 (86%) |
| A backlog delays the freeze | 9 (90%) |
| **And lane masks yield until the freeze** | 0 (94%), with a p99 of 41 s; 50 (72%) |

Two clusters then ran at the same time on the same 4 cores, with `80:rate=1.7`. The chosen version refused **17** of 80 sessions, and the one without the lane masks' changes **48**.

*Wrong guess:* lane masks alone would be the lever. They precede their summation by the whole open time, so the sessions that had them still saturated the nodes. They would also do nothing for a session that is open for hours.

| 12 nodes on 3 cores for 10 minutes | Refused | p99 to the result per 100 sessions, s | Peak MB |
|---|---|---|---|
| `600:rate=1` | 24, all among the first 98, while the nodes got under 2 of their cores | Then 34, 32, 19, 21, 17 | 327, flat from the second minute |
| `450:rate=0.75` | 0 | 15, over the whole run | 171 |

**The highest rate that held for 10 minutes is 0.75 a second.** At 1 a second, the last 502 sessions held. Both rates use nearly all CPU, since entries take whatever is free.
Without a pause of their node, 103 of 5,400 requests got a 409 at the close, and at the higher rate 655 of 7,200.

## Not built

- **Nothing slows the organizers.** Announcements are refused only at 256 unfinished sessions each. Above the capacity a slot takes 10 to 20 s, so admissions follow their closes, and calls time out.
- Standing submissions cause no backlog. They have no timeout, so a stalled one would delay every close.
- A pause between an owner's entries would leave CPU for the closes. In a series, entries take all that is free.
- A session's layout is built again at its admission if a submission has preceded that. It is 3% of the CPU in a series.

## The slowest acknowledgements of a burst

On 640 nodes their maximum was 10 to 26 s, with a median of 3.5. An issuer that fails after its offer reproduces that: its timeout is five times the owner's own sharing, which the load stretches to seconds, and it triples for the next issuer.
The real runs were not traced. Simulated, with 16 sessions and receipts that take 1.5 s:

| Issuers that pause after their offer | Timeout only, s | If a silent issuer gets the time of one sharing, from its last frame |
|---|---|---|
| 0; 1; 2 | 1.8; 10.5; 26.8 | 1.8; 3.8; 11.2 |

*Not kept:* on the slowest uplinks probes wait behind the sharings, and that rule replaced 6 honest issuers of 12. Limited to owners with a fast upload, it gained nothing, because load looks like a slow uplink.

A probe's answer waits for a whole sharing only if that goes to the owner too. So the rule now applies to an owner outside its own mask shard and the issuer's home shard, which is about 88% of 1,000 members (computed).
It allows twice the owner's own sharing, since an issuer that is a holder may have a longer queue than most. On 120 simulated members, one stopped issuer takes **3.8 s instead of 8.7.** It has not run on many machines.
The other owners keep the timeout ([fixed since](bugs/stopped-issuer.md)), and so does everybody against a cheater that answers its probes.

## The rush

Five members send 8 requests a second each. A [burst](entry.md#bursts) ended only after a round trip without a request, which such a stream rarely has. A manual request now waits for one round trip, and a third more for each that waits with it.
One simulated member with 8 requests a second, two seeds:

| Longest delay of a hop, ms | p99 before, s | After | Entries for 160 requests, before; after |
|---|---|---|---|
| 30 | 0.99 | 0.62 | 66; 76 |
| 60 | 1.03 | 0.79 | 50; 55 |
| 100 | 1.57 | 1.25 | 33; 38 |

With closes spread over 10 s, the p99 on 1,000 nodes was 5.9 s. A holder promises all sessions of a batch or none, so each close can restart a batch. Promises per session would need a new register model.
