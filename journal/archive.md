# A year of sessions

A session every few minutes is 150,000 a year. At 16,000 sessions, release 0.2.0 stored 280 KB for each, wrote 201 MB at each checkpoint,
took 191 ms for the session list and 110 MB more memory, and needed 66 s before an empty disk could contribute. All but the first were linear.
The current figures are in [Performance](../docs/performance.md#a-year-of-sessions). The host's 32 cores mostly had a load of 50 to 170.

## A second tier behind the same keys

| Option | Verdict |
|---|---|
| Typed tables that the protocol queries | Not built. The simulator would need them too, and every lock rule would have two sources |
| One SQLite file | Not built. [One flipped bit](store-damage.md) hides records without their names, and a hidden lock is a leak |
| The same keys in two SQLite files, behind `Store` | Chosen. The protocol sees no tier, and the migration is an ordinary pass of the archiver |

The mirror has all keys but no outcome or history, so it takes 14% of the bytes, or 35% for a large carrier. Each commit ends with a checkpoint, because damage to a
write-ahead log undoes commits silently. A generation number in the log store exposes an old copy of either file.

## Bytes

Per session of 2,000 lanes with 1,000 members, 5% of them absent, over 64 periods that each replace 1% of the lanes:

| | Before, KB | Archived, KB |
|---|---|---|
| Catalog | 3 x 32 | 2 x 1.2 |
| History | 3 x 32 | 14.5 |
| Totals, exclusions and certificate | about 20 | 10.6 |
| The median member's submission and its summary | | 2 x 1.0 |
| Keys, records, indexes and unused space | | 6.4 |

- **zstd alone** leaves 12.4 KB of a catalog and 29 KB of a history. The gain is in using an earlier period as the dictionary, which needs no knowledge of either format.
- **The previous period as the dictionary** would be smallest, 10 KB for a history with unchanged costs, but a read would decompress 32 values on average. Version `n & (n - 1)` needs 4.
- **Deriving the history** would save 14.5 KB. Not built: each depends on all earlier ones, and a change to the floating-point code would make old outcomes unreadable.
- **A large carrier pays for its own data.** With about 900 lanes, submissions and summaries took 2 x 14.6 KB, and the session 66 KB. Summaries then became a series too: 54 KB.

Damage to one value of a series now loses up to 63 later ones, and the outcomes that refer to a lost history. All are fetched again.

### A large carrier

zstd finds repeated bytes, but a cost that moved by 2% repeats none. `storage/compression.py` therefore stores arrays by column. With 1,000 members and 900 served lanes, 54 KB became 37.9 (26.3 with 60 lanes):

| Change | Before, KB | After, KB |
|---|---|---|
| History: rows matched by key, floats as decimal integers, differences in byte planes. Transposed bytes alone gave 12.9 | 14.5 | 8.8 |
| Summary, likewise | 2 x 5.5 | 2 x 2.5 |
| Submission in byte planes, or against an earlier one if that is smaller. A repeated file takes under 0.2 | 2 x 4.8 | 2 x 3.9 |
| Totals as indexes into their distinct values | 8.8 | 7.0 |
| The certificate's 40 digests, with the slot as the outcomes' series (computed) | 1.3 | 0.1 |
| Unused space around blobs, with pages of 1 KB instead of 4 | 4.9 | 1.8 |
| zstd level 6 instead of 1, for the whole session | 38.9 | 37.9 |

- **Withheld lanes stayed masked in the outcome,** so they were random bytes: most of the 16 KB of totals with 10 members. They are now zero. A test harness with one constant mask had hidden this.
- **Unpacking the totals into their sums** gave 9.1 KB, and 5.6 with each sum predicted from the lane's count. Not built: archiving would need the layout, at 3 ms a session. LZMA gave 7.2 and bzip2 9.0.
- **Deriving the summary from the submission** would save 5 KB. Not built: a lock would depend on two other values, and on the normalization of names.
- **Differences between submissions by position** were not built, because only the benchmark keeps a lane's position when its catalog changes.
- **A false 31.9 KB:** the benchmark gives the 40 topics of a slot equal totals, which zstd found in the slot's series. Totals are now never compared with their base. The benchmark's volumes were constant too, and now vary.

The price is CPU. Archiving takes 8 to 9 ms per session on a loaded host, about twice as much. A pass therefore moves 8 sessions, unless the backlog is large.

The attempt to return to 4 ms failed, because no part dominates: SQL, encoding, decompressing bases and verifying each take 10 to 30%, and each large saving costs bytes.
Concurrent runs at a load of 80, with 900 served lanes:

| Change | CPU per session, ms | KB per session | Verdict |
|---|---|---|---|
| No planning for retained sessions, fewer sorts and searches, a second encoding only for repeated rows, level 3, batches of 16; with the new repeat filters | 10.3 to 8.8 | | Kept, except for the batches |
| zstd level 3 instead of 6; level 1 | -0.4; -0.8 | +0.1; +1.2 | Level 3 |
| Batches of 16 instead of 8 | -0.5 | 0 | Rejected: it doubles an idle pass, and sustained load has larger batches anyway |
| Every 8th version as the base of the next 7 | -0.6 | +4.3 | Rejected |
| Pages of 2 KB | -0.6 | +1.0 | Rejected |
| A cache of 600 bases across commits | -0.7 | 0 | Rejected: over 10 MB of memory |

Those runs gave a slot's topics one submission, which each commit compressed once. With a submission per topic, at a load of 73, the kept changes take 12.8 ms to 10.8, and 11.8 to 10.2 in batches of 40.

## CPU

An outcome is stored without its catalog and history, and a history has one copy, so finishing a session writes about 20 KB instead of 146.
Its own history, which takes 2.8 ms, counts as the topic's newest at once, but is computed a second later or at its first read. The two changes were not measured apart.
`benchmarks.burst --nodes 100 --runs 40,40`, second run, alternating:

| | Before | After |
|---|---|---|
| From the median node's certification phase to its durable results, s | 1.30, 4.78, 2.15 | 0.29, 0.39, 0.25 |
| CPU per node and session after the close, ms | 25.2, 38.9, 28.6 | 25.0, 28.3, 26.2 |
| CPU per node and session in all, ms | 44.0, 58.6, 52.4 | 50.4, 57.0, 47.5 |
| Peak memory, MB | 127, 136, 131 | 132, 137, 132 |
| Peak memory in the first run, MB | 152, 145, 158 | 164, 181, 169 |

The guess was that a waiting history keeps its layout alive. On later code that explains 2 MB, and the first run's higher peak no longer occurs.
First runs, alternating:

| History | Peak of 32 nodes, MB | Peak of 100 nodes, MB | CPU after the close on 32 nodes, ms |
|---|---|---|---|
| Deferred, which stays | 124.8, 125.0 | 113.6, 115.2 | 21.3, 26.4 |
| Computed at once | 123.0, 123.3 | 109.6, 116.8 | 25.9, 25.2 |

Archiving took 3.2 to 4.8 ms per session against a goal of 1 ms. It waits until no instance runs, so the bursts do not include it. In its profile, SQL statements take 27%,
compression 21% and decompressing dictionaries 9%. Archiving a log of 16,000 small sessions took 48 CPU-seconds, with one stall of 1.3 s for the plan.

## Reads and writes at 150,000 sessions

| Cost | Profile, in CPU time | Verdict |
|---|---|---|
| Listing a topic's 3,750 sessions, in every comparison | 22 ms, half of it table lookups | A covering index: 10 ms |
| A result that is not cached | 13 ms to derive, 1 ms to read | Unchanged. Stored figures would exceed the goal for bytes |
| A search without a match | 31 ms; 24 with `GLOB`; 20 on an index of the text alone | Unchanged. Only FTS5's trigrams would avoid the scan, and they need SQLite 3.34 |
| A checkpoint | Wrote at least 400 KB of zeros into a log that was already zeroed | Skipped after a process's first one. A small session writes 1.39 and 1.43 MB instead of 2.09 and 2.03, with 800 stored |
| A submission of 900 lanes, and its summary | 4.8 and 5.7 KB per copy | Unchanged. zstd level 3 gives 5.2 and 5.9, and transposed bytes 4.2 and 6.6 |

Three of those verdicts missed the goals, and were revised. Times are from a host with a load of 25 to 65:

| Cost | Change | Before, ms | After, ms |
|---|---|---|---|
| A search without a match | A summary of the topics and words in each 256 rows. A list of all words would not help a rare or old match | 34 | 4 |
| Sorting a topic's periods, and building a comparison's rows | An index by a stored sort key, and arithmetic by column. Measured together, on a repeated comparison | 44 | 13 |
| A lane's first history | Stored figures for each topic's last 13 periods, 16 to 30 KB each | 297 | 46 |
| The same | A cache of the last 24 decompressed blobs and 4 values | 41 | 30 |
| The first comparison of an old result, in one process | No bounds or influences | 66 to 92 | 54 to 71 |
| The same, over HTTP | That, and one derivation after the start | 88 | 41 to 56 |

Deriving only the requested lane was the first plan. It cannot reach 50 ms: a lane's position depends on the classes of all lanes, so each period needs the history (1.3 ms),
the classes (1.1), the reads (1.2) and numpy's overhead for one class (1.4). Storing every result's figures would exceed the goal for bytes.
The figures were precomputed only once the owner had requested a comparison, because even looking for work took 0.7 ms per node and session in a burst.
So the very first history took 180 ms.

That cache file and its background task are gone. A session's history already has the layout and the opened classes, so the figures now come with it, and
each topic's last 13 stay in the store's log, at 42 KB each. That adds 1.9 ms to the history's 2.7 to 4.4 at a load of 100, of which the margins take half.

- **Figures in every history record** were not built. Members must agree on that record, and means, margins and counts need an estimated 7 KB per session.
- **Ranks and prices** took 32 and 21 ms to decode, so their figures are stored at the first request. So are those of a topic's first period.
- **An old result** is derived by column, without an object per lane. A process's first comparison takes 20 ms more than its second, 7 of them to compile lane statements. No warm-up hides that now.
  Ten new processes with 150,000 sessions, at a load of 88: 42 to 68 ms (median 50), and 26 to 41 for the next old result.

Verifying the archive took 25 CPU-seconds after each start, and takes 49 with the smaller pages and the new indexes. It now runs weekly, never in the first 10 minutes,
and sleeps in SQLite's progress handler: 12% of a core, and the event loop was at most 9 ms late. An archive under 20 MB, or a store with a lost key, is still verified after each start.
Verifying in slices was not built, because SQLite's integrity check has none. Nothing is archived during the 7 minutes.

## The repeat check

The first exact submission after a start loaded every summary: about a minute and 675 MB at 150,000 sessions of 900 lanes (computed). Now the archiver appends each summary
to a stored filter, in the transaction that drops it from the log. A check reads the filters, 256 KB at a time, and then only their candidates.

| Option | Verdict |
|---|---|
| Only the newest summaries, or samples of old ones | Not built. One equal cost on the only shared lane is a repeat, so every record matters |
| An index by lane and cost | Not built. It takes 900 random inserts and an estimated 10 KB per session |
| Stored filters with 255 buckets | An estimated 2.1 KB per session, which exceeds the goal for bytes |
| 15 buckets of 0.3% | Up to 4.3 candidates per repeat, where the test allows 3 |
| 31 buckets of 0.21%, of which a cost matches two | Chosen. An unrelated cost matches with a probability of 6% |

The scan is still linear in time, 0.8 s for 655 filters, but added 0.1 MB and delayed a health check by at most 8 ms. An earlier summary that shares only one lane costs a read in 6% of cases.

- **A false 0.4 KB per session:** the benchmark gave all topics equal summaries, which zstd found within a filter. Each topic now has its own.
- **A missed repeat:** a withdrawal reset the revision in a summary's key, so the filter in memory kept the withdrawn data and never loaded the next submission. The key now ends with a digest of the data.

## Outcomes that are fetched while the totals are in transit

A member requests an outcome two round trips after a neighbor has finished it. Waiting longer saves bytes but no time, and delays the members whose
own mixing is stuck, so the wait stays. Seconds from the manifest to the last result, and KB sent per member, in the simulator with 80 members and 125,000 elements:

| Added wait, as a share of the time since the manifest | 20 Mbit/s | 20 Mbit/s, 2 replicas pause | 100 Mbit/s, 10% pause |
|---|---|---|---|
| None | 5.88; 4,356 | 7.09; 4,123 | 4.98; 5,492 |
| 0.4 | 5.88; 4,004 | 11.79; 3,899 | 6.59; 5,451 |
| None, with one wait per outcome and 64 concurrent requests instead of 8 | 5.88; 4,579 | 6.62; 4,453 | 4.79; 5,510 |
| 0.1, likewise | 5.88; 4,228 | 7.24; 4,145 | 5.29; 5,451 |

## An empty disk

`sessions/backfill.py` has the rule. Fetching every period's digest first was not built: it needs a scan of the whole archive on F + 1 neighbors.
A model's review of the first version found these defects:

| Defect | Fix |
|---|---|
| The exposure budget was empty until the old outcomes had arrived | The neighbors' median number of results counts as contributions until they are fetched |
| Answers named sequence numbers, which a cheating organizer could satisfy with a second announcement | They name session IDs, and no limit applies to one that F + 1 name |
| 256 such announcements stopped the backfill for all organizers | The limit is per organizer |
| A crash while an archive file was replaced lost its outcomes | The rename replaces it |

100 runs of `benchmarks.fault_sweep` passed before those fixes, with the threshold for skipping lowered to one session.

## What differs after a kill

The test of archived sessions failed once after SIGKILL. Two differences were then reproduced, and the archive lost nothing in either:

- `finished_at` is rewritten after the outcome's commit, and nobody waited for that write. A kill in the next 30 s could set it back by 3 ms. It is now committed at once, which leaves a window of one commit.
- After the loss of the primary file, outcomes come from a neighbor. In 4 of 8 runs one had the second collector's certificate. That is valid, so the test requires the bytes of some neighbor.

## What remains

- The check does not wait for the history. If no F + 1 neighbors agree on the newest one, the member votes with an older one or none, as a new member does.
- The checks end with the last skipped announcement. Up to 256 outcomes per organizer can then be uncharged. A cheating organizer's second announcement
  hides the real one until forks have spread. Both windows also exist without skipping.
- Sessions that finished before the upgrade are in no checkpoint, so an empty disk still fetches them in order.
- The first run at 150,000 sessions showed 70 MB of memory and 100 MB per checkpoint. Its generator had put two keys per session under a prefix that is never archived.
  A new kind of per-session key needs its prefix in `node/archiver.py`.
- Linux's `write_bytes` counted 5 MB for a small session whose write calls had 0.85 MB, probably because it counts each dirtied large folio whole. The benchmark counts the calls' bytes.
  At first it included its own health checks, up to 0.7 MB per session. They rose as the host's load fell, which hid the gain from the checkpoints.
- A stall of 130 ms in the first run did not recur at a load of 9 to 50, where the longest was 20 ms, nor with 150,000 sessions, where it was 44. Its cause is unknown.
- Summaries that were archived after an old copy of the log was taken are in none of its filters, as after a lost disk.
- The last store of 150,000 sessions was generated in 5 parallel parts and merged with SQL, because one process needs over 20 minutes.
- A member that serves more than about 930 lanes exceeds 40 KB, by 14 bytes a lane.

On an idle host with 3,200 sessions, the first history of all lanes took 101 ms (60 repeated), and the first comparison of an old result 62 ms (10 repeated). So neither the load nor the archive's size causes those two misses.
