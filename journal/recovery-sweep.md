# A sweep of the recovery steps

## Problem

The fault sweep passed 1,000 seeds on 0.5.0 and found none of its faults in moves and joint restores. It runs one engine per member, which cannot renew a roster, and its old disks are unmarked copies of at most F members.

## Design

| Option | Verdict |
|---|---|
| More kinds of fault in `FaultRun` | Its checker, cheaters and recorders assume one roster version, and every seed of CI would change |
| The production store under every write | Each commit would take real `fsync` calls. The store's own tests cover its commits |
| **A second kind of run on `EngineSet`, with the real store at each restore** | Chosen: `--recovery`. A restored disk passes through `Database`, `back_up_store` and `open_database` |

It reuses the sums that show which request of each member counts. A second answer for one ID is excused only if restores have removed the first from every disk that reported it, and two results never are.
It has no cheaters, light members, archive or restored `rosters/`, and only exact sessions.

A release cannot run in the same process. `tests/upgrade/check_recovery_upgrade.py` runs the sweep on the release's engine, stops it at a random instant, and continues from its disks.

## Results

| Engine | Steps | Seeds | Failed |
|---|---|---|---|
| 0.5.0 (cbc3bfec) | Moves and restores | 40 | 5: four stalls for good, and one refusal for too few inputs although 10 were acknowledged |
| This one | The same | 324, and 24 with 32 members | 0 |
| This one | Also damaged shares and amendments | 240 | 0 |
| This one | The same, with two results never excused | 220 | 2, both the checker's fault |
| 0.5.0, then the upgrade | Moves, restores and amendments | 98 | 0 |

- In the third row, restores removed 24 answers from every disk, and 15 of those sessions then got a second one. That is the open fault of `tests/open_bugs/test_forgotten_results.py`.
- On 0.5.0, these 40 seeds did not show two results for one session, or a stall after moves alone.
- **A wrong lead.** Seed 13 stalled because the harness did not restart a member whose late witness had shown a later record. A node's process does that, and the run now does too.
- **Another.** In seeds 363 and 407, every disk had lost a result, and nodes showed `none` on their way to the refusal. The checker compared that with the lost result. It now ignores the states after such a loss.

## The checkers' excuses

| Excuse | State |
|---|---|
| Any withdrawal exempts the input, even one answered with 409 | Removed. An unanswered withdrawal also no longer lets an input from before the last acknowledged one count |
| A quarter that stalls a joint start returns | Kept, because [its cause](bugs/joint-start-absence.md) is open |
| A session may be refused as lost | Kept. The checker requires a shard with under 36 intact indexes |
| A close may be late in a total outage, and an input missing during an unanswered withdrawal | Kept: both are correct behavior |
