# Faults between two protocol steps, and a model of the chain

## Problem

Release 0.2.0 (`74fd1be`) could certify two results for one session, and thousands of seeded runs had not shown it. The bug needs three faults within a message
delay of a result: the certificate is lost, one session's outcome is lost for seconds, and most members restart after storing another session's outcome.
The old faults started at independent times, hit whole links, and only answers that an owner read were compared.

## Design

| Choice | Alternative | Why |
|---|---|---|
| An *incident* starts several faults at once, at the first write of a kind of record | More independent faults | The states between two steps last 1 to 40 ms of a run |
| The kinds come from one run without faults, and the message types from the decoder | Lists in the test code | They follow changes of the protocol |
| Frames are dropped on arrival | On sending | A member floods a certificate just before it stores it |
| A drop ends with a link reset, and a delayed frame holds up its link | Silent loss, reordering | Those break the contract of `Host` |
| Every member's decisions are read after each event | Compare final answers | Each opening leaks, even if nobody reads its result |
| In 30% of the runs, cheaters and members with lost disks depart for good | Everybody returns | Otherwise a quorum rarely needs a member that is behind |
| Half of the runs lower the size thresholds | Large alliances | 40 members cost about six times as much |

## Does it find the bug of 0.2.0?

| Generator, on the protocol of `74fd1be` | Double openings |
|---|---|
| First version | 0 in 560 seeds |
| The same, with the right incident forced | 1 in 80 |
| With more sessions per organizer, more first periods, and drops that more often select one session; incident forced | 5 in 80 |
| That version (`9a0c40c`), nothing forced | At least 8 in 10,000: seeds 2281, 5041, 5323, 5327, 5908, 7316, 7909 and 9516 |

The last row is a lower bound: of seeds 0 to 9,999, only the 651 ran whose plan drops frames and restarts everybody near a result.
No fault is specific to the bug, but the probabilities were tuned with it in mind, so an unknown bug of this depth may be rarer. The wrong guess was that the faults
were the hard part. The workload was: with one session per organizer, or with history, two sessions hardly ever shared a second pass.

## On the chain

| Planted bug | First failing seed |
|---|---|
| Consumed sessions stay eligible | 1 |
| A consumed sequence number blocks its forks for good | 3 |
| A lost disk votes in its last slot | 3 |
| Voters do not check the composition | 46 |
| Voters do not check the chain record | 53 |
| A member never joins a slot that it skipped | **Not found** in 300 seeds, nor in the runs with departures among 1,000 |

| Real bug | Found in | Fix |
|---|---|---|
| A member dealt, lost its disk, and got the proposal again before the close. It acknowledged a correction, and the slot counted the old input | 1 of 4,120 seeds | It takes no input until that slot is decided. Checking the proposal would miss a second one |
| A fetch lapsed while all its sources were down, and only a first source restarted it. Six of ten members never got a decision | 1 of the next 500 | Any offer restarts it |
| An empty disk that lacked the close accepted a correction. A restored copy from after the close then contributed the old input | 1 of about 5,500 | A failed disk check also discards the inputs of closed sessions |

Two of the three involve a correction, so owners now also correct their inputs during other faults.

Sweeps of `f8e8847`, all without a violation:

| Options | Runs | Virtual seconds to the last answer: median, 99th percentile, maximum |
|---|---|---|
| `--first-seed 22000` | 2,000 | 0.2, 11.1, 67.1 |
| `--first-seed 360000 --organizers 1` | 1,000 | 0.2, 6.0, 64.9 |
| `--first-seed 350000 --members 40 --absent 0.18`; 1.0% of the inputs of members without faults were excluded | 100 | 0.6, 62.1, 65.7 |
| `--first-seed 341000 --excess-disks 3`, safety only | 200 | Some stayed delayed |

## Cost

The profile is flat: no function has 4%, BLS has 4%, layouts 5%, and the recorders and the polling client about 15%. Sharing layouts or faking signatures was therefore
not tried. The cost is the number of instances: 3.5 s of CPU per seed on `74fd1be` with three organizers, and 1.7 s with one pass on the chain, both on a loaded host.

## The model

`tests/model` searches all behaviors of 4 or 5 members with one cheater, restarts and old disks: one model of the voter, and one of the chain above it.
Both take the witnesses as correct, and check safety only.

| Model | Members | States |
|---|---|---|
| A slot with 3 views | 4 | 59,636 |
| With 2 views | 5 | 3,935 |
| 4 slots with two forks | 4 | 119,134 |
| 3 slots with two forks and another session | 4 | 547,645 |
| 3 slots with three forks | 4 | 336,515 |
| 3 slots with two forks | 5 | 28,111 |

A state holds a set of local states per member. The first version did not finish in 100 s. Closing those sets under silent steps, forgetting certified votes,
and keeping one backup instead of every accepted disk brought all six to about 50 s.

Removing any of 18 rules gives a counterexample. The 19th, one prepare vote per view, gave none with two views: a lock changes only for a higher view, so a member still commits
one value per view. Without it, members can lock on different values in one view. Two further tests tie the models to `Voter` and `Eligibility`; five bugs planted in `Voter` each fail the first.

## Limited resources

`testing/resources.py` adds shared cores, uplinks and outbound-only members. Before the chain, 64 members ran 10 exact sessions of 2,000 lanes without faults, once each:

| Limit | Virtual seconds | Most MB sent | Peers marked down | Counted |
|---|---|---|---|---|
| None | 0.3 | 7.7 | 0 | 64 |
| 4 members per core | 0.9 | 7.8 | 0 | 64 |
| 32 members per core | 5.6 | 7.9 | 0 | 64 |
| 20 Mbit/s | 6.4 | 11.9 | 55 | 64 |
| 20 Mbit/s, a quarter outbound-only | 7.1 | 12.7 | 169 | 63 |

Measured costs are a lower bound, because the members share one cache of verified signatures. They were not calibrated against real processes.
