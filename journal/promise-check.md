# Checking the promises under the burst load

**Superseded in part:** up to [the check of the sharded engine](#the-sharded-engine-after-the-speed-changes), it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last.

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
The cause is not established. In between came the retry for omitted entries, objections to omissions, and more time between batches under load; the first wave also ran in six batches instead of four.

## The two runs before release 0.2.0

Both runs used 32 virtual machines of 8 cores, which also ran the clients, and `--nodes 1000 --open-seconds 22`. Their traffic goes through tunnels, and their speed varies.

| Run | Further options | Done | Refused | Results compared | Certificates verified | Violations |
|---|---|---|---|---|---|---|
| A | `--seed 30 --waves 4 --wave-seconds 75 --cheating-waves 0 --mass-faults none,kill-all,pause-half,none` | 168 | 8 | 378,808 | 9,904 | 0 |
| B | `--seed 29 --waves 3 --wave-seconds 55 --mass-faults pause-tenth,pause-half,kill-fifth` | 129 | 6 | 273,638 | 7,155 | 0 |

Each refusal was a planned one, for too few inputs or a cancellation. Every input of a member that only paused for 1 s was counted. The table counts acknowledged inputs of
honest members, without those of members that had a further fault of their own, such as one of the continuous pauses. Seconds are accurate to about 2.

| Run | Mass fault | Excluded, of the members without a fault | Counted, of those that it hit | Seconds from its end to the last result on the last node |
|---|---|---|---|---|
| A | None, in the topics' first period | 0.10% | | |
| A | All killed | | 99.9% | 34 |
| A | Half paused | 0.24% | 99.8% | 32 |
| A | A 50:50 partition | | 99.8% | 26 |
| B | A tenth paused, in the topics' first period | 0.10% | 100% | 47 |
| B | Half paused, and an organizer's machine loses power | 0.74% | 93.6% | 41 |
| B | A fifth killed, a one-way partition, and the cheating organizer | 0.17% | 99.8% | 70 |

The goal of 15 s is missed in every wave, and that of 0.5% excluded in one.

## The chain of slots and one-pass sessions

A further model repeated the check for release 0.3.0.

| The check could not see | Now |
|---|---|
| Periods in which lanes change, rise or are new | Each wave is one period of the burst benchmark's workload. 13 small probe sessions close 2 s later |
| A cheating proposer or coordinator: at a random index among 1,000, it almost never leads | Such cheaters get the index that leads an early slot |
| A stale input, unless a backup happened to precede a correction | After each backup, the owner corrects or withdraws 8 inputs |
| `closes_at` without the organizer, and inputs after it | The `schedule` and `deadline` checks |
| A long grace period | The `grace` check, with 30 s |
| The exposure count, also across lost disks | The `exposure` check |
| A member's own view of its exclusion | The `explanation` check |

As a control, 24 processes ran with five planted bugs. Keeping stale inputs gave 6 `membership` and 3 `exactness` violations, closing 25 s late 6 `deadline` and 2 `schedule`,
never deferring 7 `grace`, never charging 14 `exposure`, and omitting the reason 285 `explanation`.

### Findings

| Finding | Run | Outcome |
|---|---|---|
| After all nodes were killed 1 s into a dealing, no session finished in the remaining 240 s. The retry slot went through 16 views with live coordinators | 0fa5b60, 1,000 nodes | Not seen since 1568561. The cause is inferred: the coordinator's deadline grew with each awaited member, and exceeded the view timeout. Only the members whose own timer expires double that timeout, so it hardly grew |
| Up to a quarter of the healthy members were "online, but had no certified contribution" in retry slots, also within their grace period | 0fa5b60, 48 nodes on an overloaded host. 2.4%, and one `grace` violation, on 1,000 | Attributed to members that became guests on a mere suspicion, which 1568561 ended |
| The coordinator of a retry waited 7.6 s after 90% had their entries | 1568561, 1,000 nodes | Shortened in ee8af4c |
| A session with exactly 5 inputs was refused after 106 s, because each of its five attempts lacked a submitter | 46da9cb, 48 nodes | As documented, but the `refusal` check is stricter. Neither was changed |
| After a mass restart, a grace period of 30 s ended after 14 s: a member that had never answered its neighbors' new processes counted as down forever | 40 nodes | Changed in ddb46fa, after the last run |
| 2 to 5% of the fresh files for exact sessions of 100 lanes count as repeated data, mostly of a protected session's file | All | Unchanged. The report counts them |

### The run of commit d6f1724

It used 32 virtual machines of 8 cores, which also ran the clients. Their speed varies, and the nodes logged consensus events. The options were `--nodes 1000 --seed 41 --wave-seconds 72
--mass-faults none,none,pause-half,kill-all,none,none,pause-quarter --cheating-waves 1 --organizer-strategy forking-organizer
--leader-strategies equivocating-proposer,stalling-proposer,forging-coordinator,isolating-coordinator`. It had 25 cheaters and, besides the mass faults, 1,394 pauses, 119 kills, 57 old disks and 59 empty ones.

| Promise | Verdict | Evidence |
|---|---|---|
| 1. Each input is fully counted or excluded | Held | All 359 results follow from one whole submission per counted member, of 360,050 accepted uploads |
| 2. Results are within their bounds | Held | 568,347 means, 57,810 prices and 700 medians; 3,353 lanes withheld |
| 3. One result, which never changes | Held | 1,113,875 reads, 413,832 of them after a restart, and 29,072 certificates |
| 4. An eavesdropper learns nothing | Not checked | A client's record cannot show it |
| 5. Delayed or refused, never wrong | Held | Every `delayed` had a reason. The 16 refusals were for too few inputs by design, or cancellations |
| Every session ends | Held | All 375, on every honest node |
| Acknowledged inputs are durable, and no backup revives an earlier one | Held | 116 corrections and 173 withdrawals between a backup and its restore |
| No period or exact data counts twice | Held | 12,967 repeats rejected |
| `closes_at` needs no organizer, and no later input is accepted | Held | 7 sessions |
| A member sees whether it was counted, and why not | Held | Every final status |
| A member that is back within the grace period is counted | **Violated** | 15 of 6,667 inputs. It is excluded if it is late, or gets no certified entry, in the last attempt. Of the 10 that the check printed, 8 were on one machine |
| The exposure count survives a lost disk | **Violated** | 3 replies of one member. Lost uses are charged to the topic's next upload. That was a wrong file, and its correction started at 1 instead of 3 |

The check also reported one `error`: at the timeout, a node that was still answering had 7 results left to read for the second time.

Seconds are until a member has the last result of the burst, for the members without a later fault. The last two columns are shares of acknowledged inputs.

| Mass fault | Seconds from | Median | p99 | Maximum | Excluded, of the members without a fault | Of those hit only by the mass fault |
|---|---|---|---|---|---|---|
| None; new topics, cheating leaders and organizer | The close | 17.5 | 17.9 | 18.5 | 0.27% | |
| None | The close | 9.0 | 9.7 | 10.8 | 0.12% | |
| Half paused for 12 s | Its end | 13.9 | 14.8 | 16.1 | 0.74% | 0.52% |
| All killed | Nine tenths of the processes exist | 16.9 | 17.5 | 20.8 | | 2.6% |
| A 50:50 partition for 12 s | Its end | 16.1 | 17.7 | 19.2 | | 0.63% |
| Power loss on all machines | Nine tenths of the processes exist | 18.2 | 21.4 | 22.9 | | 5.5% |
| A quarter paused throughout | The close | 15.6 | 16.0 | 18.3 | 4.5% | All |

- The target of a normal burst plus 6 s is met only for the pause. After the pause, the kill and the power loss, a failed slot was followed by a whole retry with ring masks.
- The target of 0.5% excluded is missed after every mass fault. After the power loss, over half of the members that were too late were on two machines. The default grace period is 0, so nobody waits for a slow restart.
- With a quarter paused, 33 healthy members on many machines were "online, but had no certified contribution", where the simulator loses 0.1%. A small session 24 s later lost 4. The cause is not established.

### Wrong guesses

- One `exactness` violation was the check's own. With all nodes down at `closes_at`, 23 unanswered late uploads gave 2^23 possible sets of inputs, beyond its search. A late upload is now never a possible input, and the same record passes.
- With waves 60 s apart, the next wave's uploads saturated the processors during a recovery. So did clients that read every result again after a restart.
- The simulator did not reproduce the stall, on 120 or 1,000 members. It ran without processing costs.
- A power loss ended the command that collected the second run on 1,000 nodes, so only its first two waves have a record.

## Guests in any attempt, fencing and the exposure of a lane

A further model repeated the check after those mechanisms and the folded encodings had been added.

| The check could not see | Now |
|---|---|
| A correction or withdrawal that races the dealing, or follows a restart during it | A third of each session's correcting members send one at the close, and again from each new process |
| Two processes with one key | In each wave, 0.3% of the members also run from a copy of their directory, for up to 13 s around the close |
| One lane that evades the budget in changing catalogs | One more probe per wave. Their catalogs share a single lane |
| Any logged error from before the power loss, which discarded the logs. That was five of seven waves, probably in the run above too | The logs are read every second |

The folded encodings needed no change: each figure of a burst is already recomputed from the members' unfolded levels. The additions draw from the seed last, so all earlier sessions and faults are the same.

### The runs of commits 8e5daa2 and b29208a

Both had the machines, options and seed of [the run above](#the-run-of-commit-d6f1724), and traced consensus events. The partition lasted from 309.5 to 322 s, and the power was off from 381 to 393 s.
Besides the mass faults, each had 25 cheaters, 1,386 pauses, 117 kills, 57 old disks, 59 empty ones and 18 running copies. The evidence is that of the second run.

| Promise | 8e5daa2 | b29208a | Evidence |
|---|---|---|---|
| 1. Each input is fully counted or excluded | Held | Held | 367 results, from 368,222 accepted uploads |
| 2. Results are within their bounds | Held | Held | 573,516 means, 58,097 prices and 700 medians; 884 lanes withheld |
| 3. One result, which never changes | Held | Held | 1,143,297 reads and 29,714 certificates |
| 4. An eavesdropper learns nothing | Not checked | Not checked | A client's record cannot show it |
| 5. Delayed or refused, never wrong | Held | Held | 15 refusals, for too few inputs by design or a cancellation |
| Every session ends | Held | Held | All 382 |
| Acknowledged inputs, corrections and withdrawals hold | Held | Held | 284 revisions between a backup and its restore, and 215 that raced a close |
| No period or exact data counts twice | Held | Held | 12,964 repeats rejected |
| No input after `closes_at`, and a member sees its exclusion | Held | Held | 7 scheduled sessions; every final status |
| The exposure count survives a lost disk | **Violated** in 5 replies | Held | Three nodes accepted an upload before they had fetched the topic's outcomes. Fixed in 4124dcb |
| A member that is back within the grace period is counted | **Violated** once | **Violated** once | One of 6,628 inputs. The member restarted 3 s before the close with 3 neighbors paused, and could not check its disk. That is now a documented limit, and the check still reports it |

The second run also reported one `schedule` violation, which the driver caused. After the power loss it launched the stopped organizer and killed it within a second, and the check took that for its return.
All nodes had been off at `closes_at`. The organizer closed the session in that second, so only the other six show a close without it. Neither the driver nor the check was changed.

Each cell has the p99 seconds to the burst's last result, and the excluded share of the inputs of live members without another fault. A restart ends when nine tenths of the processes exist, 6 to 13 s after it begins.

| Mass fault | 8e5daa2 | b29208a |
|---|---|---|
| None; new topics, cheating leaders and organizer | 19.7; 0 | 20.1; 0 |
| None | 7.7; 0 | 9.8; 0 |
| Half paused | 10.2; 0 | 10.0; 0 |
| All killed | 12.0; 0.499% | 12.2; 0.498% |
| A 50:50 partition | 11.2; 0 | 11.0; 0 |
| Power loss | 15.2; 0.26% | 17.6; 0.89% |
| A quarter paused throughout | 11.9; 0 | 14.0; 0 |

- The power loss misses a normal burst plus 6 s in both runs, by 1.5 and 1.8 s, and 0.5% excluded in the second. Five of those seven members were late on one machine.
- After the kill, four members were excluded. In the first run, each had 3 neighbors down and could not check its disk in time.
- In the first run, the small probes lost 0.58% after the partition and 1.1% during the restart after the power loss, mostly on three machines. In the second they lost at most 0.19% in any wave.
- In the first run, a quarter paused after it had reported for a slot. The manifest counted it, and the session waited 52 s for its return. The second run had no such stall.
- A client's record shows no second vote or dealing unless that changes an answer. The copies only dial out, and peers refuse them while the original answers, so fencing itself rests on the simulator.

## The sharded engine after the speed changes

A model that wrote neither the engine nor those changes repeated the check on node processes. It then fixed what it found, and [the next check](#release-050) reviewed those fixes.

| The load lacked | Now |
|---|---|
| Roster changes | `--amendments N` changes the policy N times through proposals that every owner approves. Each starts a new chain, and outcomes are verified against their own version |
| Partitions on one host | `cut-off-fifth` drops all packets for those nodes' peer sockets, from before the close until after it, while their owners keep submitting |

All runs shared a saturated host, so they measure no speed. Each had single kills and pauses, and 100 or 200 lanes. All but the last had a kill of all nodes.
Only the last run has whole cut-offs. In the others, a cut-off node dialed out again after about 4 s, which the cut-off's own test exposed.

| Commit | Seed | Nodes; cheaters | `--amendments` | Cut off | Old disks; empty disks; running copies | Sessions; done | Violations |
|---|---|---|---|---|---|---|---|
| 4b6462d9 | 102 | 20; 0 | 4 | 4 | 6; 6; 3 | 54; 46 | 0 |
| 4b6462d9 | 103 | 24; 0 | 0 | 5 | 4; 4; 1 | 72; 62 | 0 |
| 65f462a0 | 104 | 40; 1 | 7 | 15 | 7; 7; 3 | 120; 41 | 2 `coverage` |
| a55e3b21 | 105 | 24; 3 | 5 | 3 | 4; 4; 4 | 76; 63 | 0 |
| a55e3b21 | 104 | 40; 1 | 7 | 15 | 7; 8; 3 | 110; 96 | 1 `protection` |
| cba5d0d3 | 104 | 40; 1 | 7 | 15 | 7; 8; 3 | 110; 96 | 1 `exactness`, [a false alarm](#an-unapplied-constraint) |
| cba5d0d3 | 106 | 20; 0 | 3 | 11 | 6; 6; 3 | 54; 47 | 0 |

In the third run, the 40 nodes had under 3 cores when sampled. From the second wave on, few submissions were acknowledged before the close, and one wave had no result.
No answer was wrong. Its two repetitions on a less loaded host had results in every wave, which suggests that starvation was the cause.
The evidence below is that of the first five runs.

| Promise | Verdict | Evidence |
|---|---|---|
| 1. Each input is fully counted or excluded | Held | 308 results follow from one whole submission per counted member, of 10,016 accepted uploads |
| 2. Results are within their bounds | Held | 16,327 means and 3,103 prices |
| 3. One result, which never changes | Held in these runs; **violated** after a joint restore | 9,074 results were read twice, and 4,303 certificates verified |
| 4. An eavesdropper learns nothing | Not checked | A client's record cannot show it |
| 5. Delayed or refused, never wrong | Held | Every `delayed` had a reason, and all 432 sessions ended |
| The latest acknowledged request holds | Held in these runs; **violated** after a joint restore | 104 corrections and withdrawals between a backup and its restore |
| No period or exact data counts twice, also across roster versions | Held | 873 repeats were rejected |
| `closes_at`, cancellations, `grace_seconds`, the exposure count, and a member's view of its exclusion | Held | Every wave has probes for them |
| Bands come from the topic's newest result | **Violated** once | Below |

| Finding | Found by | Fix |
|---|---|---|
| A session used the bands of the last period but one. A sealed chain had postponed writing the newest history, for up to 15 s, and the next chain's engine reads only written ones | The `protection` check, in the fifth run | A chain that has a successor writes its histories at once |
| Restored nodes refused a session whose result a late node had | An earlier review | [Every member confirms the loss](lost-sessions.md#a-result-that-the-quorum-has-forgotten) |
| After a restore from backups of different ages, a later session stayed open without its acknowledged inputs | A simulator scenario | [Its holders abstain](lost-sessions.md#backups-of-different-ages) |

`check_live_upgrade` passed at 4b6462d9 from each of the four releases, from 0.4.0 with `--amend`, and through all four in turn with `--down`.
At 65f462a0, none of the 512 errors of `benchmarks.error_injection` broke a promise.

Not covered: amendments that add, remove or rekey members, light members, power losses, and more than 40 nodes.

### An unapplied constraint

In the sixth run, one result listed a constraint in `unapplied_constraints` and no substitute price. Two of the constraint's three lanes were withheld, and the third got 2,469.86.
The checker derives substitutes of 880.01 and 24,640.40 from results of two and three periods earlier. With those, the limit of 26,472 is feasible and caps that price at 951.59. Every other figure matches the counted inputs.

The stored outcome shows that the history was intact. The constraints had changed, so the second substitute was that lane's optimum without the earlier ones, 26,355.84, as documented.
With 880.01 and the third lane's minimum of 612, the limit is then infeasible, and the result is right. The checker learns such an optimum only from a listed substitute, so it can still report this case falsely.

## Release 0.5.0

A further model that wrote none of the product repeated the check, and read the changes that had no second reader. It fixed the two faults below itself.

### The run on 1,000 nodes of the sharded engine

It ran once on 32 virtual machines of 8 cores, before both fixes, with `--nodes 1000 --seed 29 --sessions 6 --open-seconds 60 --wave-seconds 110 --mass-faults pause-half,kill-fifth,none,none --cheating-waves 1 --amendments 1`.
A wave had 6 sessions of 2,000 lanes and 14 of 100, to leave the machines slack for the faults. The power losses dropped unsynced writes.
Besides the faults below, there were 22 cheaters, 1,413 pauses, 80 kills, 40 old disks, 39 empty disks and 12 running copies.

| Wave | Faults, in seconds from its close | Acknowledged inputs counted | Last result of the 6 sessions, p99 in seconds |
|---|---|---|---|
| 1 | One machine loses power (-36), half are paused (2 to 15) | All 16,278 | 5.3 after the pause |
| 2 | 5 machines are cut off (-46 to -26), a fifth are killed (3 to 26) | All 15,343 | 11.3 after the close; 1.8 after the restart |
| 3 | An amendment starts a new chain; a 50:50 partition (-6 to 19) | All 15,260 | 24.2 after the partition |
| 4 | All machines lose power (-22), within 40 s of 16,810 acknowledgements | All 14,934 | 20.4 after the close |

Of 82 sessions, 74 have a result. Four were cancelled and four had too few inputs, all as planned. The records take 40 MB, and their check 4 CPU-minutes.
No power loss fell between a close and its result. Only the [small run](power-loss.md) has that with dropped writes.

### Runs on one host

The host was saturated, so they measure no speed. A "host" is a loopback address with its own client, and its loss kills that client and its nodes.

| Load | Seed | Nodes | Mass faults | Sessions; done | Violations |
|---|---|---|---|---|---|
| `fault_load` on 4 hosts, 1 amendment | 101 | 40 | Half paused, a fifth killed, one host lost, all lost twice | 90; 79 | 2 `error`: a restarted client reported a running copy's expected log line |
| Likewise, 2 amendments | 202 | 32 | A fifth cut off, half paused, a fifth killed, one host lost, all lost | 82; 71 | 0 |
| `fault_load`, 2 amendments | 303 | 32 | A fifth cut off, half paused, all killed, a fifth killed | 82; 69 | 0 |
| `light_faults` | 2, 3 | 16, and 8 light members | An empty disk, all killed, half paused, a node and a light member suspended, 43 lost light states | 10; 10 | 0 |

`fault_load` has no light members, so `benchmarks.light_faults` has its own small check, for exact means only. Light members had 330 requests acknowledged.
Amendments that add or rekey members ran under no load.

### Verdicts

The figures are those of the 1,000 nodes.

| Promise | Verdict | Evidence |
|---|---|---|
| 1. Each input is fully counted or excluded, and the result says which | Held | Each of 74 results follows from one whole submission per counted member |
| 2. Results are within their bounds | Held | 56,092 means and 9,199 prices |
| 3. One result, which never changes | Held | 72,372 results were equal, and equal again at the end. 61,235 more were read after a restart, and 5,698 certificates verified |
| 4. An eavesdropper cannot narrow an input | Not shown by a record | `tests/privacy` passes, with its positive controls. Its attacks were written with the product, and this check added none |
| 5. Delayed or refused, never wrong | Held | No result appeared during the 50:50 partition. Each of 30,382 `delayed` statuses had a reason, and every session ended |
| The latest acknowledged request holds | Held | All 61,815 inputs, and 132 corrections and withdrawals between a backup and its restore |
| No period or exact data counts twice | Held | 7,758 repeats were rejected |
| `closes_at`, cancellations, `grace_seconds`, and a member's view of its exclusion | Held | Every wave has probes for them |
| After a lost disk, a topic's earlier sessions count toward the exposure budget | **Violated** on one member | Below |
| Bands come from the topic's newest result | **Violated** in the simulator | Below |
| After a joint restore, the sessions since the backups are refused, or get an intact node's result | **Violated** in the simulator | [Open](lost-sessions.md#a-new-session-before-an-intact-node-returns) |

| Finding | Found by | Fix |
|---|---|---|
| A member with an empty disk reported 3 uses of 4. It had yet to fetch a result of the chain before the amendment, and only the session's own chain was searched for such results | The `exposure` check on 1,000 nodes | All chains are searched. A chain whose announcements the member has yet to fetch still adds nothing |
| A result up to a second before a seal was no history for the next chain's first session. The earlier fix covered only results after the seal | Reading that fix | The next chain's start writes the postponed histories |
| The checker required an interval for a price that `conflicting_curves` had withheld | The `bound` check on 1,000 nodes | It exempts the table's two reasons, which it verifies separately |

The checker still cannot require an input after a withdrawal that was not acknowledged, even one that answered 409. That left out about 300 inputs of this run.

### Fuzzing

The fuzzer generated 101 types, but reached none of the following. It was not run during an amendment either.

| Not reached | Now |
|---|---|
| Frames between light and full members, and the segments of their tunnels | `LightFuzzer` |
| The 4 frames of the roster exchange | `RosterFuzzer`, which also mutates every frame during a seal |
| 7 requests between nodes, and 9 queries of light members | `tests/node/test_fuzzed_requests.py`, on node processes |

`benchmarks.fuzz_frames` made 144 runs from seed 991000, with 658,338 frames. The two new fuzzers made 40 more each from seed 990000. None failed.
A test requires every frame class to be among the generated types. Replies to those requests and queries, and the requests of invited members, are not fuzzed.

### Second readings

| Subject | Verdict |
|---|---|
| Loss confirmations | Sound for the sessions that the backups know. A cheater signs although it has a result, so the limit now says "no honest node". A signature has no nonce, but replaying one needs a session that was lost and then finished |
| The listeners of a joint restore | They commit with the disk check. They miss a session that the forked chain admits again, which is the open fault above |
| The fixes of the speed, recovery and profit reviews | Read, without a finding. The quota of decompressed bytes charges a relayed frame's authenticated source, so no cheater can have a relay paused |
| `tests/limits` | Twelve of 14 show inherent limits. Two are choices: a weighted price opens whether the largest carrier is distant, and a clone votes twice because a witness's record does not name the vote. Both are stated |

### Tests of the replaced engine

The test names of 17 deleted files were compared with today's, and the doubtful ones were read. Most have an equivalent, or test a mechanism that is gone. Four had none, and pass as ports:

- Two holders lose their disks at each step from the close to the result.
- A member's first 4 issuers stop during its entry, or all 8 before it.
- The states on the links follow the Laplacian step.
- A ciphertext is bound to its sender, its recipient and their direction.

## The released commit

A further model that wrote none of the product repeated the check after the last fixes, with new seeds. It found no violation, and changed nothing in `src/`.
All runs shared one busy host, so they measure no speed, and no kill dropped unsynced writes.

| The check lacked | Now |
|---|---|
| Amendments that add or rekey a member under load | `light_faults` adds, rekeys and suspends a node and a light member, each during an open session |
| Kills between a close and its result, with light members | After each close it kills a fifth, half or all of the nodes within 0.3 s |
| Corrupted replies and join requests | `tests/node/test_fuzzed_replies.py` |

Each `fault_load` run also had single kills and pauses, a cheating organizer and a cheating leader. Its mass kills and its pause of half began within 1 s of a close.

| Load, at 62cfca04 | Seed | Nodes; cheaters | `--amendments` | Mass faults | Old disks; empty disks; running copies | Sessions; done |
|---|---|---|---|---|---|---|
| `fault_load` | 501 | 32; 3 | 2 | A fifth cut off, half paused, all killed, a fifth killed | 8; 8; 4 | 82; 74 |
| Likewise on 4 loopback hosts | 502 | 32; 3 | 2 | Half paused, a fifth cut off, a fifth killed, one host lost twice, all lost | 3; 4; 4 | 82; 71 |
| `fault_load` | 503 | 40; 5 | 3 | A fifth killed, all killed, a quarter paused throughout, a fifth cut off | 3; 4; 3 | 85; 72 |
| `light_faults` | 51, 52 | 16, and 8 light members; 0 | 6 each | All killed, half paused, 18 kills after a close | 0; 2; 0 | 18; 18 |

In 13 of those 18 kills, the organizer had no result yet. No lost host of seed 502 hit a closed session.
Seed 401 of `fault_load` and seeds 41 to 43 of `light_faults` ran before the last fix, also without a violation.

| Promise | Verdict | Evidence of the three `fault_load` runs |
|---|---|---|
| 1. Each input is fully counted or excluded, and the result says which | Held | Each of 217 results follows from one whole submission per counted member |
| 2. Results are within their bounds | Held | 37,606 means and 7,236 prices |
| 3. One result, which never changes | Held | 6,725 results were equal, and equal again at the end. 4,824 more were read after a restart, and 2,437 certificates verified |
| 4. An eavesdropper cannot narrow an input | Not shown by a record | `tests/privacy` passes. This check added no attack |
| 5. Delayed or refused, never wrong | Held | Each of 896 `delayed` statuses had a reason, and all 249 sessions ended. Of 32 refusals, 23 had too few inputs, 8 were cancellations, and an amendment overtook one |
| The latest acknowledged request holds | Held | All 5,598 inputs, and 88 corrections and withdrawals between a backup and its restore |
| No period or exact data counts twice | Held | 694 repeats were rejected |
| `closes_at`, cancellations, `grace_seconds`, the exposure count, the bands' origin, and a member's view of its exclusion | Held | Their checks ran on every record |

The fault after [a joint restore](lost-sessions.md#a-new-session-before-an-intact-node-returns) is still open. No load here restores that many disks.

One timeout was [reverted](speed-close.md) after these runs. At d2a7ed88, a further `fault_load` on 32 nodes (seed 601, 82 sessions) and `light_faults` (seed 61) had no violation.

### Fuzzing of the release candidate

`benchmarks.fuzz_frames` made 134 runs from seed 993000, with 595,492 frames. Seed 993122 failed on its own data: a member with one lane drew 2,084.76 and then 2,086.11, which counts as a repeat, as documented.
That run passes with the repeat check disabled. The fuzzer is unchanged, so it can report this again.

With three more seeds and larger counts, the new test corrupted 9,000 rosters, 9,000 outcomes and 2,400 join requests, and the replies of two gateways to a light member. None caused an undeclared exception or another answer.
Rosters and outcomes go to the functions that verify a reply, not to a node process. Nodes' replies that list sessions, results or a status are not fuzzed.

### Readings of the last fixes

| Subject | Verdict |
|---|---|
| All chains share the exposure count; the next chain's start writes the postponed histories | No finding |
| The checker exempts `conflicting_curves` and `outside_table` from the interval | Sound: it derives both reasons from the contributions |
| The checker narrows the candidate inputs by the members' reports first | Sound: that only removes candidates, and a report that matches none is a violation |
| An amendment waits for a fresh close | Without it, 1 of 6 sets of keys took a third slot, and with it none of 40. That set is now the test's first seed. The wait is 1.5 round trips, so slower snapshots can still take a third slot |
| The forging coordinator takes its forgeries in turn | Its test no longer reaches the unknown session. Each of the 7 forgeries was forced once, and none changed a result. The unknown session delays it by 0.7 s and names no cheater |
