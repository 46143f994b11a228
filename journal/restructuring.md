# Restructuring the protocol package

## Problem

`protocol/` solved several problems more than once: six retry loops, three collections of answers, six buffers of early messages, five
combinations of peer states and two estimates of round trips. Its tick constants lay in 17 files. Lane opening and blame borrowed other
phases' message modules, and the architecture test passed with `socket` imported into mixing.

## Choices

| Part | Chosen | Not chosen, and why |
|---|---|---|
| Fetcher | One object per fetch. It owns the timer, the attempt number and the set of asked sources. The caller's function chooses the sources of an attempt | A keyed fetcher with a liveness predicate and a fixed policy. The loops differ in policy: first few and then all, two more per timeout, or rotation. Each would have needed an option |
| Collector | The mask of answers, idle ticks, polls and the queued evaluation, shared by votes, reports and audit rows | A base class with the completion rule. The three rules have nothing in common beyond the quorum |
| Early messages | One buffer with a quota per sender, which either rejects or evicts the oldest | Always rejecting. An honest voter that passes through five views would commit a violation |
| Failure detection | One table of rules over the peer states | One boolean. A wrong answer costs a member its masks in contribution, but only traffic in mixing, so the thresholds must differ. Two of the hand-written combinations, in opening and mixing, turned out to be equal |
| Round trips | The samples of `probe_deadlines` give both the minimum and the mean | Keeping the clock's own samples |
| Probes | A `FailureDetector` owns the probes and the peer states. `probe_deadlines` is its private part, and the clock only starts and ends its rounds | One record per peer for both. One holds the latest probe in monotonic time, the other the first unanswered one in wall-clock time |
| Caches | A `DealingStore` per session, passed to the three phases that read dealings | A field of `Context`, which would make `core` import `dealing` |
| Architecture test | An allowlist of imports, and layers read from docs/contributing.md | A denylist, which misses `secrets`, `pathlib` and whatever comes next |

The rejected options were judged by reading, not built.

## Loops that do not use the Fetcher

The request for a consensus value does, and grew by 7 lines.

| Loop | Why it does not fit |
|---|---|
| Outcomes, in `catch_up` | All results share 8 slots. A timeout passes the slot to another result, so that false claims cannot occupy all. A `Fetcher` retries its own item |
| Gossip | The first sender is expected, not asked. Offers keep adding sources, and a failure asks the next one without restarting the timer |
| The certified sum | Its first request waits for the end of the clock's round, and is dropped if the sum has arrived by then. A `Fetcher` asks at once |
| Blocks of a lane mask | Each block has its own timer, but the choice of a holder balances the requests of all blocks |
| Votes for the results | It fits, and was built with the same traces. It was 10 lines longer and fetches nothing, so it was dropped |

The contribution phase also keeps early grants, requests and receipts in dictionaries. Each holds one message per key, so it needs no quota.

## What changed in behavior

- The mean round trip is now sampled in wall-clock time, and from the first unanswered probe of a suspected peer instead of the latest.
- Early mixing states are replayed in arrival order instead of round order, and one invalid state no longer discards its sender's others.
- The coordinator's request to all holders of a certificate has its own timer, instead of counting the collection's ticks.

## Measurements

Simulator, 48 members, two of which crash 20 ms after the close. Three runs of each version, side by side on a shared 32-core host.

| Seed | Frames before | Frames after | Virtual seconds, both | CPU seconds before | CPU seconds after |
|---|---|---|---|---|---|
| 1 | 19,354 | 19,354 | 0.57 | 1.16 to 1.67 | 1.14 to 1.55 |
| 2 | 19,325 | 19,325 | 0.57 | 1.33 to 2.00 | 1.01 to 2.06 |
| 3 | 19,323 | 19,323 | 0.57 | 1.50 to 1.80 | 1.56 to 1.82 |

Separating the failure detector from the clock, and moving the consensus value to the `Fetcher`, each left the trace digests of 16 fault simulations unchanged.

At commit `53c92f2`, `python -m benchmarks.fault_sweep --runs 300` had no failed seed. In `python -m benchmarks.cheater_sweep maximal`, all 336
sessions were exact, and no honest member was named or omitted. A burst on node processes was not timed before and after the restructuring alone.

## A wrong guess

The package was expected to shrink. The shared classes alone made it grow:

| Lines | core | liveness | delivery | consensus | manifest | dealing | phases | Sum |
|---|---|---|---|---|---|---|---|---|
| Before | 788 | 752 | 451 | 884 | 918 | 914 | 5,240 | 9,947 |
| After | 713 | 862 | 770 | 883 | 916 | 899 | 5,226 | 10,269 |

The whole of `protocol/`, by the net lines of each commit:

| Change | Lines |
|---|---|
| Commit `a40baf7` | 11,794 |
| Layout, shared classes, timeouts and names | +374 |
| The failure detector as a unit | +79 |
| Further names, the consensus value and dead code | +15 |
| Splitting the engine, which came in one commit with batches and retries | +1,223 |
| The verifier of version 1 outcomes | +569 |
| Other features and fixes | +4,189 |
| Commit `53c92f2` | 18,243 |

So the restructuring itself added 468 lines, or 4%, without its share of the engine's split. The longest file has 450 lines.

What the loops had in common was 5 to 15 lines each. The rest is policy, which stays with the caller, and each shared class needs its own
imports, types and documentation. The gain is that a new phase need not write a timer or a quota, and that the failure rules stand in one table.

## Speed

`python -m benchmarks.burst --nodes 200 --cheater-share 0 --runs 1,20`, alternately with seeds 1 to 3, on 24 cores of a host that was also running tests. `af6baa8` has the new layout and the
shared classes, and is from before the engine's split, which came with batches. The difference is within the noise.

| 20 sessions | `a40baf7` | `af6baa8` |
|---|---|---|
| p99, s | 15.7, 10.5, 10.5 | 13.4, 11.6, 10.3 |
| CPU per node and session, ms | 72, 68, 66 | 74, 72, 65 |

## After the sharded engine

The aim was 16,000 lines in `protocol/`, with one table of transitions for a session and for an input, one owner of the period locks, one way to fetch and to query, and old formats only in `frozen`.

| Aim | State |
|---|---|
| Transition tables | `chain/transitions.py` has both. The stored record still has flags for the close, the cancellation and the end |
| Period locks | `PeriodLocks` alone has their keys and transitions. Six other modules report events to it |
| Fetching | `KeyedFetcher` for the small values of the shards, and `Downloader` for large replies, whose three callers choose the sources. `Fetcher` had one user left, and is gone |
| Queries to neighbors | Not unified. Those of `node/lookups` run only on node processes |
| Old formats | Their decoders and formulas are in `frozen`. The flags `is_outdated` and `is_half_opened` remain in 12 modules of `protocol` |
| Conversions | Those of the engine run once. Three paths of the node still read what an earlier release left; see below |

**Why the last three paths are no migrations.** Each looked like a conversion, and a migration would have lost something.

| Path | Why it stays |
|---|---|
| A period's format is approved by the topic's latest submission | It also restores the approval after a withdrawal from an earlier session of that format |
| A withdrawal without its own key is found among the period's sessions | It writes nothing, and also finds one whose key was lost to damage. A migration would miss the sessions of a roster version that is installed later |
| Rows that 0.4.0 held back are submitted | That happens once per session, and needs the neighbors' endorsement, which a migration at the start lacks |

The two flags stay too. Inventories spread both to members that have lost their disks, and `is_half_opened` keeps a session from being opened twice, so they are protocol state.

**The deleted engine left little.** vulture, a search for parameters with one value, and the coverage of 13 simulated tests found under 200 lines: the `Fetcher`, withdrawals from the outbox, the package of phases, and a subclass.
Splitting five files by their jobs cost more than that, in imports and constructors. Splitting the histories, and removing the `Fetcher`, each left the traces of 12 fault simulations unchanged.
Splitting catch-up left 10 unchanged. One of the other two was examined, and also differed between equal runs: a frame had a set of IDs, whose order follows Python's hash seed. It is sorted now.

**Why 16,000 is out of reach.** Of 29,300 lines, about 19,200 are code, 3,100 docstrings, 2,600 imports and 4,400 blank. The first two rows alone exceed the aim, and each further one keeps a documented promise.

| Mechanisms | Lines |
|---|---|
| Entry, register, snapshots, summation and repair | 10,100 |
| Chain, consensus, delivery, core and engine, without the later rows | 10,550 |
| Sessions: announcements, locks, histories, outcomes and catch-up | 3,150 |
| Roster changes without a pause | 3,000 |
| Detection of old disks | 1,150 |
| Sessions that an upgrade has interrupted | 600 |
| Light members | 500 |
| Backfill after a long absence | 250 |

**Not built,** and judged only by reading:

- Outcomes and histories on the `KeyedFetcher` would save about 80 lines, but change who is asked when. Outcomes share 8 requests, so that false claims cannot occupy all, and the fetcher has no such limit.
- The chain's summaries cover most of `node/lookups/period_lookup.py`. It is still the only guard when a summary is missing, and for a standing submission after a lost withdrawal. Moving it into the simulator needs the session index and the fetched results there too.
- Refusing an upgrade while any session is unfinished would remove the 600 lines and both flags, and break a promise about released stores.
