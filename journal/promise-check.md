# Checking the promises under the burst load

**Superseded in part:** except for [its last section](#the-sharded-engine-after-the-speed-changes), it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last.

A model that wrote none of the product listed the documented promises and compared them with what the fault load checked.

## Problem

| Gap | Consequence |
|---|---|
| Single sessions of 200 lanes, means only | No burst; prices and ranks were compared only between nodes |
| On several hosts, no process was paused or killed by itself, and no disk was old | Those faults had run only on one host |
| One client read from every node, and kept each submission as dense arrays | 129 sessions on 1,000 nodes would take 4 GB, and about 25 GB of results through one process |
| An interval only had to contain the honest mean | The whole range passed, and `influence` was unchecked |
| A withheld lane was checked only for `mean` | A leaked bound or price passed |
| A disk lost at any later time excused a missing submission | Durability was not checked on those members |
| The HTTP load never repeated a period or data | Its differencing check could not fail |
| Faults were counted wherever they fell | A run whose faults hit an idle network looked the same |

## Design

| Choice | Alternative | Why |
|---|---|---|
| A client on each host follows the clock, and the check is offline | Barriers, as in the burst benchmark | A partition or a lost host would stop all others. The checks need only each member's own order |
| Each event is flushed to a gzip stream outside the nodes' disks | Write the record at the end | A power loss kills the client too, and the last acknowledgements matter most. An event takes about 20 bytes |
| Files are regenerated from the seed; results are digests, with the body on two hosts | Record all content | A compressed body takes about 55 KB |
| Requests have no timeout | 10 s, as before | A paused node executes an abandoned request later, so the record would not have the true order |
| Prices come from bisection on the submitted rows and on one multiplier per constraint | The product's solver | It shares no code with what it checks. The two differed by at most 6e-10 on 57 generated problems |

The record of one synthetic wave of 1,000 members takes 10 s and 600 MB to check. The client of 24 nodes uses 0.2 cores while it verifies
one outcome in 6; at 1,000 nodes it verifies one in 40.

As a control, one run had three planted bugs: acknowledging before the commit, no check for repeated data, and no release of locks. It gave
16 `durability`, 72 `differencing` and 5 `release` violations.

## Findings

| Finding | Found by | Outcome |
|---|---|---|
| An upload that its client had abandoned replaced a later, acknowledged correction | Reading the code, then a script. The load abandons no request | Submissions apply in the order of their arrival |
| A session that ended before a restarted node had checked its disk raised an exception in that check | The `error` check, twice in 108 sessions | Such a session is no longer started |
| After a lost disk, an open session that precedes a joined one accepts no input | A simulator scenario | A documented limit |
| The fallback reason for `delayed` names no member | Reading the code | Documented |
| Fresh data that shares very few lanes with an earlier file can count as a repeat | 3 of 12,000 generated submissions with 2,000 lanes | Unchanged; the report counts them |

## The run on 1,000 nodes

A second model ran the check. It found no violation, but 61 of 129 sessions were refused.

- Four had too few inputs by design. The other 57 reported 139 to 392 absent members, beyond the 12% that the privacy rule tolerates.
- The first wave took 41 to 90 s, and so still ran when the second one closed. A fifth of the nodes were killed 13 s later, and all 43 sessions
  were refused. Most report about 238 absent members; 256 had restarted or were cheaters without a valid input.
- The killed nodes restarted 20 s before the first refusal, but a member never deals twice. Resuming from a stored dealing might save
  such sessions, and was not tried.
- The record does not show why the first wave was slow. With 160 simulated members and one session, a result follows within 0.7 s of the end of a
  mass pause during mixing. The remaining traffic doubles if half are paused and grows 3.6 times if a fifth are, which suggests overload.

The same model compared the check with the continuous load that it replaced:

| Weaker than before | Now |
|---|---|
| A result was read once per process, so a later change or hang passed | Every answer is read again at the end |
| Errors of cheaters' processes were ignored | They count |
| The margin on the mean's interval was 1e-11 of the range's magnitude | 1e-12 of the mean |
| With the default times, no mass fault hits an open session | A second documented setting has overlapping waves |

The run on 1,000 nodes preceded the final read.

## The run of commit e447915

Two further models repeated the check. The run on 1,000 nodes has no violation, but falls short of the plan that every wave
has results: the third was refused whole, with 35 to 97% absent. It used 7 cores per machine instead of 8, so contribution probably lasted into the partition. It was not repeated.

It ran on 32 virtual machines of 7 cores, with `--nodes 1000 --seed 29 --waves 3 --open-seconds 25 --wave-seconds 60 --fault-seconds 24
--mass-faults pause-half,kill-fifth,kill-all`. The check compared 148,480 results and 8,291 certificates, and found no violation. Every honest
node had every answer 33 s after the last fault. Besides the faults below, there were 564 pauses, 60 kills, 30 old disks and 31 empty disks.

| Wave | Faults, in seconds after its close | Done | Refused | Median seconds to the first answer |
|---|---|---|---|---|
| 1 | A power loss (-19), half paused (15), a one-way partition (23), a power loss (31) | 41 | 2 | 74 |
| 2 | The organizer's power loss (9), a fifth killed (13), 12% cut off (22) | 9 | 34 | 65 |
| 3 | A 50:50 partition (12), all killed (18), a power loss (30) | 0 | 43 | 50 |

Six refusals were for too few inputs, and the others for too many absent members.

An earlier attempt was interrupted after 40 s and left no record. A run of 100 nodes on one host gave 123 done sessions, 33,279 compared results and no violation:

- Five sessions were refused for too few inputs, by design. One was refused with 23 members absent; 20 nodes were killed 1 s after its close.
- The first wave had its answers before half of the nodes were paused, so that fault hit no running session. Both mass kills did.
- As a control, one mean was changed by one unit in the last place in a copy of the record. In one reply, that gave an `agreement` and an `exactness`
  violation. In all replies, it gave one `exactness` and 4 `certificate` violations.
- No answers are read from cheaters' processes, so the check misses one that hangs.

## Older runs on several machines

Commit 9c9998f ran on 32 virtual machines of 8 cores, with `--nodes 1000 --seed 29 --waves 3 --open-seconds 25 --wave-seconds 60 --fault-seconds 24
--mass-faults pause-half,kill-fifth,kill-all`. The check compared 115,653 results and 5,534 certificates, and found no violation. Every honest
node had every answer 36 s after the last fault. Besides the faults below, there were 564 pauses, 60 kills, 30 old disks and 30 empty disks.

| Wave | Faults, in seconds after its close | Done | Refused | Median seconds to the first answer |
|---|---|---|---|---|
| 1 | A power loss (-19), half paused (15), a one-way partition (23), a power loss (31) | 41 | 2 | 62 |
| 2 | The organizer's power loss (9), a fifth killed (13), 12% cut off (22) | 0 | 43, with 14 to 25% absent | 50 |
| 3 | A 50:50 partition (12), all killed (18), a power loss (30) | 27 | 16, with 15 to 39% absent | 57 |

These runs used the load of commit a4cb90c, which announced single sessions continuously:

| Nodes and machines | Faults | Sessions done | Refused | Results compared | Violations |
|---|---|---|---|---|---|
| 80 on 8, with 3 cheaters | 50:50 and one-way partitions, two power losses, a disk at 60 IOPS, 80 ms round trips with 1% loss, a destroyed machine | 77 | 0 | 9,523 | 0 |
| 1,000 on 126, with 10 cheaters | A paused machine, three power losses (one with lost disks, one of the organizer), 8 machines cut off | 36 | 0 | 53,087 | 0 |

## Wrong guesses

- Sequential submissions each waited for a commit. Under load, up to 18 of 24 members missed the close of a wave's last sessions.
- A session with 4 submissions was not refused, because a `max-input` cheater is counted without one.
- With 1,000 members, only 1 to 4 of 2,000 lanes are thin before `max-input` cheaters claim them. One session now has hundreds.
- Killing all nodes during contribution refuses most of a wave. That is correct, but leaves no result to check, so a large run needs its
  mass faults later.

## Batches, several organizers and retries

A further model repeated the check after protected sessions, shared batches and retries had replaced most of the protocol.

| The check could not see | Now |
|---|---|
| Anything about several organizers: the load and the seeded sweep had one, who was honest | Three, and one that signs different closes and seals. `fault_sweep --organizers` |
| A result without noise or bands, with planted or old history, or with bands around another center | The `protection` check |
| A cancellation that was ignored or invented, or a withdrawn input that was counted | The `cancellation` and `membership` checks |
| A wave without results, if another had some | The `coverage` check |
| Mass faults often fell after the burst, which had become shorter | They start within 4 s of the close |
| Who was lost to others' faults, and the time to recover: faults had no recorded end | `availability.py` |

No answer was wrong. Every fault that the check found was one of liveness or exclusion, and the first two need several organizers.

### An organizer that signs two closes

In the simulator, with 24 members, three honest organizers with 9 sessions, and no other fault; 6 seeds of 2 waves each. A wave takes 1.1 s without the cheater.

| Change, cumulative | Fewest counted in an honest organizer's session | Seconds |
|---|---|---|
| None. On 32 processes, 11 honest sessions had no answer 120 s after the last fault | 16 | 3 to 64 |
| Organizers keep taking turns after a success, and a coordinator retries if members report another composition | 16 | 3 to 41 |
| A seal with an unknown close is replaced, and one whose session went to another batch starts the instance | 18 | 6 to 24 |
| A member with 4 differing neighbors reports at once | 22 | 2 to 24 |

I expected the second row to end the exclusions. But the minority never reported: it started 6 s late, or waited for receipts until after the coordinator's timeout.
The last change also cut an alliance's first wave from 6 s to about 2 s in most seeds, because honest members briefly disagree on which session is the first.

Flooding a proof of two closes was not enough as a design: a seal that races an honest one, or a close timed at the start of a retry, splits the members without any proof.
The price of counting reports instead is that more than 0.5% of false reporters can force the organizers to take turns.

**Open.** In its own turn the cheater still splits the members. Those with another composition take no part in the audit, so cheaters that complete the manifest's quorum and then
withhold stop the batch for good, with the other organizers' sessions (seed 1663 of `--organizers 3`). A stricter coordinator would hide that seed, but a cheating
coordinator would ignore the rule. The remedy is that differing members adopt the decided composition.

### A close that arrives after its batch has ended

An organizer behind a partition closed into batch 1, and its side started that instance. The majority finished batch 1 and deleted its instance results. After the partition the
majority ran the session in a later instance, the minority waited for a deleted result, and neither had a quorum (seed 1137).

| Option | Why not |
|---|---|
| Keep all instance results | Doubles what a burst writes |
| Leave an instance unless locked on its manifest | The existing argument intersects prepare quorums, and this one needs commit quorums. Members that left by either rule could form a quorum together |
| Leave once an outcome shows that the instance opened another composition; keep the small results without a pass | Chosen. Such a member cast no prepare vote for that manifest |

### Refusal after 3.5 s

A session with 6 inputs was refused because two submitters were paused for 18 s: five attempts took 3.5 s (seed 23). Members have no common clock, and a counter of attempts is unknown to
exactly those that were away. So the refusal still depends on the instance's index alone, and only the delays before the last two attempts grew, to 30 s. A member that
began its delay late starts as soon as 3 neighbors have.

### A mass pause during the dealing

Pausing half of 1,000 nodes for 5 s, with a power loss on one machine, omitted about 35 healthy members for the privacy rule. I inferred that fewer than a tenth were absent, so that no retry followed.
A first attempt is now also repeated if it omits over 1%.

### The first run on 1,000 nodes

Commit 1a214cb had only the first of these fixes. It ran on 32 machines with `--nodes 1000 --seed 29 --waves 7 --open-seconds 22 --wave-seconds 55
--mass-faults pause-tenth,pause-half,pause-quarter,kill-all,none,none,kill-fifth`, and gave no violation: 295 sessions were done, the 14 planned ones were refused, and two of the cheating
organizer's stayed unfinished. The check compared 971,706 results and 25,412 certificates.

| Wave | Mass fault | Counted, of the inputs without a fault | Of those hit only by the mass fault | Seconds from its end to the last result |
|---|---|---|---|---|
| 1 | A tenth paused | 99.7% | 98.3% | 24 |
| 2 | Half paused, and an organizer's machine lost power | 90.8% | 93.4% | 24 |
| 3 | A quarter paused throughout | 98.9% | None | Results came 14 to 27 s after the close |
| 4 | All killed at the close | | 99.8% | 79, with the next wave's partition in between |
| 5 | A 50:50 partition | | 99.9% | 34 |
| 6 | All machines lost power | | 99.5% | 29 for most sessions; 82 with the next wave's faults in between |
| 7 | A fifth killed, a one-way partition, the cheating organizer | 100% | 100% | 70 |

In the last 220 s, an instance spent about 10 s in agreement, 5 s in contribution and 1 s in mixing. A retry needs four skipped views, so that is where recovery could gain most. It was not tried.
Waves 55 s apart overlapped, so a second run had 75 s. Exact sessions rejected 390 fresh files as repeats, of about 80,000.
With four `max-input` liars on every lane, the protected means were a median of 7.6% from the honest members' plain mean, and 25% at the 95th percentile.

The second run was of commit 6e8040c and the third of 926cd00; the next section has both. The third was meant to repeat all seven waves, but its start was missed, and the remaining time
allowed three. Commit 0504d0b then changed when batches are sealed, and no run followed it.

The third run's first two waves had the same faults as the first run's. Healthy members lost to the pause of half fell from 9.2% to 0.74%, but recovery took 47 and 41 s instead of 24 and 24.
The stored outcome shows that the history was intact. The constraints had changed, so the second substitute was that lane's optimum without the earlier ones, 26,355.84, as documented.
With 880.01 and the third lane's minimum of 612, the limit is then infeasible, and the result is right. The checker learns such an optimum only from a listed substitute, so it can still report this case falsely.
