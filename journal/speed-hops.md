# The cost of one hop: frames, commits and threads

## Problem

In a profile of 1,000 nodes, the layers under the protocol took 28% of the main thread before the close, and 44% from the close to the manifest. The goal was to halve the cost per frame, per commit and per stored byte.
**That goal is missed.** A small frame costs 12% less, a large one or a single commit the same, and a busy holder commits a quarter as often.

All figures are from 4 cores of a 32-core virtual machine at a load of 25 to 40, with Python 3.11. Old and new were alternated, unless noted.

## The limit

`python -m benchmarks.transport.hop_cost` passes tokens between real nodes. Old and new ran at the same time on the same cores, with 9 nodes each.

| µs of CPU per hop, all threads | Before | After |
|---|---|---|
| A frame of 100 bytes | 60, 53, 59 | 54, 43, 54 |
| The same with its commit | 334, 299, 373 | 333, 301, 394 |
| 16 KB with its commit | 411, 555, 702 | 434, 544, 714 |
| 400 KB | 750, 666, 789 | 735, 643, 795 |
| The same with its commit | 1,517, 1,539, 1,690 | 1,551, 1,477, 1,802 |

The latency of the last row fell from 8.2, 8.1 and 9.1 ms to 7.5, 7.3 and 8.3. That of the others changed by less than the noise, or by a tenth for the first.

A commit costs as much as five frames. `perf` puts 42% of such a hop in the kernel and 46% in the interpreter, which is cold after each of the 5 context switches.
Of a stored hop of 400 KB, the kernel has 30%, the ciphers 20% and `libc`, mostly copying, 11%. Without any Python, a commit or a large frame would still cost half, so only fewer of them can reach the goal.

## What each change gains by itself

| Change | Measure | Before | After |
|---|---|---|---|
| A frame is one job instead of three nested ones with closures, and fewer properties are on its path | First row above | | |
| Shares and registers start 8 commits at once, and then one per 25 ms | Commits for 666 writes at 220 a second, as on a holder in a lone session | 604, 603, 588 | 146, 148, 149 |
| | Their CPU time, ms | 649, 697, 672 | 316, 332, 336 |
| | Median wait, ms | 2.4, 2.3, 2.5 | 16.5, 17.4, 17.1 |
| Session records of up to 2 KiB stay in the log. They have 650 bytes, or more with a joint close | Synchronizations for the 40 records of a close, and system calls per read | 2 and 2 | 1 and 0 |
| A change of a session is logged after the job's frames have left | ms before a node forwards 40 closes, from the profile | 5.4 | Not measured |
| [A parity instead of a second copy](store-parity.md) | Bytes written per byte of a share | 2 | 1.13 |

Only a wait that directly follows the write of a share or a register is deferred, and any other wait commits it too. So no vote waits, and callbacks keep their order.
A limit on all commits was rejected: a client that closes 40 sessions one by one would have waited for most of a second.

Reading session records had taken 11 ms per node between the manifest and the results. Registers are only a little too large for the log as well, but a holder can have tens of thousands.

Jobs also get as much time as they have waited, up to 0.25 s. A saturated holder used to read frames for seconds, and then open and sum sessions for 4 ms.

## What failed

24 nodes kept the 4 cores saturated, while 4 tokens made a small commit at each hop. Without the commit, a hop took 2.3 to 2.5 ms.

| Writer | ms per hop | Verdict |
|---|---|---|
| A thread (kept) | 10.4, 10.1, 9.2, 9.7 | |
| It keeps the interpreter lock during its writes | 9.6, 9.5 | No gain. The guess was that the six handoffs of the lock dominate |
| On the event loop | 8.7, 8.9 | A stalled disk would stop the node |
| It is exempt from a local cluster's `SCHED_BATCH` | 8.1, 6.9, 8.0, 8.1 | Built and reverted: a stored hop then took about an eighth more CPU time, and a node with its own cores gains nothing |

The time is in the waits for a core after each wait for the disk.

*Built and reverted:* no trimming of the heap while a node uses over 5% of a core, since trimming took 18 ms per node during the submissions.
A burst on 16 nodes could not resolve it: 109, 111 and 122 ms per node and session against 128, 121 and 115, and 205, 191 and 176 MB against 166, 187 and 201.
On 1,000 nodes, with other changes, the first burst's peak rose from 133 to 143 MB, for about 1% of the CPU time.

*Not built:* one synchronization for a large value and its record, which would save the difference between the second and third row of the first table.
After a power loss, a value without an intact copy in the last commit could then be torn or damaged, and [the store must tell those apart](store-damage.md).

## What stands in the way

The number of frames and commits. On 1,000 nodes, a burst took 420 commits per node, and the witnesses acknowledged 225 records per node, each after a commit.
The `ssl` module can neither select the cheaper AES-128 nor handle more than one record per call.
