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
| Caches | A `DealingStore` per session, passed to the three phases that read dealings | A field of `Context`, which would make `core` import `dealing` |
| Architecture test | An allowlist of imports, and layers read from docs/contributing.md | A denylist, which misses `secrets`, `pathlib` and whatever comes next |

The rejected options were judged by reading, not built.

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

`benchmarks/fault_sweep.py --runs 300` had no failed seed.

## A wrong guess

The package was expected to shrink. It grew:

| Lines | core | liveness | delivery | consensus | manifest | dealing | phases | Sum |
|---|---|---|---|---|---|---|---|---|
| Before | 788 | 752 | 451 | 884 | 918 | 914 | 5,240 | 9,947 |
| After | 713 | 862 | 770 | 883 | 916 | 899 | 5,226 | 10,269 |

What the loops had in common was 5 to 15 lines each. The rest is policy, which stays with the caller, and each shared class needs its own
imports, types and documentation. The gain is that a new phase need not write a timer or a quota, and that the failure rules stand in one table.
