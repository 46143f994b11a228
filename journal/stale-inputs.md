# Inputs on an old disk

**Superseded in part:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [register.md](register.md).

## Problem

Nine members submitted 2,000. The tenth submitted 5,900, made a backup, withdrew and restored the backup. The mean was 2,390, without a warning.
The [disk check](rollback.md) passed, because only votes and dealings raised the witnessed counter. The history checker missed it too: after
a lost disk it accepted any earlier input. It now accepts none that an acknowledged request has replaced.

## Detecting it

| Option | Verdict |
|---|---|
| `node backup` marks its copy | Misses file copies and snapshots, and discards the inputs of a backup that is current |
| Bind the store to its inode or change time | Misses snapshots of a volume or a virtual machine |
| Ask the owner after every restart | An acknowledged input would no longer survive a crash |
| Acknowledge every submission only once it is witnessed | Safe, but each submission costs a commit at 8 neighbors, and fails while 4 are down |
| **Raise the counter with every change, and wait for witnesses only if it replaces something** | Chosen. A first submission costs 8 small frames and no commit elsewhere |

Take a request that was acknowledged and replaced an input. Five neighbors hold a counter that was written with it or later, so every disk
without it fails the check. That disk discards the inputs of the sessions that it shows as open, in the commit that raises its own counter,
and nothing is dealt before the check ends. Closed sessions were first exempt, until a fault run corrected an input on an empty disk that lacked the close, and then restored a copy that had it.

The inputs are marked on disk at each start. A list in memory would miss a session whose outcome is fetched during a check that a crash then
interrupts, and the owner's report would show the stale costs as the counted ones.

The price: with 4 neighbors down, a correction or withdrawal takes effect but answers 503. A restore also discards the inputs that were not
replaced. Telling them apart needs a list of sessions in the witnessed record, which would show neighbors what a member corrects.

A model-made review found no way to count a replaced input from a copy of the disk, and these limits:

- Two cheaters that claim to have lost their records, and one neighbor that is down for 120 s, leave an intact disk unverified at a restart. The first
  version then erased its inputs. They still must not count, but now stay readable until the close.
- A snapshot that resumes with its memory runs no check.

## Guests

A guest deals without witnesses, because it lacks five live neighbors. In the simulator, a guest was counted while six neighbors were cut off, and restarted among those with an empty
disk. They had missed the close, so it acknowledged a withdrawal. A backup from just before the close did the same, and even passed the disk check. So any start may follow a lost dealing.
With an empty disk the guest also took a second input for the period, between the decision and the outcome. A decision that counts a member now locks the period, and so does a skipped slot.
Locking every consumed sequence number without a known decision was wrong: in a fault run, a fork with another session's period made all members withhold their inputs.

| Option | Verdict |
|---|---|
| Wait for the closes that the neighbors list | Those six list none. Only the guest's holders need to know anything |
| Let the vote's substitute groups witness the dealing | With 30% absent, both lack 5 of 7 for 12% of the guests, which excludes 2.4% of the live members (computed). Small alliances have no substitutes |
| Fewer witnesses for a guest, and more answers at a start | 4 need 7 answers, and 3 need all 8 |
| Ask the holders at each withdrawal | With 25% absent, about 89% of all corrections would answer 503 (computed) |
| **Ask every possible holder once per start, or wait for an own witnessed entry** | Chosen; `engine/guest_check.py` has the argument. It costs up to 112 small frames per start and none per session |

The price falls on a node that starts while three neighbors of one of its neighbors are absent: 3% of the nodes with 5% absent, and 89% with 25% (computed). Until one returns or the node has
dealt in a later slot, its corrections and withdrawals, and after a lost disk all its submissions, are stored but answer 503. They count as usual, and a retry after the close says so.

A first submission still waits for nobody. If the disk loses one whose record no neighbor received, and a guest entry counts it, the next is taken for a first one too, and is acknowledged without counting.

## Standing submissions

An old or empty disk lacks withdrawals, so a standing submission would undo them. A restored machine also brings back old cost files and rules,
and an empty store took the next session's terms as approved. Holding back only the sessions that are open at the restart covers the first case
alone. So each topic is paused until its owner submits to it once, and the sessions that are open at that time stay paused.

## Deadline

With its organizer off, a session counted an input that came 30 s after `closes_at`. Each node now applies `closes_at` by its own clock.
An owner whose clock is ahead loses that much of the window, and the error names the clock.
