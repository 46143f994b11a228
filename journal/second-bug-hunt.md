# Independent tests of the faster code, and of the fixes that followed

All testers were models that had not written the code that they tested. The README lists what is open.

## Commit a610952c

Three testers had an hour each. Every find repeated on node processes, with a passing control.

| Part | Finds | What held |
|---|---|---|
| The record against the promises | WA1 to WA9: light members after growth, restores and changed gateways; replaced keys; lost sessions that were not refused or not announced again | 4,189 acknowledged writes and 194 results under faults. 51 random sequences of restores and roster changes |
| Limits and long times | WB1: the throttle stalled profit passes. WB2: a failed request blocked a standing rule. WB3, WB5: retries never succeeded on slow disks and uplinks | 260 nodes with half paused, 768 closes at once, 50,000 lanes, 36 accelerated days |
| Operator's tools and clients | WC1 to WC11: three misread files, six faults of standing rules, a call that undid a withdrawal, and WA2 again | About 6,000 acknowledged writes, 14 upgrades from 0.5.0, 330 backups under load, compaction on full disks |

WB1, WC6 and WC8 were regressions against 0.5.0. None of the three saw a wrong exact sum or a lost acknowledged write under random faults.

## The fixes

A new model read each group of fixes, tried to break it, and repaired what it found. **Every group had a fault that its author's tests had missed.**

| Group | Finds |
|---|---|
| Files, standing rules, the process | WD1: daily exports were still not followed. WD2: a renamed column dropped the saved options. WD3, WD4 |
| Joint restores | WE1, WE2: two answers without a cheater, both caused by the fixes. WE3 to WE7 |
| Figures | WF1, WF3: a few thin lanes withheld all prices of a budget. WF2: a withheld price left no substitute. WF4: a weighted margin covered 77% |
| Upgrades and salvage | WG1: a later record was taken for the snapshot. WG2: an expulsion refused a session with an outcome. WG3 |
| Rosters and light members | WH1: an expelled organizer's session stayed open. WH2: a withdrawn proposal applied. WH3 to WH6 |
| Entries | WI1: staggered retries take twice as long, which remains. WI2: failed withdrawals still stopped a rule |
| Witness groups and resubmission | WJ1: a withdrawn input was resubmitted. WJ2, WJ3. WJ4: the same for a standing rule, in part open |
| The repairs of joint restores | WK1: a node that was merely off never got a result. WK2: the same for an empty disk, open |
| Promoted members, `fetch-earlier`, large proposals | WL1, WL3: two errors of commands. WL2: a promoted member's node stays locked, open |

Only the repairs of joint restores had a further tester. The others were checked by their finders' scripts and tests.

## Leads that nobody has run

- A cheater proposes both variants of a change, so that a board member's ordinary approval also counts for the board.
- A cancellation that exactly 3 neighbors hold, followed by a replaced key while one of them is down.
- A member with a replaced key cannot deny an interrupted session's outcome.
- A salvaged log beside a later archive.
- The resubmission takes the last listed session of a period, and not the last request.
- An old disk that only the wide group detects shows no `state_loss`.
- The other members' durations never expire, so a member that alone is slow can pace after an earlier overload.
- With an `fsync` of 2 s on all nodes, one of three sessions got no input in 110 s.
- Over 64 profit sessions overflow the cache of their progress.
- A restored light member is charged twice for one session.
- An expelled light member's name that returns as a full member seems to be admitted to its old sessions.
- In a load run that restored all 9 nodes, one session had two different reasons for its refusal. The record was not kept.
- With 4 or 5 of 12 disks emptied and one node off, some of those nodes were not ready after 90 s.
- aiohttp logged a write to a closed transport, twice, probably at a shutdown.
