# Independent tests of 0.5.0 and of its first fixes

All testers were models that had not written the code. Each find repeated on node processes, with a passing control, unless it is called a lead. The README lists what is open.

## Release 0.5.0

| Id | Find | Entry or expected failure |
|---|---|---|
| TA1, TA4, TC3 | An amendment after plain moves stopped the chain, or paused standing rules | [amendment-after-moves](bugs/amendment-after-moves.md) |
| TC1, TC2 | Archiving removed pending proposals and vetoes | [archived-proposals](bugs/archived-proposals.md) |
| TB1 to TB5, TB7 | Standing rules counted stale, partial or overridden exports | [standing-wrong-export](bugs/standing-wrong-export.md) |
| TB6 | A restored node answered profit passes after a withdrawal | [restored-node-answers-passes](bugs/restored-node-answers-passes.md) |
| TC5, TC6 | Members that became outbound-only or were suspended could not change their inputs | [counted-member-cannot-connect](bugs/counted-member-cannot-connect.md) |
| TB8 | Profit passes below `contributor_threshold` open nothing, and the report says `done`. A withheld mean is read as 0 | Open: `test_profit_sessions.py` |
| TA2, TB10 | A reinstated member, or one that fetched the passes, reports `stalled` for good. It lacks some passes or refusals | Open: `test_profit_sessions.py` |
| TC4 | A light member that becomes a full one cannot withdraw from an open session | Open: `test_roster_changes.py` |
| TA3 | A returning holder accuses honest members, because entries arrive before the roster version with the new key | Open: `test_false_accusations.py` |
| TB9, TB11 | A light member's pages omit sessions, and `min_period_hours` uses its time of fetching | Open: `test_light_sessions.py` |

About 680 sessions under kills, pauses, clock steps, disk errors and roster changes had no wrong sum, lost acknowledged request, double count or differing result. No power loss was tried.

## The fixes

Five further models each read a group of fixes for about 30 minutes, and tried to break it. Every group had a gap or a regression, which its author's tests had missed.

| Group | Finds | What held |
|---|---|---|
| Share recovery, store, snapshots, price check | VA1: a node that is down with a full volume can stay full (open). [VA2](bugs/early-blinding-requests.md), a lead | No leak in the blindings, by reading. Moves of 9 to 25 nodes. 1,370 random price problems |
| Floors, order of requests, roster | [VB1 to VB5](bugs/request-order-gaps.md), [VB6](bugs/summary-hides-refused-session.md) | About 1,900 requests under faults, and 290 corrections per member |
REVIEWROWS

## Second reading of changed tests

The same models read the released tests that those fixes changed. They found these weaker than before:

- The control for false offsets disables both recoveries, so it shows only that one of them is needed.
- A cancellation without an absent member is no longer tested after a joint restore, where it now waits.
- `test_architecture.py` lets `frozen.version5` import `statistics`. The fixtures and `test_version5_derivations.py` guard what it shares.
- The light member's request that fails in mid-flight uses an expulsion, and so no longer shows that the refused correction is not counted.
