# Peak memory in a burst

**Superseded in part:** it measures one run per session, which [batches.md](batches.md) replaced.

At 1,000 nodes, the proportional set size peaked at 91 MB in the first burst of 40 sessions and at 101 MB in the second. The target is 80 MB.

## What held the memory

| Part | Size | Method |
|---|---|---|
| A node after one session, mostly pages copied from the launcher | 30 MB | `smaps` |
| Contribution: dealings in outboxes, inboxes and store batches, and 7 MB of uncompiled constraints | 45 MB of heap | `mallinfo2`, `tracemalloc`; 31 and 64 nodes |
| A session at its end: mixing states 630 KB, retained frames 210 KB, layout 140 KB | 1.43 MB each | Object graph in the simulator, 1,000 members, 6% paused |

The object graph omits arrays that numba allocates, such as 60 KB of compiled constraints. The two peaks are of similar size, so both had to shrink.
The heap stayed at its largest size, so a later burst showed each node's maximum over all bursts.

## Changes

31 nodes on 8 cores, 5% paused, Python 3.14, the mean of all nodes. The rows are cumulative, and ran alternately with three seeds.
The second row also contains unrelated changes to the store. The changes within a row were not measured separately.

| Change | First burst, MB | Second burst, MB | p99, s |
|---|---|---|---|
| Before | 80, 84, 76 | 84, 89, 91 | 7.1 to 10.4 |
| Outboxes and gossip retain messages, not frames; mixing states are freed once the sum is certified, and constraints after agreement; two decoded states per stream | 73, 70, 82 | 84, 81, 84 | 7.8 to 9.6 |
| At most 8 uncertified dealings; large frames are handled first | 73, 72, 72 | 78, 78, 78 | 8.2 to 10.1 |
| Constraints are compiled at the start; `malloc_trim` when idle | 70, 71, 78 | 74, 76, 78 | 8.3 to 9.6 |

CPU time did not change beyond the noise, and every live member was counted in these runs. A dealing waits for the window for at most 2 idle ticks,
a third of the margin between the timeouts of its rounds.

Only test clusters used to get the allocator's settings, through the environment. Every node now sets them with `mallopt`.

## What failed

- **Filling the launcher's free blocks before the fork.** I expected small allocations to dirty scattered pages. With 20 nodes, 33.7 MB became 34.9 MB (one run each).
- **Initializing TLS in the launcher** saved 1.5 MB at the start and nothing after a session.
- **Immortal objects** saved 3 MB of private pages, but need writes to the interpreter's reference counts. Rejected.

## What is left

40 MB would leave 250 KB per session. The mixing states alone take more; forwarding and blame need them until the sum is certified.
Untried: keeping only their hashes and fetching them again for blame, and writing them to disk, which would move them to the page cache.

## The dealing limit at 1,000 nodes

The limit of 8 uncertified dealings (`91eb37b`) was removed again. On 32 machines, two consecutive bursts took 30.6 and 31.6 s and 84 and 90 MB with it, and
26.9 s twice and 78 and 89 MB without. That is one run each, and the first run on fresh machines is usually slower, but the memory gain did not appear.
