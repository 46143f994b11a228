# Review of roster changes

A model-made review of [proposals](roster-proposals.md) and [linked chains](amendments.md), by a model that wrote none of them.
It assumes at most 2 cheaters per neighborhood, with crashes, restores and partitions. Each fault below has a test that failed before its fix.

## Promises

| Promise | Verdict |
|---|---|
| No member is counted twice for a period, and every acknowledged input of a remaining member counts | Held |
| An expelled member's input is dropped | Held |
| A version has one successor, which installs itself, also on a node that was off | Faults 1, 2 and 9 |
| No old approval undoes an expulsion or a rotation | Fault 3 |
| The board keeps its limit, and members can veto for 48 hours | Faults 4, 5 and 11 |
| Nobody chooses a seed, and no member stalls the roster or a rival's session | Faults 6 and 10, and two open ones |
| An amendment excludes nobody and delays no session by more than a slot | Faults 7, 8 and 12 |
| A version's state retires when its sessions have ended | Faults 10 and 13, and an open one |

## Fixed

| | Fault | Fix |
|---|---|---|
| 1 | A neighbor attached a file's seal to that file as its `decision`. A lagging member installed it. A node writes such a version as a delta without an amendment, which cannot be loaded | A decision needs an amendment |
| 2 | A commit certificate of any role proved a version, also that of a price vector, whose bytes nobody decodes as a slot's value. The test signs such a value; optimal prices with that encoding were not constructed | A decision needs the chain's role |
| 3 | A file recorded no subjects. An approved proposal that a file had overtaken applied again after a second file, and readmitted an expelled member. One file or own rotation sufficed to restore a replaced key | Files record their subjects, and new keys are a subject |
| 4 | The veto period ran while a proposal was blocked, and `roster pending` shows no changes of such a one. A board could unblock it after 48 hours, and it applied at once | The period runs only while the proposal applies |
| 5 | A vetoed proposal applied at once when one of its 3 vetoers rotated its key | The period starts again |
| 6 | If a change kept the graph, its proposer could compute the next roster's ID, and so its seed signers and coordinators. With 2 cheaters in each neighborhood, about 1,200 trial keys (computed) put one in each of the 16 sets, which stops all proposals, also their expulsion | The ID of format 2 covers the seed |
| 7 | Only the previous engine ended `is_disk_replaced`. After 5 of 12 disks had been replaced one by one, every later amendment left 9 members with an unverified disk, and took 5.2 s instead of 1.3 s | A certified vote before the seal ends it |
| 8 | An honest holder's inventory request raised `KeyError` on a member with a replaced key | That engine drops repair and snapshot frames |
| 9 | A coordinator could pad the value that every member keeps as a version's proof. 1 MB was accepted | A value has no surplus bytes |
| 10 | Beyond the limit of forks, an expelled organizer's session was neither refused nor deferred, and blocked its period for good. A distant `closes_at` also kept one open | It is deferred. `closes_at` counts only within 90 days |
| 11 | The board's admissions raised its allowance: 2 instead of 1 at 20 members, and 48 instead of 45 at 900. So did a rounding error | It uses the count before its first change, and fractions |
| 12 | An announcement that had waited for a seal then got 503 from the new chain | It also waits for that chain |
| 13 | After an offline amendment, the old chain proposed its seal for good: 65 frames per member and second | Without a session it stops after 120 s, and so do its rounds. View changes leave 1.3. It cannot retire, because a returning quorum may bring a session |

The simplest fix for fault 3 was that a file voids every pending proposal. That would discard days of approvals in an emergency.
For fault 4, showing a blocked proposal's changes would not be enough, since an operator has no reason to veto what cannot apply.

Two further faults were fixed later. Deferrals stayed until the deferred session ended, so an organizer with 256 open sessions in an older chain could fill the 1,024, and block those periods.
A slot with a new deferral now folds the ended ones into one bitmap per session. Replacing all of a session's deferrals at once would deadlock three chains: a second deferral can be what lets the first one's session end.
And a member could [block an addition with a copied key](bugs/copied-public-keys.md).

## Open

This has a test in `tests/open_bugs`:

- **An expelled organizer can announce in a retired chain** if a member forwards that. Every member stores each session, and a slot refuses it.
  Ignoring them is not enough: a member that had taken one before it knew of the expulsion would never get a quorum to refuse it.
  A limit on their total has the same flaw, because a member that is catching up must take more than the others. A limit on the sequence number fails for sessions from before release 0.3.0, which no checkpoint has.

These were only read:

- A board can repeat a vetoed proposal 512 times per member, and each needs its own vetoes.
- A deferral names the repeaters of the certificates in a voter's pool. Two snapshots of one shard can make voters disagree on it, until the older session closes.
- A guest can make its inviter check a request, or send a whole roster, twice a second.
- An expelled member that is invited again with its old keys is told at once that it is admitted, with its old roster.

## What held

- **Turnover in the simulator.** `tests/protocol/amendments/test_turnover_runs.py` has 16 members and 4 amendments per run: additions, expulsions, suspensions, rotations, replaced keys and policies.
  Three members are off, cut off, restored or emptied, and all forget their locks. Three of its first seeds found fault 8, and 38 seeds passed after that fix.
- **Cheaters.** Two of 12 members ran each of 17 strategies during a policy change and their own expulsion. Every count and mean was right. An amendment took 1.3 s, or up to 12 s under a slow, stalling or censoring coordinator.
- **Proposals.** 1,496 random valid ones gave valid rosters, and about 9,000 malformed ones raised only `InvalidInputError`.
- **An upgrade.** A cluster of 0.4.0 with open sessions in three versions expelled a member by a proposal, and dropped only its inputs.
- **Node processes,** with the commands of the walkthrough: 14 members, two of them outbound-only, and two sessions at a time. They added a member, rotated three keys and expelled a member, while one node was off for all five versions.
  All 67 sessions had the exact mean of every acknowledged input. The node that had been off passed `doctor` 11 s after its start. An organizer answers 503 while it restarts with its new key.

| Wall time in s, median and maximum, with a load average of 50 to 110 on 32 cores | Version 1 (20 sessions) | Across the 5 amendments (47) |
|---|---|---|
| Announcement | 0.15, 0.7 | 0.19, 1.4 |
| All submissions | 3.0, 6.5 | 3.7, 7.0 |
| From close to result | 1.0, 2.9 | 1.0, 3.9 |

So an amendment delays an announcement by about a second. Any other delay is below this host's noise.

## Not examined

Light members and their renewed versions, more than 40 members, the TLS and the limits of the guest listener beyond reading, and stores of releases before 0.4.0 with several versions.
The assumptions under [Where to attack](amendments.md#where-to-attack) were not tested beyond their bounds.
