# A parity for shares, and a file that shrinks

## Problem

After release 0.5.0, shares got [a second copy](bugs/damaged-share-resets-store.md), and they are nine tenths of what a node stores while sessions are open.
On 1,000 nodes a holder then wrote 310 MB per burst. Among 9 members, 40 dense price sessions of 2,000 lanes took 457 MiB per node, and the file [never shrank](bugs/store-never-shrinks.md).

## Is the copy still needed?

| Option | Extra bytes | Verdict |
|---|---|---|
| One copy, and [recovery](lost-shares.md) from other holders | 0 | Among 9 members, one damaged byte on each of 4 nodes can take 29 indexes of one sharing, which nothing recovers. That is the reported fault |
| Two copies only for a holder of several indexes | 0 or 100% | Small alliances have the largest stores, and would gain nothing |
| One parity page per value | 4 KiB | Finding the damaged page takes one decryption per page: quadratic in the size |
| **Up to 8 stripes and their XOR** | 12.5%, at least a page | Chosen. The authentication tag finds the damaged stripe in at most 8 attempts |
| Two copies | 100% | Kept for everything that no peer can resupply |

Both survive any one damaged or unreadable page. The parity is weaker against two faults in one value: it loses it in 7 cases of 8, and the copy in 1 of 2.
Damage that spans two stripes also loses it. The recovery then applies.

| Three alternating runs on 4 cores of a busy host | Two copies | Parity |
|---|---|---|
| File after 333 shares of 400 KB, MB | 267 | 151 |
| Their commits on new pages, ms of CPU | 285, 315, 284 | 289, 288, 191 |
| On reused pages, ms of CPU | 182, 210, 151 | 166, 182, 152 |
| On reused pages, ms of wall time | 435, 473, 336 | 347, 381, 339 |
| `benchmarks.burst --nodes 16 --runs 40`, ms per node and session | 99, 123, 102 | 109, 111, 122 |
| The same, p99 of the acknowledgements, s | 5.2, 5.9, 5.6 | 7.0, 5.6, 6.1 |

**The gain is in bytes, not in CPU time.** The guess was that the copy had raised the p99 of acknowledgements on 64 nodes from 2.8 to 3.9 s.
But the whole writer thread takes 6% of a node's time, and the burst cannot tell the two designs apart. The parity saves page cache, which costs more on a machine that has never touched its memory; that was not measured alone.

## Compaction

| Option | Verdict |
|---|---|
| Truncate the free end | Outcomes are written while the shares still exist, so they pin the end |
| Punch holes | Needs Linux, leaves the apparent size, and a plain copy of the file fills them |
| Rewrite the file, as a start does above 1 GiB | Needs the space twice, and stops the node |
| **Move the last values into free pages, 4 MiB per step, and truncate** | Chosen |

A step is a checkpoint, and runs only while nobody waits for a commit. It copies extents without decrypting them, so damage stays repairable.
It truncates only behind the previous state, which a crash or a concurrent read may still need. The two logs move like values.

Growing the file takes half as much CPU time again as reusing pages (rows 2 and 3). So a compaction starts only when the file has exceeded twice its content by 16 MiB for two minutes.
