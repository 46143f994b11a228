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
| Joint restores | [VC5](bugs/late-announcement-refused.md): two answers for one session ID. [VC1, VC2, VC4](bugs/gaps-after-joint-restores.md), in part open. [VC3](bugs/shares-lost-after-manifest.md): restores just after a close (open) | Four random runs of repeated restores, two from stores of 0.5.0 |
| Approved terms, standing rules, files | VD1: [lane names](approved-terms.md) as queries. [VD2](bugs/standing-expired-rates.md), [VD3](bugs/standing-after-equal-manual-input.md), [VD4](bugs/standing-first-window.md). VD5: 5 of 24 new trap files were misread, of which [3 are fixed](bugs/cited-loads.md). VD6: 6 of 23 ordinary files are newly refused (open) | An upgrade from 0.5.0, and 95 standing versions |
| Outcome format 6 | VE1: one member dropped a budget ([fixed](steering.md)). VE2 to VE5: lost accuracy, coverage and the remaining steering (open) | Two upgrades kept every figure. `liar_bound` and the honest bounds never missed |

A sixth model retested those repairs. It found [two answers again](bugs/reused-sequence-refused.md) (VF2), a [small slow upload](bugs/request-order-gaps.md) that undid a withdrawal (VF3), and another way to drop a budget (VF1, [fixed](bugs/withheld-lane-drops-budget.md)).

A seventh model retested VF2 and VF3. Both repairs hold for the reported cases. It found two faults, which are fixed: a body of at most 1 KiB that stalls after its headers still undoes a withdrawal (VG1), and a member restored from a file copy is not told of its void input (VG2).

## What the fixes cost

`benchmarks.burst --nodes 64 --runs 40` on one machine with 32 cores, three alternations, before the last repairs. Every submitter was counted in all six runs.

| | 0.5.0 | With the fixes |
|---|---|---|
| p99 from close to result, s | 1.01, 1.11, 0.89 | 1.02, 3.11, 0.97 |
| p99 of a batch's acknowledgement, s | 3.21, 2.76, 2.71 | 3.94, 3.71, 5.15 |
| CPU-seconds of the median node | 5.53, 4.90, 4.46 | 5.36, 5.39, 4.94 |
| MB that it wrote | 56, 56, 54 | 60, 60, 62 |
| MB that it had resident | 190, 190, 190 | 192, 191, 245 |

The slow close and the high memory were not traced. The close's run had the most time stolen by the host: 39 s, against 2 to 19 s.
The slower acknowledgements were not traced either. Candidates are the second copy of shares, and the check of a new topic's terms against all earlier ones.

## Second reading of changed tests

The same models read the released tests that those fixes changed. They found these weaker than before:

- The control for false offsets disables both recoveries, so it shows only that one of them is needed.
- A cancellation without an absent member is no longer tested after a joint restore, where it now waits.
- `test_architecture.py` lets `frozen.version5` import `statistics`. The fixtures and `test_version5_derivations.py` guard what it shares.
- Format 6 loosened limits on accuracy and on the gain of several liars. Those for moves and thin first periods record VE2, which has expected failures for the target.
- The light member's request that fails in mid-flight uses an expulsion, and so no longer shows that the refused correction is not counted.
