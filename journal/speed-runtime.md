# Speed and memory of the node runtime

A burst of 40 sessions on 1,000 nodes took about 135 ms of CPU per node and session, and 135 MB per node at the
peak. The profile is flat. These changes cover the frame path, mixing, the store and the garbage collector.

Other jobs kept the 32-core host at a load of 100 to 240, and it has no instruction counters. One version's CPU
time varied from 131 to 174 ms between two bursts, more than any change here can gain. Each change is therefore
listed with a count or a microbenchmark. The cluster runs were not alternated three times.

## What each change gained alone

| Change | Before | After |
|---|---|---|
| A session remembers its stored keys, and the witness its neighbors' records: SQLite reads per session | 77 | 52 |
| A state triggers a scan of the replicas only if one is blocked on its stream: `_advance_replica` calls per session, 16 nodes | 199 | 85 |
| `SELECT` instead of `DELETE ... RETURNING`, one `urandom` per batch: staging per session, ms | 3.97, 4.01, 4.05 | 3.76, 3.78, 3.79 |
| The writer thread reports by callback, not through a future and a task: CPU per small commit on tmpfs, µs | 198, 193, 198 | 145, 158, 155 |
| Direct frames are a cached prefix plus the body: memory of a retained frame of 70 KB | 105 KB | 70 KB |
| Per-lane circuit constants in 32 bits: memory per layout of 2,000 lanes | 279 KB | 140 KB |
| Full collections follow the end of sessions, and automatic ones are rare: collector time per session | 1.7 ms | 2.3 ms |

With the future, a commit reached its callbacks four loop iterations after it ended. By the order of the loop's
callbacks that is after the scheduler's next slice, so it waited for a second cycle. This latency was not measured.

The collector change costs time; the guess that it would save some was wrong. Nor did it lower the peak of a burst
alone (124 and 147 MB in two consecutive bursts, against 117 and 161 MB), because all sessions run at once. It is
kept because ended sessions are now freed within seconds, whatever the node allocates next.

## Together

The later version also has the other changes of the same period, among them `remove_catalog` (300 KB per session).
`python -m benchmarks.burst --runs 40,40 --cheater-share 0 --paused-share 0`, and `--runs 40` for 16 nodes:

| | Before | After |
|---|---|---|
| 30 nodes, peak memory in the first and second burst, MB | 123, 136 | 100, 101 |
| 30 nodes, page faults | 1.17 million | 0.88 million |
| 30 nodes, CPU per node and session, ms (run at different times) | 131, 174 | 130, 161 |
| 16 nodes, peak memory, MB (run at the same time) | 122 | 98 |
| 16 nodes, CPU per node and session, ms (run at the same time) | 148 | 133 |

The goals of half the CPU time and 80 MB are missed.

## Where the memory was

Before the last three memory changes, with 40 sessions on 30 nodes: specifications held 12 MB and layouts 14 MB
throughout. While the sessions dealt, the outboxes held up to 15 MB, uncommitted batches up to 14 MB and their
dirty SQLite pages up to 10 MB. The heap does not shrink after that peak. A node that was slowed by `tracemalloc`
also queued 33 MB of received frames behind older sessions. All of these grow with `MAX_RUNNING_SESSIONS`.

## Tried and rejected

One session of 9 commits and 640 KB, three runs each:

| SQLite setting | Staging and commit, ms | Write calls | Written |
|---|---|---|---|
| Pages of 8 KB, checkpoint at 8 MB (kept) | 9.0, 8.9, 9.0 | 306 | 1.36 MB |
| Pages of 16 KB | 8.2, 8.4, 8.8 | 197 | 1.74 MB |
| Pages of 4 KB | 9.4, 9.5, 10.0 | 487 | 1.13 MB |
| Checkpoint at 2 MB | 9.1, 9.2, 10.3 | 337 | 1.61 MB |

A specification that decodes its lanes on demand took 0.02 ms instead of 0.7 ms at the start of a session. It
saved the same memory as `remove_catalog` with three times the code, and was removed.

Not built: large values in files beside the database would avoid the second write at checkpoints, but need a
second `fsync` per commit and end the single-file backup. Committing on the event loop would avoid the thread
handoff, but a stalled disk would then make the node look down.

## Batches, inboxes and freeing by reference counts

A `SIGPROF` sampler inside each node, weighted by thread time, put the frame path, the schedulers, the clock and the
collector at 36 of 129 ms per session (40 nodes on 4 cores, 16 sessions, 5% paused, Python 3.11).

The rows below alternate old and new three times on Python 3.14, on 4 cores of a busy host. "Burst" is
`python -m benchmarks.burst --nodes 12 --runs 40 --cheater-share 0 --paused-share 0`.

| Change | Measure | Before | After |
|---|---|---|---|
| Frames travel in batches, and TLS data passes record by record | Burst, sampled ms per session in the modules above | 17.7, 16.6, 17.4 | 14.4, 14.2, 14.9 |
| | Burst, peak MB | 116, 126, 100 | 93, 107, 95 |
| | KiB per link end after a 128 KB frame | 114 | 62 |
| | Textbook baseline, 12 nodes, ms per session | 76, 90, 86 | 87, 92, 85 |
| One job delivers up to 16 frames of a session | Warm loop, µs from the engine to the handler | 2.7, 3.0, 3.4 | 2.3, 2.6, 2.7 |
| The outbox keeps a multicast as one entry | Warm loop, µs per recipient | 4.3, 4.3, 4.6 | 0.6, 0.7, 0.8 |
| The last two together | Burst, sampled ms per session | 14.4, 14.2, 14.9 | 15.5, 14.7, 14.8 |
| An ended session empties its steps, and full collections wait for an idle node | Burst, ms per session in collections and session ends, until the last result | 0.62, 0.61, 0.96 | 0.13, 0.23, 0.17 |
| | Burst, peak MB | 115, 104, 99 | 96, 104, 99 |

The goal was half the cost, and the gain is about a sixth. The inbox and the outbox gain in a loop, but nothing that a
burst shows. The wrong guess was that calls per frame dominate. Afterwards, with 60 nodes on 4 cores, 40 sessions and
5% paused, these modules took 23 of 86 ms, and the peak was 70 MB:

| Part | ms per session |
|---|---|
| Socket writes and reads | 4.1 |
| Event loop, slices and sleeps | 3.0 |
| TLS | 2.4 |
| Framing and decoding | 2.8 |
| Per-round work over all sessions | 0.9 |
| Constructing and freeing a session | 0.7 |
| Peer changes over all steps | 0.2 |

Much of this is per write, not per frame. A node makes about 40 writes per session in a burst, and over 270 for a
session alone, of which 61 carry only a probe, its reply or a load report.

Not built:

- **One decoding pass for a whole batch.** A relay forwards bodies that it does not decode. One nested close to the
  recursion limit could make the next hop drop an honest batch. Frames are therefore opaque strings in their batch.
- **Short session handles.** An organizer could find collisions among 8-byte prefixes, and 16 bytes save 0.5% of the traffic.
- **Returning the heap to the kernel.** After a burst, `malloc` held 86 MB and used 43 MB. Trimming would not lower the
  peak, and the next burst would fault the pages in again. It was added later for idle nodes ([speed-memory.md](speed-memory.md)).

Allocator settings, with 16 nodes and three consecutive bursts, alternated three times. Test clusters later adopted huge pages. Only the first
burst touches much new memory, and the peak levels off: 77 to 81 MB in the first burst, and 84 to 85 MB in the third.

| Per session | Page faults, first burst | Later bursts | System ms, first burst | Later bursts |
|---|---|---|---|---|
| Present settings | 384 to 414 | 5 to 67 | 5.8 to 6.0 | 3.8 to 4.8 |
| The heap is never trimmed | 367 to 408 | 23 to 60 | 5.5 to 6.9 | 3.9 to 4.9 |
| The same with huge pages (`glibc.malloc.hugetlb=1`) | 108 to 118 | 6 to 16 | 9.1 to 10.4 | 4.0 to 4.8 |
