# A joint start with 22% absent

## Problem

A vote needed 5 of 8 neighbors or 5 of a substitute group, so a start needed 6 of 8 and 5 of 7 in each of up to three groups. After a joint start only 12% could be absent.
[The bug's entry](bugs/joint-start-absence.md) proves that no rule does better while 5 neighbors may witness a vote. The goal became 22% after a joint start, and a quarter while running.

## Options

| Option | Verdict |
|---|---|
| Swap the neighbors' thresholds for everything, and drop the substitute groups | Prototyped. 10 of the first 380 fault tests failed, 7 of them on late witnesses: 5 answers confirmed a disk whose unawaited record had reached only 5 neighbors. It also misses the votes of 0.5.0 |
| End the neighbors' check at 5 answers, as unconfirmed | Rejected on paper. `StoreRepair` relies on no check ending without a verdict while an input is suspended |
| The roster names the rule, so no version has both | It changes every roster ID, and an alliance would need an amendment to get the fix |
| The home shard as the large group | It covers every size, but needs weighted witnesses, and links beyond two hops at each start |
| **Votes need 6 neighbors or the wide group. The neighbors' check stays as it is, but votes no longer await its sixth answer** | Chosen. The detector is unchanged. A member that votes before its neighbors' check has ended already existed after a handover |

The substitute groups remain for one purpose: a disk that has not passed a full check under this release may lack a vote that 0.5.0 stored there.

## Tolerated absence

The absent share with which 95% of the sessions have a quorum and 36 reports per shard, computed from 400 draws on one roster per size.

| Members | 12 | 14 | 16 | 20 | 24 | 32 | 40 | 48 | 64 | 100 | 150 | 200 | 1,000 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Members with a wide group, % | 0 | 0 | 100 | 100 | 100 | 100 | 100 | 88 | 6 | 20 | 74 | 94 | 100 |
| Joint start with full checks, about as before | 16.7 | 14.3 | 12.5 | 15 | 16.7 | 12.5 | 12.5 | 12.5 | 12.5 | 12 | 12 | 12.5 | 11.7 |
| Joint start now | 16.7 | 14.3 | 18.8 | 20 | 20.8 | 21.9 | 22.5 | 20.8 | 12.5 | 13 | 19.3 | 22.5 | 22.7 |
| Running, before | 25 | 21.4 | 31.2 | 30 | 29.2 | | 27.5 | | | 33 | | 32 | 30.2 |
| Running now | 25 | 21.4 | 31.2 | 35 | 29.2 | 31.2 | 30 | 29.2 | 31.2 | 31 | 28.7 | 28 | 26.8 |

From 16 to 48 members that is 22%, rounded down to whole members. Inputs need 45 indexes, which 95% of the rosters' draws keep in every shard only up to 16% absent after a joint start of 1,000, and 18% while running.

*Wrong guess:* the earlier table took every wide group as 64 members with 16 cheaters. The 9 neighborhoods that cover it can hold 18, and they overlap in a smaller alliance.
Under 55 members, 18 cheaters could block every restart, so such a member keeps its substitute groups. That leaves most members of alliances from about 50 to 150 as they were.

## Cost

Simulated with delays of up to 30 ms, one run each. Virtual time counts no CPU, and nothing ran on 1,000 processes.

| | Before | Now |
|---|---|---|
| 200 members vote at once: until a quorum is witnessed | 41 ms | 44 ms |
| With 5% paused | 41 ms | 46 ms |
| With a quarter absent | 50 ms, 30 frames per node | 54 ms, 68 frames per node |
| Frames per node in the first 4 s of a start | 372 | 595 |
| 40 members, from the close to the result, 3 seeds | 0.45 s | 0.45 s |
| With a quarter absent | 0.5 to 0.55 s | 0.55 s |

A holder's record of its writes is not awaited. If it reached only 5 neighbors, 2 of them cheat, and the other 3 are absent at the next start, an earlier copy of the disk passed the reduced check as first landed. [The wide group now gets that record](bugs/holder-copy-passes-reduced-check.md).

## Checks

`tests/model/test_witness_model.py` searches up to 4 processes of both releases from any copies of their disks, with the production thresholds. It finds a missed vote without any one of four rules. It takes the fencing and the handover as correct.
On 40 node processes, a cluster of 0.5.0 was upgraded, killed, and started without 8 members. Its open session counted all 40, and a new one the 30 ready members; 2 had lost 4 neighbors or more.
The model was written together with the code, not before it. `tests/faults/test_joint_starts.py` has the runs. Writing it showed that a holder with an open neighbors' check recorded its writes nowhere, so it now records them in the wide group.
Rereading the landed change found a second vote: a damaged vote record made only the neighbors' detector abstain, which stores no slots before its check ends. Every group's now does.

## What remains

The first start after an upgrade or a founding, an empty disk and a restored backup need the full check. Standing submissions still wait for a sixth neighbor. Alliances of up to 15 have no wide group.
