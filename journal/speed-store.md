# The store and the input path

**Superseded in part:** finished sessions now move to the SQLite files of [archive.md](archive.md).

In the 40-session burst, the SQLite store took 8% of the interpreter time and wrote 1.36 MB per node and session in about 300 calls.
A specification was decoded three times, and the repeat check read the whole history for each submission.

All figures are from 4 cores of a loaded virtual machine with ext4 and Python 3.11. Each cell lists three alternating runs.

| `benchmarks.burst`, 16 nodes, 40 sessions, no faults | CPU per node and session, ms | Of that before the close | Peak memory, MB |
|---|---|---|---|
| Start | 124, 117, 117 | 16.6, 13.0, 11.7 | 104, 87, 87 |
| With the new store | 93, 104, 102 | 16.1, 11.3, 11.8 | 117, 92, 90 |
| Also with the new input path | 106, 105, 101 | 12.6, 9.9, 9.3 | 102, 86, 87 |

With so short a history, the input path gains about 2.5 ms before the close, which the noise hides in the total.

## One file with a log and reused extents

Almost all bytes are shares that are written once, rarely read and deleted within a minute. SQLite wrote each of them to its log and
again to its table, a page per call. `python -m benchmarks.alternatives.store_designs` at commit `a40baf7`, with 880 KB in 9 commits per session:

| Design | CPU with system time, ms | Written, MB | Write calls |
|---|---|---|---|
| SQLite without erasure | 11.6, 9.0, 7.9 | 2.49 | 490 |
| SQLite, overwritten pages | 13.3, 10.2, 10.7 | 4.13 | 792 |
| SQLite, overwritten cipher keys (the previous design) | 13.1, 11.2, 10.9 | 2.94 | 594 |
| Log and extents (chosen) | 6.6, 5.1, 4.4 | 0.94 | 18 |

Of what remains, `fdatasync` takes 37%, `pwrite` 11% and AES-GCM 3%.

- **Shares in a file beside SQLite** was not built. It needs two synchronizations per commit, and keeps the SQL for about 40 writes per session.
- **The index is in memory**, with all values of up to 512 bytes, so most reads and all key listings make no system call.
- **Writes that nobody waits for** had their own commit after 1 s. They now wait for the next commit, or for the checkpoint after 30 s.
- **A failed commit is repeated verbatim** before any later batch, so it does not matter which of its writes reached the disk.
- **Backups** need `peermean node backup`, because a running node reuses pages. It rereads the index when a value fails its check.

The price is a file format of our own. `tests/node/test_database.py` keeps a random subset of the sectors written before each
`fdatasync`, and expects the state before or after the transaction. The format assumes that a sector is written atomically.
The complete SQLite store is in commit `a4cb90c`.

What failed:

- **One contiguous extent per commit.** A long-lived value beside the shares left a hole that was always slightly too small:
  11.3 MB of file for 1.5 MB of data. Values are now placed one by one, and adjacent ones share a write.
- **Avoiding the page cache.** Reads lose what writes gain, and block the event loop for 1.1 to 1.8 ms per session.
  CPU in ms for three writes of 300 KB and ten reads of 14 KB, in a loop of system calls alone:

  | | Writes to new pages | Writes to reused pages | Reads |
  |---|---|---|---|
  | Buffered (chosen) | 1.02, 0.91, 0.79 | 0.43, 0.40, 0.35 | 0.04, 0.04, 0.04 |
  | `POSIX_FADV_DONTNEED` | 0.84, 0.69, 0.74 | 0.77, 0.96, 0.80 | 0.59, 0.50, 0.49 |
  | `O_DIRECT` | 0.48, 0.47, 0.45 | 0.33, 0.22, 0.29 | 0.53, 0.54, 0.58 |

  In the store itself, dropping writes over 40 KB from the cache gained nothing either: with 32 stores and 960 MB of new pages, a session took
  2.9, 1.3 and 1.6 ms against 1.8, 2.1 and 1.3 ms. New pages may cost more on a virtual machine that has never touched its memory.

## Defects of the first version

The first crash test never continued after a crash. `tests/node/test_database_crashes.py` keeps one file through short writes, a full disk,
failed synchronizations, kills and power losses, also during recovery, and inspects the simulated device for deleted values.
It reproduces the first two defects below, and passes 300 seeds of 300 restarts with the fixes. The others have their own tests.

| Defect | Fix |
|---|---|
| After a failed `fdatasync`, Linux keeps the unwritten pages readable but clean. A restarted process built on them, and a later power loss corrupted the store | Opening rewrites the last transaction unless it is known to be durable |
| A crash while the log grew left a snapshot, with its cipher keys, in free pages | The header records the new extent first. Growth takes two more synchronizations |
| Damage to the log's last page, or to a value of the last commit, looked like a torn write, so replaced values returned. A backup could miss the last commit in the same way | After each synchronization, the header records the durable size of the log |
| Writes were acknowledged to a file that had been replaced, or found corrupt during their commit | Compare inodes, and run no callback after corruption |

The header write has no synchronization of its own. It raises the CPU per session in `store_designs` from 2.39, 2.98 and 2.57 ms to 2.60, 3.08 and
2.84 ms, and the write calls from 18 to 27. One case remains: a power loss drops that write, and the disk also damages that same commit.
The rollback check against the neighbors then protects votes, but a submission in that commit is lost without an error.
[Format 2](store-damage.md) closes that case, and has the comparison with SQLite for batches.

With synthetic sessions of realistic value sizes, and the shares of the last 40 kept (one run):

| Sessions | File, MB | Live values, MB | Opening, ms | Checkpoint on the event loop, ms | Checkpoint on the writer thread, ms |
|---|---|---|---|---|---|
| 1,000 | 150 | 136 | 21 | 3 | 5 |
| 4,000 | 509 | 460 | 63 | 10 | 36 |

A backup of the larger file took 12 s, while it received five sessions a second.

## The specification

Decoding built an object per lane and encoded the result again to check that it was canonical. Only a peer's announcement needs that
check. A decoded catalog is now a view of the announcement's columns, and ranges take 32 bits where they fit.
With 2,000 lanes, after evicting the caches:

| | Before | After |
|---|---|---|
| Encoded size | 48 KB | 32 KB |
| Decode and validate, ms | 2.0, 2.4, 1.7 | 1.4, 1.4, 1.0 |
| Decode again and parse a sparse file, ms | 1.8, 2.6, 1.7 | 1.4, 1.6, 1.1 |
| Decode again and build the layout, ms | 3.8, 4.6, 3.0 | 3.2, 3.4, 2.4 |

A plain file under 100 KB is parsed without a thread. A layout builds price constraints and noise ranges only if the session has
them, which saves 63 KB, and shares 31 KB with the announcement.

## The repeat check

A filter in memory keeps each earlier record's lane, and the logarithm of its cost in 8 bits. Only the summaries that it selects are read.
Truncated lane hashes would be smaller, but a collision raises the number of shared lanes and could hide a repeat.
CPU in ms to check and save one submission after 800 sessions of 2,000 lanes, both on the new store:

| Lanes served | Read every summary | Filter | First submission after a restart |
|---|---|---|---|
| A typical one of 1,000 members | 9.3, 9.8, 6.6 | 1.2, 1.3, 1.0 | 35, 36, 24 |
| All | 24, 27, 26 | 6.6, 6.8, 6.0 | 102, 93, 103 |

The scan is still linear, and takes 5 bytes per submitted lane: 8 MB in the second row.

## A long history

Ten nodes ran 800 sessions of 100 lanes, 40 at a time. CPU per node and session stayed at 60 to 70 ms, and memory grew from 44 MB after
160 sessions to 51 MB. Afterwards a status took 1.6 ms, the list 11 ms, `/metrics` 22 ms, a checkpoint 5 ms, opening the store 10 ms and
a backup 1.8 s. All but the status are linear in the history.

## Front ends

`python -m benchmarks.front_ends`, in ms. The worst gap was the start of a command, which loaded numpy, the cryptography, `rich` and the
trusted certificates. Starting Python with `typer`, `httpx` and `msgspec` alone took 344 ms.

| Operation, lanes | HTTP | Python client | Command, before | Command, after |
|---|---|---|---|---|
| Submit, 20 | 2, 4, 4 | 3, 4, 4 | 783, 815, 854 | 479, 536, 509 |
| Submit, 20,000 | 43, 54, 47 | 47, 55, 48 | 903, 863, 862 | 581, 590, 533 |
| Result as JSON, 20 | 5, 5, 5 | 6, 6, 5 | 876, 874, 778 | 512, 490, 486 |
| Result as JSON, 20,000 | 38, 55, 47 | 65, 75, 72 | 947, 964, 1007 | 643, 614, 625 |
| Result as a table, 20,000 | | | 1355, 1375, 1406 | 891, 890, 849 |
