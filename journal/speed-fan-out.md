# The runtime of a node with hundreds of links

## Problem

A holder hears from about 333 members, and a small cluster hides what that costs. A profile of 640 nodes on 20 machines showed these fixed costs, per node:

| Cost | Size |
|---|---|
| TLS handshakes in a lone session, with peers that had talked minutes earlier | 300 ms, and 38 ms during the close of a burst |
| The transport's maintenance in a burst | 314 ms |
| The search for free pages in the store | 229 ms, and 570 on a holder |
| Idle time | 433 ms a minute, against a goal of 75 |
| Peak memory | 182 to 219 MB, against 115 |

The figures below are from a shared 32-core Xeon at load averages of 15 to 110, with Python 3.11. Wall times of whole clusters varied threefold there, so each change has a count or a microbenchmark.
**None has been timed alone on many machines.**

## What each change gains by itself

| Change | Measure | Before | After |
|---|---|---|---|
| All links share two TLS memory buffers | KiB per link end after a frame of 128 KB (`benchmarks.transport.measure`) | 56 | 30 |
| The maintenance visits only peers that have read, written or dialed | µs per run with 430 idle links | 920 | 11 |
| A reply needs no ping | Writes for a request and its reply | 4 | 2 |
| Entries have standing links, and other links stay for an hour | Handshakes for an entry after two idle minutes | Up to 128 | 0 |
| The page search starts where the last one of that size ended | ms for 13,320 values | 302 | 35 |
| Only 16 lane classes keep their knots | MB at the peak of a burst (`tracemalloc`) | 22.5 | 4.5 |
| Quiet rounds, with the three transport changes above | Idle ms per minute, 200 nodes, with a profiler | 211 | 77 |

Standing links move the handshakes to the start: on 200 nodes, a node then takes 710 ms instead of 490.

### Output within one iteration of the loop

The loop reads every ready socket before it runs anything else, and handlers run as they are read. When all members submit, a holder's iteration takes seconds.
Its shares stayed in memory until the end, and every receipt waited for the last share. The scheduler now flushes frames after 4 ms, and advances commits after 25 ms.

`python -m benchmarks.transport.fan_in`: 333 shares of 4 ms each, three alternating runs.

| Commit | Median receipt, s | Shares in memory | Commits | CPU, s |
|---|---|---|---|---|
| At the end of the iteration | 1.47 to 1.49 | 333 | 1 | 1.47 |
| Every 8 ms | 0.75 | 4 to 8 | 160 to 167 | 1.56 to 1.58 |
| Every 25 ms (chosen) | 0.76 to 0.77 | 12 | 57 | 1.48 to 1.52 |

*Not built:* an inbox that handles small frames first. The clock learns about load from late probes and late rounds. With such an inbox, both would be punctual while shares wait for seconds, and every timeout would fire early.

### Priority

These follow from the order of the loop, and were not timed.

- A job's frames and commit leave before a less urgent job starts. They used to wait for the end of the slice, which could include a history of 8 ms.
- Garbage collection and archiving wait while a session is closed and unfinished. They used to wait only for result runs, so a collection of up to 150 ms could fall into another slot's summation.
- The [sleep cycles](speed-lone-session.md) are deleted. In this engine they applied only to result runs, and added up to 10 ms to each of those hops.

### Absent peers

A stopped standby peer was dialed every 2 s. Now both ends dial once at their start, and one end once a minute.

Every peer of a paused member dialed it every 8 s, because its link was silent. That was 28 ms per node and session at 200 nodes, and the member resumed with hundreds of abandoned handshakes.
Only neighbors now dial after 4 s. Others wait for 32 s, unless one of their links has been replaced. The price is that a single dead link between two other members lasts that long. The protocol treats it as a pause.

A receiver of bulk data sent a pong for every share, since its last write was old. It now waits until the transfer has lasted 50 ms.

### Replies

Every write needed an answer, so the last frame of each exchange caused a ping and a pong 2 s later. An idle node made 87 writes for 54 frames.
The first small write within 2 s of a data frame now has its own frame type, and needs no answer: its receiver is waiting, and dials if nothing arrives.

*First version:* an outbound-only node also sent such replies. A test showed that nobody then replaces its silent link, because the waiting end cannot dial.
A reply can still be lost unnoticed if an earlier write has crossed the request. The next write or the keepalive, now after 5 minutes, finds that.

### Quiet rounds

An idle round took 0.7 ms, because all its code is cold, and probes took as much again. Trimming could not reach a quarter of the cost.
A member that has no unfinished session, proposal or check, and has received only probes and inventories for 17 s, runs a round every 5 s. It probes and sends inventories a quarter as often. Any other frame ends that at once.

*First version:* it waited only 10 s. A restarted member then became quiet before its next inventory, and its neighbors took it for lagging for a minute.

Without a profiler, 100 nodes took 69 ms a minute, and 74 with 5 of them paused. With 40 open sessions, 20 nodes took 188 ms with a profiler.
A quiet member needs up to 23 s instead of 5 to report a paused neighbor. With an open session it stays at one round a second, since a close may come at any time.

### Absent keys

Once a node has an archive, each deletion and each read of an absent key queried both of its files. That was 5 ms per node in the close of a lone session on 640 nodes, and 4 queries every 2 s while idle.
The archive now remembers, per generation, the kinds of keys of which both files have none.

## What failed

A commit of 4 KB costs 340 µs. I guessed that most of it was handoffs of the interpreter lock, one for each of the writer's system calls. 16 processes on 4 cores, one run each:

| Writer | µs per commit and wakeup, idle loop | Busy loop |
|---|---|---|
| No commit | 69 | 85 |
| A thread (kept) | 425 | 416 |
| All system calls in one numba function without the lock | 397 | 384 |
| On the event loop, which a stalled disk would block | 352 | 351 |

`perf` puts about 130 µs in the kernel, of which `fdatasync` has 72, and the rest in cold Python code. One synchronization instead of two would save a tenth, and needs another recovery rule. It was not built.

The first measurement of the shared buffers showed 110 KiB per link. Each spoke of the benchmark was a transport of its own, with its own pair.

## What remains

- The runtime is about 30% of a burst's CPU on 48 nodes: the transport 13%, the store 10%, and the loop and the dispatch 7%. No line of Python in it has over 0.5%.
- The peak of a burst was 122 MB on 32 nodes, after the entry's changes of the same period. A node has 29 MB after its start. Layouts hold 20 MB, and each dealing in progress 25 MB.
- `node run` imports for about 3 s on that host. Over a third is numba with its cached kernels, and 0.25 s is `frozen`.
