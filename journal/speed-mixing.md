# From the manifest to the result

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [summation.md](summation.md).

## Problem

A trace of every frame on 1,000 processes (32 machines, 5% paused, 2% cheating) split the 1.13 s from the median manifest to the p99 result of a realistic burst:

| Step | Seconds |
|---|---|
| Until the last claims are verified. The machines are saturated | 0.42 |
| Two rounds, the lane opening and the totals | 0.31 |
| Certificate and store, to the median | 0.23 |
| From the median to the p99 | 0.17 |

The wrong guess was that the tail fetches outcomes. Those requests come mostly from resumed members. The certificate of 40 sessions was too long to be flooded,
so members below a paused parent waited a round trip and requested it.

With a quarter absent, the same path took 2.65 s. Most vertices had moved, so a claim's first frame needed 0.17 s in the median and 0.66 s at the 95th percentile.
Replicas took that for silence, and asked 3,300 sources for values. And a value had about 100 seeds to expand instead of 10, because masks for absent users are opened.

## Changes

| Change | Gain alone | Method |
|---|---|---|
| Holders add the difference and the seeds that they expect to be opened, a round trip after their report. The manifest corrects the guess | Expansions after the manifest: 24,126 to 9,166 | Simulator, 64 members, a quarter absent |
| A second parent sends any broadcast of up to 6 KB | Median to p99: 0.17 s before; 0.12 and 0.18 s after. No clear gain | 1,000 processes, with other changes |
| Each member joins its least loaded head | Largest cluster: 9 to 7 | Roster of 1,000 |
| A head is bypassed a hedge after three quarters of the claims, and a notice gets twice the time that most took | See `ValueShares` below | |
| A silent dealer is skipped after round trips instead of hedges | 3 paused replicas: 4.96 to 2.63 s. 10% paused: 2.36 to 1.81 s | `benchmarks.mixing` |
| Guests keep their roles, substitutes are idle members, and members connect to moved replicas during the votes | Not separated | |
| Above 1,024 members, vertices grow with the square root of the roster | At 4,000: 36 vertices instead of 64, and 0.44 instead of 1.0 states per member in stage 0. A replica sends 23 vectors instead of 18 | Computed, not measured |
| A manifest omits unused ring masks | 56 to 40 bytes per member | Computed |

Together, on 1,000 processes. The vectors became about a fifth shorter in the same period, and the machines differ, so this is no controlled comparison.

| | Before | After |
|---|---|---|
| Realistic burst, manifest to p99, s | 1.13 | 1.01, 1.14, 1.08 |
| With a quarter absent | 2.65 | 1.67 |
| `ValueShares`, KB per node and session: realistic | 8.5, 7.7 | 2.2, 3.3, 2.9 |
| With a quarter absent | 37.7 | 3.4 |

The first row's "before" is commit 29a02d3. The others are d6ca64b, which had the second parent, the balanced heads, the rule for claims, and prepared pads.

So the normal path hardly gained. Preparing only the pad even showed no gain at all: a spare mask per dealing arrived at the same time, with ten more seeds.
Bytes decide the first step. Each machine sends 40 MB of claims, and at 30 ns a byte that is half of its processor time there.

`python -m benchmarks.mixing`, seconds. Other members are heads afterwards, so the faults do not hit the same ones:

| Fault | Before | After |
|---|---|---|
| None | 0.55 | 0.65 |
| 3 heads pause; withhold the vector; withhold the certificate | 0.90; 0.77; 0.79 | 0.96; 0.76; 0.76 |
| An issuer pauses; withholds the certificate | 1.34; 1.05 | 1.18; 1.17 |
| 2 replicas pause; withhold their states | 0.61; 1.07 | 0.90; 1.02 |
| 3 replicas pause | 3.12 | 2.65 |
| 10% pause | 1.51 | 1.62 |

Arithmetic is free there, so it shows only the price of waiting longer. Why the run without faults is slower was not traced.

A guest without any live honest neighbor does not hear the decision. As a replica it then counts as paused. That happened to one member in the run with a quarter absent.

## New connections

Lost handshakes were the wrong suspect. In five runs, no machine dropped a connection from a listen queue, and each retransmitted 12 to 14 SYNs. The 4,716 of an earlier run did not recur, and remain unexplained.
Still, while nodes were dealing, a first frame took 0.51 s, and one on a standing link 0.11 s. A dial, an accept and a handshake need several iterations of both event loops, and each iteration ran one long job first.

| Iterations between two long jobs | 1 | 3 | 6 | 10 |
|---|---|---|---|---|
| First frame, s; median of 15 pairs of processes with jobs of 50 ms | 0.24 | 0.15 | 0.16 | 0.16 |

The scheduler now runs 4. The three flights of TLS remain, so a frame that matters should use a standing link, or one that was opened earlier.

## Not built

| Option | Reason |
|---|---|
| One replica adds the claims of its vertex, under one challenge, and sends the others the sum | 290 vectors instead of 1,260, but two more hops, and a further member whose failure needs a bypass. It is the largest remaining gain |
| Voting on the replicas' digests before the totals arrive | An estimated 0.06 s, but a certificate would no longer show that a quorum has the totals |
| Holders send their seeds only on request | Nearly every batch has a newly paused dealer, so each would pay a round trip |
