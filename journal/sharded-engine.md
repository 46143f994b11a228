# Assembling the sharded engine

## Problem

[Entries](entry.md), snapshots and the summation are long-lived components. They need an order of events that follows [the model's rules](model-check.md#rules-for-the-engine), and an owner's API whose success means that an input holds.
It was built beside the engine that dealt after the close, which has since been [deleted](two-designs.md). Its modules are in `protocol/chain` and `protocol/engine`.

## Decisions

**The admission fixes the histories, not the announcement.** An organizer could otherwise choose its bands, and the announcement would need a new format. The coordinator names the topic's newest histories, and voters check them as before.
The old engine chose at the close, so [the admission waits](admission.md) while the topic has an unfinished session.

**Certified snapshots are flooded if no proposal follows.** Otherwise no voter could tell a silent coordinator from a shard without a quorum, and views would rotate with growing timeouts for as long as a session waits.
A view's timer runs only on a member that could propose itself. The composition phase and retries are gone. At first every certificate was flooded at once, which [cost too much](speed-close.md#certificates-go-to-the-coordinator).

**The record of counted members is the outcomes.** The plan was a replicated record with its hash in the checkpoint, which needs its own fetch, repair and migration.
A voter already fetches each outcome and each decision with unfinished sessions, and `backfill` already completes one period's sessions. So it reads the counted members from those, and does not vote while it may lack one.
The two quorums share an honest member, so a hidden fork cannot pass. This covers results of earlier releases too. It has not been model-checked in this form.

**`allow_repeat` is a flag of the signed version.** Otherwise the chain could drop nobody in an exact session, and a lost disk would count a member twice without its consent.
The repeat may close before the original, so the chain carries that consent until the period's other admitted sessions have ended.

**A request is stored first, and undone if it cannot count.** Storing it only at the commit would let two concurrent requests pass the same period lock or exposure budget. A savepoint restores the earlier submission, its lock and its charge.
A withdrawal releases its lock only at its commit. [What the member sees](input-state.md) has its own entry.

**A batch has one result vote, with a fallback.** A vote per session would cost 40 signatures and verifications per member in a burst. A single vote would let one session that waits for a share hold up its slot.
So 24 round trips after a slot's latest totals, each finished session also gets a vote of its own.

**Each failed proposal halves the next agenda,** except that late manifests get one retry together, and consecutive views take disjoint parts. An item that the coordinators can confirm and the voters cannot, such as a history that they lack, then delays the others by a few views instead of blocking the chain.

**`grace_seconds` delays the freeze [while a request is pending](engine-review.md#the-grace-period), by 20 s at most.** No manual request lasts longer, and an absent member with an acknowledged input needs no grace. Too few inputs are refused at once, because a snapshot is final.

## Mistakes

- Two sessions with linked prices can now share a slot. Their votes first named only the slot and the role, and a commit certificate is not validated against the totals, so one session's prices could have been replayed as the other's. Each now has its own role.
- The old readiness check waits until the last slot that a lost disk had joined is decided. Here a cheater's proposal can make members join a slot that has no work, and stays undecided.
- An automatic input whose node crashed while it awaited its certificate stayed pending for good, because only a certified entry is stored. A restart now shares it again.
- Consent was read only from the later manifest, so a repeat that closed first dropped every input of the original session. A model-made review found this and the next one.
- An empty disk showed `none` for a counted input while it had the announcement but not the admission.
- Each view first drew its half of the agenda independently. View timeouts double, so a few unlucky draws can cost a minute, and a test timed out.

## Measurements

`python -m benchmarks.burst --nodes 12 --lanes 2000 --runs 8,1,8 --cheater-share 0 --paused-share 0`, on 4 cores of a host with a load average of up to 60, alternating the engines three times. The latencies are therefore rough. Nothing is tuned.

| | Deals after the close | Sharded |
|---|---|---|
| p99 from close to result, one session, s | 0.70, 0.62, 1.04 | 0.36, 0.55, 0.56 |
| The same for 8 sessions with history | 1.34, 1.72, 2.15 | 1.07, 1.63, 1.62 |
| The same for 8 new topics | 1.10, 1.44, 2.29 | 1.04, 1.56, 1.38 |
| CPU after the close per node, one session; each of 8, ms | 160 to 170; 41 to 48 | 77 to 108; 38 to 48 |
| All CPU, likewise | 208 to 223; 69 to 84 | **473 to 521; 351 to 388** |
| MB sent, likewise | 0.76; 0.34 | **3.4 to 3.9; 3.5 to 4.2** |
| Peak memory, MB | 56 to 72 | **107 to 136** |

Each of 12 nodes holds about 21 share indexes, against 0.4 at 1,000 members, so the totals do not carry over. Shares and proofs are two thirds of the bytes, and the summation a quarter.

`python -m benchmarks.burst --nodes 100 --runs 8,8,1 --cheater-share 0`, with 5% paused, on an otherwise idle 32-core AMD EPYC. Release 0.4.0 alternated three times with the sharded engine of a8926026. Every answer was checked.

| | 0.4.0 | Sharded |
|---|---|---|
| Submitters counted | 95 to 97% | 100% |
| p99 from close to result, one session, s | 3.96, 3.77, 2.20 | 0.46, 0.36, 0.48 |
| The same for 8 sessions with history | 3.04, 4.39, 5.11 | 1.28, 1.28, 1.39 |
| The same for 8 new topics | 3.28, 6.03, 5.05 | 1.35, 1.09, 1.46 |
| CPU after the close per node, one session; each of 8 with history, ms | 163 to 194; 43 to 45 | 78 to 90; 39 to 46 |
| All CPU, likewise | 208 to 249; 68 to 72 | **644 to 697; 494 to 530** |
| MB sent, likewise | 0.82; 0.34 | **2.1 to 2.2; 2.3 to 2.4** |
| Peak memory, MB | 50 to 60 | 70 to 87 |

Each of 8 sessions costs nearly as much before the close as a lone one, so they were apparently not batched into one entry. The CPU after the close of a burst has not fallen: the gain is that nobody waits for paused members.

In the simulator, with the history checker:

- The sweep, now `python -m benchmarks.fault_sweep`: 198 seeds with 9 to 20 members had no violation, before the last four fixes above. A seed takes about 8 CPU-seconds.
- 10 of 40 members crashed or paused for good, before the announcement or within 0.15 s of the close. All 28 runs finished, and counted every submitted input. With links of 5 ms they took 0.1 to 3.7 simulated seconds, with a median of 1.0.
- In the 10 runs in which that quarter was absent during the submissions, **257 of 300 were acknowledged**, against about 96% by [the quorums alone](shards.md). The others stayed pending, and counted.
  In the one run examined, a live holder had 3 live neighbors and no substitute witnesses, so it could not answer (rule 19), while the shards had only 46 to 49 live indexes.

## Known faults

- **Beyond an organizer's limit of forks,** a member that has ever lost its disk does not vote for a period with a fork that never ran ([sweep](sharded-sweep.md)).

## Not built

- **Fraud proofs in the chain.**
