# Recovery from a mass fault

**Superseded in part:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharded-engine.md](sharded-engine.md).

## Problem

After a mass fault during a burst's dealing, the last result took [5 to 12 s longer](promise-check.md#the-run-of-commit-d6f1724) than a normal burst. In the simulator a pause or a partition cost about 1 s, so timeouts were not the cause.
`benchmarks.fault_load` therefore ran with a trace of protocol events, on 250 nodes on 8 eight-core virtual machines (`--seed 41 --cheating-waves 0 --leader-strategies ''`).

## Where the seconds went

Each column is one wave. Before is about 29a02d3, and after about a666fb3. The machines differed, and the dealing changed too.

| Seconds | Half paused, before | After | All killed, before | After | Partition, before | After | Power loss, after |
|---|---|---|---|---|---|---|---|
| From the fault's end until the slot decides a retry | 0.5 | 2.2 | 3.0 | 3.1 | 3.1 | 5.1 | 4.3 |
| Until the next proposal | 1.1 | 0.0 | 0.3 | 0.0 | 0.0 | 0.0 | 0.1 |
| Until the median member deals | 2.4 | 0.3 | 3.1 | 0.1 | 2.0 | 0.1 | 0.3 |
| Until 90% have reported | 5.6 | 4.1 | 5.4 | 5.1 | 5.4 | 4.6 | 6.8 |
| Until the manifest | 2.2 | 1.0 | 2.2 | 0.7 | 1.0 | 1.9 | 0.6 |
| Until 90% have the results | 2.3 | 2.2 | 6.2 | 2.9 | 3.2 | 3.3 | 3.1 |
| In all | 14.1 | 9.7 | 20.2 | 11.9 | 14.8 | 14.9 | 15.1 |

A normal burst took 7.5 s before and 7.7 s after. The 6.2 s overlapped the next wave's uploads. Afterwards, each retry counted at least as many members as had reported.

## Changes

| Finding | Change | Gain |
|---|---|---|
| Each member compiled the layout again for the retry, at 0.5 s of processor time under the profiler. The retry also grew from 40 sessions to about 50 | The first retry repeats an undisputed composition, and members keep its layout | 1.9 to 3.0 s in the third row. About 0.5 to 1 s of that is the selection of parents, which the dealing dropped at the same time |
| A slot for a cancellation counted as a failure, so the retry was delayed | It resets the count | 0.5 s, in one wave |
| A paused proposer had been replaced. It resumed, proposed what it had known, and so disputed the slot | After a stall of over 1 s, a member proposes only a round trip later | A whole retry, in an estimated 1% of ordinary bursts |
| After a partition, a new coordinator collected the interrupted dealing for 3.4 s, and then proposed a retry, like two before it | It repeats a retry that it has seen | Up to those 3.4 s. It is not in the table |
| After a restart, only a member itself has its entry's certificate, and one without an entry cannot deal again | A restarted coordinator waits 2 s from its start, and retries if over 0.5% are live but missing | Simulated, with an eighth starting up to 2 s later: 5 excluded instead of 11, in three runs of 61 |

## On 1,000 nodes

One run of 8e5daa2, with all changes above. A normal burst had a p99 of 7.7 s, and the target is 6 s more.

| | Half paused | All killed | Partition | Power loss |
|---|---|---|---|---|
| p99 seconds from the fault's end | 10.2 | 12.0 | 11.2 | 15.2 |
| Excluded, of the members without another fault | 0 | 0.5% | 0 | 0.3% |

After the power loss, the coordinator waited 2.7 s for the last tenth of the reports. A shorter wait would exclude more members.

## Not done

- **A retry without ring masks.** They cost an estimated 0.25 s per burst. The proposer would have to judge the absence, and a wrong guess costs a whole attempt.
- **Deciding the retry before compiling the layout.** After a restart, compiling delays the disk check and the votes by 2.5 s. But the retry needs that layout, and the processors are busy throughout.
- **Waiting for every machine.** After a restart of everybody, a slow machine looks like the 5% that are always paused. Waiting for both is what a grace period does.

Starting a process took 0.2 to 0.5 s from the fork. View timeouts expired only during the faults. In the second after a partition, stale suspicions skipped four coordinators, while the links were still recovering.
After the power loss the benchmark's clients restart too, and fetch every specification again. Their share of the slower dealing is unknown.
