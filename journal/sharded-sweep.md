# An independent fault sweep of the sharded engine

## Problem

The [sharded engine](sharded-engine.md) promises that each member's latest acknowledged request holds. This check is model-made, by a model that did not write the engine.

The history checker searches the combinations of pending inputs, which exceeds its limit of 20,000 once 15 members have a pending correction. It also excuses an input whose disk was lost.

## Method

The first harness ran only this workload, and took 11 CPU-seconds per seed on a busy host. [`fault_sweep`](#one-harness-with-cheaters) has replaced it.

- **Each submission has its revision in a digit that belongs to its member,** so the published sums show which request counted. The history checker then gets exactly those inputs, and compares two further lanes with random costs too.
- Owners submit, correct and withdraw in 1 to 4 concurrent sessions, up to and across the close. Requests overlap, and some sessions share a period. Each node's `input_state` is read 10 times a second, and each vote and decision is recorded.
- Every seed has the transient faults and incidents of `fault_schedule`. In half, at most 2 members per neighborhood get old or empty disks. In a quarter, such members flip bits in their frames. In the rest, a random quarter departs for good, and nobody restarts.
- The tests plant an omitted submission, correction and withdrawal in the holders' reports, a double count and a shifted sum. The checks report each.

## Results

| Engine | Seeds | Failed | Findings |
|---|---|---|---|
| Before the fixes, with a first workload without bit flips | 120 | 15 | 1 |
| Before the fixes | About 190 | Not counted | 1; 5 in eight seeds; 6 in one |
| After fixes 1, 2 and 5 | 0 to 119 | 0 | |
| 13653b9f | 120 to 659 | 1 | 7 |

The last row has 9 to 40 members (50 runs with 40), 980 results, 302 refusals, 552 old and 485 empty disks, and 70,206 votes.
Of 48,889 requests, 25,774 were acknowledged, 17,943 were rejected and 5,172 stayed pending or lost their node. 281 of the latter counted.
No seed of any row lost an acknowledged request, counted a rejected one or a member twice, or gave a wrong sum or two answers.

## Findings

| | Source | Fault | State |
|---|---|---|---|
| 1 | Sweep | After an empty disk, a node without the admission showed `none` for an input that counted | Fixed |
| 2 | Reading | If a session with `allow_repeat` closed first, the original session dropped those members, without any fault | Fixed |
| 3 | Reading | A session that is announced before its predecessor's result never gets those bands. An organizer can thus keep the bands off for a whole series | **Open** |
| 4 | Reading | An organizer beyond its limit of forks blocked another's period for good: voters awaited the outcome of a fork that never ran | Fixed, except for voters that have ever lost a disk |
| 5 | Sweep | A frame that only the default engine handles raised `AttributeError` | Fixed |
| 6 | Sweep | A backup from during a call passed the disk check. The node then showed the replaced input as `committed` | The call's end now raises the witnessed counter. **Open** if the node stops before that arrives; it needs [rule 8](model-check.md#rules-for-the-engine) |
| 7 | Seed 619 | Without 4 of 16 members, two others keep only 4 witnesses and cannot vote, so the chain waits. Small alliances have no [substitutes](substitute-witnesses.md), and the default engine waits too | **Open**; 1 of 135 runs with a departed quarter |

The open ones have tests in `tests/open_bugs/test_sharded_chain.py`.

Apart from 2 and 4, reading the close against rules 19 to 34 found no way for a coordinator, proposer or replica to omit an input, open two sets, open a withheld lane or too few inputs, forge totals or stall the chain. The parts of rules 29 to 33 on amendments and earlier releases are not built.

## The default engine

Its code moved into shared base classes (1fe8b6fd, and beabbda0 with 0eb54f5f). Before and after each, 20 seeds of `FaultRun` give the same frames at the same times, and the same statuses.
A comparison of the function bodies found one difference: a node that is fetching outcomes or announcements now postpones deriving its relay keys in advance.

## One harness with cheaters

`python -m benchmarks.fault_sweep` merges three harnesses. Even seeds run the requests above. Odd ones run exact and protected sessions with a history, and owners that retry.
It adds [every cheater strategy](sharded-cheaters.md), forking organizers and damaged values, and takes about 7 CPU-seconds per seed. The checker gained four rules:

- `request`: an acknowledged input counts, whatever its disk has lost, unless another session of its period counts the member.
- An honest holder reports one table, and opens one value per share index.
- A session has one certified result, even if no owner reads the first.
- No observation names an honest member.

| Engine | Arguments | Seeds | Failed | Findings |
|---|---|---|---|---|
| Before 37cc3b10 | | 0 to 159 | 11 | 8 in three seeds, 9 in two, 7 in one; five errors of the harness |
| The same, with wider witness groups | | 140 to 399 | 1 | An error of the checker |
| bcf10714 | | 400 to 559 | 0 | |
| Shortly after it | `--members 10 --read-faults 3` | 1000 to 1019 | 0 | |
| Shortly after it | `--members 40 --absent 0.25` | 2000 to 2009 | 0 | |
| 43de843c | | 560 to 639 | 1 | 11 |
| ae1f1607 | `--members 40 --absent 0.25` | 50000 to 50119 | 0 | |
| 9a691ada | | 200 from 2000000 | 0 | |
| The same | `--read-faults 3` | 300 from 2100000 | 1 | An error of the checker |
| The same | `--excess-disks 2`, which checks only safety | 200 from 2200000 | 0 | |
| b1a36280 | `--members 40 --absent 0.25` | 200 from 1100000 | 0 | |
| 745fa3c3 | `--members 10 --incidents 8` | 240 from 2300000 | 0 | |
| cdb239cb | `--incidents 6` | 260 from 2400000 | 0 | |
| 0c294bbf | `--incidents 6` | 320 from 2500000 | 0 | |
| The same | `--read-faults 3` | 140 from 2600000 | 0 | |
| The same | `--members 40 --absent 0.25` | 20 from 2700000 | 1 | 12 |
| 004ae503 | | Over 1,000 from 1000000, stopped early | 0 | |
| cdb239cb | | Over 2,000 from 1010000, stopped early | 0 | |
| b8658218 | | 3,000 from 1200000 | 0 | |
| The same | `--members 40 --absent 0.25` | 1,000 from 1300000 | 0 | |
| d2a7ed88, the released engine | | 500 from 1211500 | 0 | |

No seed had a wrong sum, lost an acknowledged request or counted a member twice. A seed gives another trace on each commit.

| | Fault | State |
|---|---|---|
| 8 | A submission stayed pending, its session was refused for too few inputs, and the owner's retry was then acknowledged | Fixed |
| 9 | A damaged value reset the store, which keeps submissions but not the writer's record. The node then showed `none` for an input that counted | Fixed |
| 10 | The repair of 8 also cleared `has_input` if only a correction was pending. A seed of the tests found it | Fixed |
| 11 | A proposal is not witnessed. A coordinator that lost its disk proposed again in the same view, and `observations` named it | [Mostly fixed](bugs/restored-coordinator-named.md). Votes are witnessed, so no value is decided twice |
| 12 | Damage reset a store that was also old. The node showed `committed` for the holders' later entry, and let the owner read its earlier copy as that input | Fixed: while that copy is readable, the state is `pending`, until a new request or the close. The reset loses the copy's version, so a current copy is `pending` too |

The harness had no answer for an outcome that is being fetched again, and one cheater sent an encrypted frame in plain. The checker took a submission for withdrawn if it had started between two overlapping withdrawals.
It also reported a lost input if a submission's answer arrived after the owner had started a withdrawal (seed 2100073). That submission is now treated like one that was answered before the withdrawal.

The [runs with amendments](amendments.md) passed 154 further seeds. A seed's profile is flat: only a holder's key exchange, which it repeated for each of its share indexes, had over 4%. Computing it once saves about 8% (computed).

`benchmarks.fuzz_frames` now mutates and generates the components' frames too, also inside the encrypted channel: 75,294 frames in 16 runs raised only violations.

`python -m benchmarks.fault_load local --nodes 16 --sessions 3 --lanes 40 --probe-lanes 20 --wave-seconds 45 --mass-faults none,kill-fifth,kill-all` ended all 55 sessions without a violation, with 3 cheaters. That was on 4 cores.
On 2 cores it had no violation either, but one wave's submissions mostly got no answer within 20 s, and 11 sessions were refused instead of 7. Saturated processors are the likely cause; that was not profiled.
A restart begins a session's grace period anew, so there a session with 20 s of grace ended 85 s after its close.

## Not covered

- Promise 4, on eavesdroppers. The sweep checks only that each session is opened once, and that a lane below the threshold has no figure.
- Running copies, replaced keys, amendments, light members and upgrades.
- Restarts while a quarter has departed, and cheaters together with that quarter. A departure before the first disk checks [can stall a run](bugs/joint-start-absence.md) until the quarter returns, which the summary counts.
