# What grows with the roster

## Problem

The goal is 1,000 full and 9,000 light members with a roster change every day, and a node at 4,000 full members that costs at most 1.2 times one at 1,000.
No benchmark had light members or roster changes under load. A model measured on one busy 32-core host, once per figure, so times are CPU times and vary by half with the host's load.

## The benchmark

`python -m benchmarks.burst --light-members M --runs 10,10:joins=100:departures=100` adds both to the burst.

| Part | Choice | Why |
|---|---|---|
| A light member's request | `Client.from_config` in a forked worker, one request at a time | It has its own files, event loop and connections. A process per request would add 1.5 s of imports to 0.15 s of work |
| A light cheater | The entry class of a cheating node, mixed into `LightEntry` | No second implementation of `max-input`, `out-of-range` and `false-offsets` |
| A change | A proposal that every honest node approves through its API. The last is approved 1 s before the close | Each node has its own roster directory. With a shared one, it would take the file of a faster node |
| A departure | Half are suspended, and half expelled | The first must stay counted, and the second must not |

| Full + light members, sessions | Changes | Close to result, p99 | Counted | One light entry: CPU on all nodes; in its process |
|---|---|---|---|---|
| 40 + 2,000, 1 | 20 joins, 20 departures | 0.41 s | All | 0.38 s; 0.13 s |
| 40 + 3,000, 1, under a profiler and a load of 100 | None | 0.96 s | All | 0.63 s; 0.19 s |
| 24 + 240, 2 | 100 joins, 100 departures | 0.39 s | All | 0.42 s; 0.16 s |

In the second row a node holds about 4,900 sharings, against 3,300 for a holder of the full alliance. The entry's profile showed no scan of that table.
About 45 of the 131 ms of the close are proportional to it: decoding the version lists twice, finding missing shares, and correcting the running sum. Deleting the session took 117 ms in one job.

**The busiest role is the holder.** A light member's issuers and gateways are a group of a shard, so the 384 holders do all the work of light entries, and the other 616 nodes none.
That is about 9 s of CPU per holder and session of 9,000 light members (computed).

## A year of versions

1,000 + 9,000 members, and 365 versions that each start a chain. `python -m benchmarks.roster_changes` has the loading alone.

| Change | Before | After |
|---|---|---|
| The transport's members are set once per start, not once per engine | 60 of 128 s, if no chain has retired | Linear |
| Light placements come from SplitMix64 on an array, and become objects on demand | 213 ms per process, then 20 ms and 1.5 MB per engine | 4 ms and 0.1 MB per engine |
| The sums of vote keys are built on demand, and a loaded decision is verified once | 16% of that start | 6% of a start of 24 s |
| A decided version is derived without its voters' checks | 30 s for the year | 17 s |
| A certified roster needs no check of each record | Every 64th version: all 10,000. Version 1: 4.4 s | None. 2.3 s, for the 1,000 proofs of possession |
| A full member's lookup builds no index of the light members | 158 MB | None |
| A summary's member IDs are one string | 10,000 objects per chain, 0.5 MB (computed) | 80 KB |
| An outcome omits the members without an input | 13 bytes for each, up to 117 KB | None |

A node with that year now starts in 21 s with 665 MB, of which the imports have 3 s and 240 MB. Before, with no chain retired, it took 128 s and 1,460 MB.
So a chain still costs 50 ms and 1.2 MB for good. Most of that time derives each version from the previous one.

*Wrong guess:* lazy placements would be enough. Each engine's register shard iterated over all of them, and the start then took 1,630 MB.

**Not built: dormant chains.** A bounded start needs retired chains without an engine or a loaded roster. Results, histories, lookups and a lagging peer's requests all go through that engine today.

## 1,000 and 4,000 full members

`python -m benchmarks.roster_growth 1000 4000` simulates one session of 6 lanes, so it shows what the lanes do not determine. Per member:

| | 1,000 | 4,000 |
|---|---|---|
| Inputs: KB sent; ms | 826; 246 | 839; 317 |
| Close: KB sent | 30, and 28 with 400 members | 57, with a tenth of the inputs |
| A chain's start, and each hourly rotation of prekeys: KB sent | 1,009 | 4,139 |

The simulator's 20 GB heap slows the larger run, so its CPU ratio of 1.29 is an upper bound. With 25 shards and two rounds of mixing, the result was exact. Profiles of both closes show what grows, besides the simulated store.

| Per member | 1,000 | 4,000 | Why it stays |
|---|---|---|---|
| Signature checks in a close | 46 | 160, or 7 ms more | Each voter checks every shard's certificate |
| Sums of a certificate's vote keys, under the profiler | 9 ms | 20 ms | They already add the absent members' keys, in groups of 4 |
| The manifest; certificates and their bitmaps, KB | 9; 8 | 25; 17 | A lone session's entry takes 2 MB |
| Pairwise keys | 1,000 | 4,000, or 0.25 s | Once per process, in idle rounds. They made the first simulated close of 4,000 too slow to finish |
| Standing links of a member without shares; of a holder (computed) | 172; 464 | 187; 584 | The second round of mixing, and fewer overlaps |

On node processes, `--concurrent-submissions` keeps the load per core equal. Otherwise 4,000 simultaneous entries would outlast their timeout on 256 cores, and the run would measure retries.

**The vector grows more than the protocol.** A sum of four times as many values needs two more bits in each field of a 31-bit element.

| Elements for 2,000 protected lanes | Without history | With history |
|---|---|---|
| 1,000 members | 6,706 | 2,843 |
| 4,000 members, of which 2% serve the median lane | 11,045 | 3,968 |
| 4,000 members, with the 20 carriers per lane of the first row | 11,045 | 3,201 |
| 1,000 + 9,000 members | 11,701 | 7,689 |

So the benchmark's bytes at 4,000 should be 1.2 to 1.4 times those at 1,000 with history, which misses the goal. A further capacity of about 4,000 would save a quarter of the last row, but needs wider peak counts in the history.

## Changes under load

An amendment shares its slot with the manifests, and changes of light members continue the chain. In `test_light_turnover.py`, 25 approved proposals were queued, and each of 4 closes was decided in the first slot after it.
A renewal delays only an announcement, by about 1.3 s. An announcement whose checks outlast the new chain's first amendment would request another renewal. Six runs on 10 node processes, with up to 60 queued joins, did not provoke that.
With one of 10 nodes paused, that queue advanced by only about one version a second.

## The CPU time of an amendment

Among 1,000 full and 9,000 light members on [many machines](speed-many-machines.md), a node without shares used about 0.4 s per amendment. The table has one amendment of 10 light members on this host.

| Part, ms | Before | After | Change |
|---|---|---|---|
| The review for the operator | 20 | 11 | Fewer passes over the records, and key generations only from the changed ones |
| The check before the vote | 24 | 5 | It reuses the review's draft |
| Installing the version | 22 | 5 (computed) | The watcher read the new file back, and derived the version again from a copy of its predecessor. The TLS names of all light members were hashed again |
| A light member's catch-up, per version | 16 | 6 | The first row |
| All of it, on 10 node processes with 9,000 light members; mean of 20 | 132 | 85 | A quarter of the rest is pairings |
| The flood of 626 approvals, which 10 nodes lack; computed from 300 simulated members | 100 | 100 | Half of it checks signatures. An approval that follows the certificate is no longer checked |

On 40,000 random changes, the old and the new derivation gave the same bytes or the same error. A year's load gains only a sixth, because most of it updates the graph and the shards for full members.

*Wrong guess:* the amendment made that run's p99 8.6 s. Seven sessions had their manifest after 1.6 s and their result after 4.7 s, against 1.3 and 3.7 s for 8 sessions without changes.
The other three had one organizer, whose node handled their close requests 4 s late. The logs do not show whether that node or its benchmark process was stalled, so the benchmark now reports when each request is sent and answered.

| Not built | Why |
|---|---|
| Holding the flood of approvals while a session closes | By those figures it gains at most 0.3 s before the manifest. It delays every amendment under steady load, and only helps nodes that share a processor |
| Approvals sent to a few collectors | It would remove the flood, but each node shows the approvals, and starts the veto period from the board's |

## The expected limit at 100,000 carriers

Computed for 1,000 full and 99,000 light members, and not measured.

| Resource | Per session | Consequence |
|---|---|---|
| A holder's CPU for entries | 100 s | 500 sessions a day take half a core, but a deadline rush of 40 sessions takes over an hour |
| A holder's disk | 33,000 sharings, about 0.4 GB | 16 GB for 40 open sessions |
| A holder's CPU from the close on | 0.35 s, and 0.8 s to delete | 10 sessions miss 4 s |
| The roster | 19 MB, and about 0.3 s per version | A year's start takes minutes, and a monthly light command 10 s or more |

The holders' tables are the limit, because the number of shards follows only the full members. If it followed all members, up to 15 shards would divide those rows by 2.5, for a second round of mixing.
Beyond that, the alliance needs more full members: about one per 10 light members keeps today's load.
