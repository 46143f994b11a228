# The node runtime: store, scheduling and launcher

**Superseded in part:** [speed-store.md](speed-store.md) replaced its store and its repeat check.

All figures come from one 32-core AMD EPYC virtual machine with ext4, Python 3.11.7 and SQLite 3.40.1. Other jobs
loaded it throughout, so compare figures only within a table.

The sections on the store and the repeat check describe commit `a4cb90c`, which also has their benchmark.
[speed-store.md](speed-store.md) has the designs that replaced them.

## Erasing shares

A session stores about 600 KB of shares and deletes them at its end. Shares that outlive their session let
someone who later reads three neighbors' disks open a member's masks. Each of the 100 measured sessions made 8
commits of 75 KB, then deleted them and stored a 60 KB outcome
(`python -m benchmarks.alternatives.store_designs`, three alternating runs).

| Design | CPU per session, ms | Written per session |
|---|---|---|
| No erasure | 3.45, 3.16, 3.25 | 1.11 MB |
| `secure_delete = ON`: SQLite overwrites every freed page | 3.99, 3.99, 4.34 | 1.69 MB |
| Each value under its own AES-GCM key; only the key is overwritten (chosen) | 5.17, 4.80, 5.07 | 1.19 MB |

The guess was that overwriting keys would also save CPU. It does not: it costs 0.9 ms more than overwriting pages
(in an earlier run, 0.1 to 0.5 ms more). It was chosen for two other reasons. It writes 0.5 MB less, which is
20 GB in a burst of 40 sessions on 1,000 nodes. And the tag detects a flipped bit in a value, which SQLite's own
checks miss, so the store needs no separate checksum.

`secure_delete = FAST` was not measured: by its documentation it leaves freed overflow pages intact, and those
hold the shares. The keys have their own table, deleted under `ON`; the ciphertexts are deleted under `OFF`. The
write-ahead log keeps old page images in every design, so it is truncated 30 s after an erasure. A test deletes
600 values and finds none of their keys in any file.

| Page size, chosen design | CPU per session, ms | Written |
|---|---|---|
| 4 KB | 4.28, 3.43, 4.24 | 1.01 MB |
| 8 KB (chosen) | 4.50, 2.86, 3.12 | 1.19 MB |
| 16 KB | 3.84, 2.90, 3.15 | 1.58 MB |
| 32 KB | 3.29, 4.05, 3.80 | 2.51 MB |

## Which thread runs the SQL

The obvious design gives the whole transaction to a writer thread. But `sqlite3` releases the interpreter lock
around every call, and getting it back from a busy event loop takes up to the 5 ms switch interval each time.
Median latency of a commit of 20 values while the main thread computes, from the same benchmark:

| Design | Three runs, ms |
|---|---|
| Statements and `COMMIT` on the writer thread | 896, 1085, 2017 |
| Statements on the event loop, only `COMMIT` on the writer thread (chosen) | 15, 40, 18 |

With `cache_spill = OFF` the statements write only to memory, so a slow disk delays the writer thread and not the
loop. Reads use a second connection and an overlay of the two uncommitted batches. A write that nobody waits for
joins the next commit, within a second at most.

In a profile of one of 40 nodes with 8 concurrent sessions, staging took 1.7% of the main thread's CPU, store
reads 2.2% and the HTTP API 3.1% (including some of those reads). The node layer was not tuned further.

## Failed commits

A failed transaction is rolled back and its batch is merged with later writes and retried, so writes still
commit in order and no callback runs early. Retrying after a failed `fsync` is sound here because SQLite writes
the log frames again, rather than synchronizing pages that the kernel may have dropped. The tests provoke write
failures with `RLIMIT_FSIZE`.

A database that was deleted under a running node would accept commits into an unlinked file. Each commit
therefore checks that the file still exists.

## The repeat check over a long history

Each submission is compared with the stored summary of every earlier one. CPU time of one submission after 1,000 earlier sessions
of 2,000 lanes, as the median of five on a shared host:

| Lanes served | Binary search in numpy | Merge of the sorted keys in numba |
|---|---|---|
| 20% | 58 ms | 19 ms |
| 90% | 105 ms | 57 ms |
| All | 101 ms | 59 ms |

The rest is mostly reading and decrypting the summaries, and is linear in the history. Keeping them in memory would take up to 32 MB,
and expiring them would weaken the check, so neither was tried.

## Launching 1,000 nodes

One process imports the code and the compiled kernels, verifies the roster, freezes the collector and forks.

| 1,000 nodes | Create the files | Fork until all are ready | Total |
|---|---|---|---|
| Files written one after another; another 1,000 processes saturated the host | 20.2 s | 46.8 s | 67 s |
| The same, without those processes, under a profiler | 15.7 s | not run | |
| Files written by 16 threads | 9.3 s | 21.6 s | 31 s |

A node needs 177 ms of CPU to become ready. Idle, it has 15.9 MB of proportional memory and uses 4.2 ms of CPU
per second. Stopping all of them took 2.7 s.

Raising glibc's mmap and trim thresholds to 4 and 8 MiB gained nothing measurable: with 12 nodes and 8 sessions,
116, 109 and 110 ms per node and session against 120, 103 and 111 ms without. Every node now sets them
([speed-memory.md](speed-memory.md)).

**Liveness of a pid.** A recorded pid can be a zombie or belong to another process, and a recorded start time
shifts when the clock is set. Instead each node inherits a lock on its pid file, which ends exactly when the
process does. The launcher stays to reap its children, because a container's first process may not.

**Ports.** Binding port 0 would give ephemeral ports, which an outgoing connection can take while a node is
down. Probing for free ports alone would give two clusters that start together the same ones. A cursor in a
locked file moves round-robin through 10000 to 32767 and skips bound ports.

## Roster versions

One engine per version keeps roster changes out of the protocol. Two details were needed:

- Members install a version at different times, so early frames for it are dropped. The transport reports no loss
  for them. When the version starts, each such sender gets an empty batch, which it treats as a link loss.
- An empty namespace looks the same for a new version as for a lost disk. A version gets the records of a fresh
  store only if the previous version's engine has found the disk intact, or if `init` marked the store as new.

That check needs links to the previous version's neighbors. A member that restarted during a suspension or a key rotation had
already released them, so it waited 20 s and treated its disk as lost. Keeping the links through a rotation fixed only that case.
The node now admits the next version's members during the check.

A superseded version keeps its engine, so that members with a lost disk can fetch its results. Its probes go on
too, so the idle cost grows with the number of installed versions.
