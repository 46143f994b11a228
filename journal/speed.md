# The 40-session burst

**Superseded in part:** [batches.md](batches.md) replaced one run per session.

Target: p99 of 15 s with 1,000 nodes on 256 cores, 3.8 MB and half the textbook's CPU per node and session. Bytes and CPU are met. Latency is not;
[docs/performance.md](../docs/performance.md) has the current figures. This entry has the way to release 0.1.0, and [batches.md](batches.md) continues it. Up to "Second round", all runs used 128 virtual machines with 2 cores
each, whose traffic passes through user-space tunnels. Unless a row says otherwise it is one run, and identical runs differed by up to 15%.

## Roofline

40,000 node-sessions in 15 s on 256 cores allow 96 ms each, including the kernel, at perfect balance.

| Per node and session | Count | Unit cost, warm cache | ms |
|---|---|---|---|
| Range proof | 1 proved, 5 verified | 3.1 ms, 0.5 ms | 5.6 |
| Dealing and opening | 46 vectors of 11 KB, hashed and fingerprinted | | 10 |
| Ed25519 | 85 verified, 20 signed | 48 µs, 18 µs | 4.4 |
| BLS | 3 signed, 3 verified | 0.2 ms, 1.7 ms | 5.7 |
| Mixing | 36 rounds, 290 states | 0.17 ms a round | 6 |
| Frames, batched, both ends | 550 | 7 µs | 4 |
| Store | 0.9 MB, 8 commits | | 9 |
| Layout, manifest, audit | | | 6 |
| **Process** | | | **51** |
| Tunnels and kernel | 1.75 MB | 20 ns a byte | 35 |
| **Total** | | | **86, or 13.4 s** |

The store and dealing rows are measured on our own code, so this is a bound for the present design and not for the hardware alone. I worked it out after the first cluster runs, not before. So the target was within 12% of the roofline before any dispatch overhead, imbalance or stall. A session is also a chain of about 100 hops: 8 to deal, 30 to agree,
36 to mix and 25 to audit and open lanes.

My wrong guess was that unit costs measured in a loop would hold. With 8 processes taking turns on 2 shared virtual cores, everything runs on cold caches, and the
same code takes 2 to 3 times as long. The profile is flat: entry verification 12% of interpreter time, receiving 13%, sending 9%, mixing 8%, opening 8%, the store 8%,
dealings 6%, BLS 4%. On the whole machine the kernel takes 40% of the busy time.

## What each change gained

1,000 nodes, 5% paused, in order:

| Change | p99 | Process CPU after close | Note |
|---|---|---|---|
| Start, no cheaters | 13 of 40 refused | 275 ms | Slow machines were treated as failed |
| Idle ticks for excluding timeouts ([clock.md](clock.md)) | 110 s | 305 ms | No refusals |
| Cycles of 150 ms; 2% cheaters from here on | 101 s | 183 ms | 47 s of it in mixing |
| Recomputing on suspicion, and cycles that follow contention | 76, 83 s | 174, 178 ms | 22 s in mixing |
| Watches that last for a phase; silent sources queried under load | 77 s | 183 ms | Within the noise; both were stalls waiting to happen |
| Collectors that do not wait for a pause in arrivals | 67 s | 174 ms | Members that resume, 2.9 a second, had kept auditors waiting for up to 20 s |
| The CPU and memory changes below | 58, 70, 73 s | 156, 168, 175 ms | Consecutive bursts on one cluster; earlier rows are first bursts. Why later ones are slower is unexplained |

[speed-contribution.md](speed-contribution.md) and [speed-runtime.md](speed-runtime.md) have the smaller CPU and memory changes.

## Cycles

I expected overload to batch work by itself. It did not: a node still made 24 commits per session, as if alone, because the kernel scheduler lets each
process run for every arriving segment. So a node now sleeps between batches. Four clusters of 250 nodes on 32 machines each, at the same time:

| Cycle | p99 | Process CPU | Machine CPU | Commits per session |
|---|---|---|---|---|
| None | 74 s | 233 ms | 352 ms | 22.7 |
| 50 ms | 60 s | 174 ms | 255 ms | 11.8 |
| 50 ms, `SCHED_BATCH` | 55 s | 168 ms | 245 ms | 11.6 |
| 150 ms | 55 s | 136 ms | 197 ms | 7.0 |

A fixed cycle would add 15 s to a burst on members that have a machine each. Its length therefore follows the time that the process waits for a processor, and is zero without contention.

## Alternatives

`benchmarks/alternatives/engines.py` (in commit `a2646b78`); three clusters of 250 nodes on 32 machines each, at the same time, without cheaters. Three consecutive bursts, and the last three of four single sessions:

| Design | Burst p99, s | CPU after close, ms | MB sent | Single session p99, s |
|---|---|---|---|---|
| Mixing, relayed votes (default) | 46, 58, 62 | 140, 164, 174 | 1.63 to 1.70 | 3.3, 3.5, 3.8 |
| Mixing, direct votes | 55, 53, 61 | 154, 159, 182 | 1.65 to 1.67 | 4.0, 4.1, 5.0 |
| Direct sum, relayed votes | 38, 44, 43 | 120, 134, 120 | 1.20 to 1.23 | 3.0, 3.3, 1.8 |

- **Relaying** is no worse at 250 nodes, and a leader's direct links grow with the roster. The two were not compared at 1,000 or 4,000 nodes.
- **The direct sum** is about a quarter faster and smaller, because nothing runs in lockstep. In exchange one auditor receives and verifies every value, 20 MB at 1,000 members.
  Mixing stays the default as a requirement of the product. Even the direct sum is far from 15 s here.
- **Admitting 16 sessions at a time** instead of 64, at 1,000 nodes: 97 MB per node, but p99 79 s instead of 67 s. Each wave pays the whole chain of hops. Rejected, because p99 is the goal.

## What was left after the first round

1. **The slowest machine sets the pace.** Every member must be counted and mixing is in lockstep. The busiest machine used 102 s of CPU in a 67 s burst and the least busy 31 s.
2. **Waiting costs CPU.** Probes and per-round work take about 25 ms a second per node, so every saving of time is also one of CPU, and the reverse.
3. **Pauses accumulate.** At 2.9 new pauses a second, a session that mixes for 20 s recomputes 110 vertices, each from round 0.
4. Untried: one kernel call for the same round of all sessions; a layout cached per catalog; shares in an append-only file instead of SQLite; aggregated receipts, which would spare the coordinator 5,000 signature checks; fewer rounds on a structured graph.

## Second round

All runs have 1,000 nodes on 32 machines of 8 cores. Rows are cumulative single runs, each on new machines, whose speed varies by up to 20%. The linked entries
measure each change alone.

| Change | p99, s | Process CPU, ms | Machine CPU, ms | Memory, MB |
|---|---|---|---|---|
| No code change: 8-core machines and Python 3.14, not separated | 42.3 | 147 | 172 | 122 |
| 22 mixing rounds ([mixing](mixing.md)), a log store ([store](speed-store.md)), frame batches ([runtime](speed-runtime.md)), SIMD proofs ([proof](range-proof.md)), attestations ([agreement](speed-agreement.md)), probe deadlines and two-hop links ([clock](clock.md)) | 33.3 | 110 | 134 | 104 |
| Failure reports in states, two edges per hop, cycles of 50 ms; huge pages | 24.0 | 99 | 119 | 94 |
| Batched receipts, 8 sessions per priority ([contribution](speed-contribution.md)), earlier freeing ([memory](speed-memory.md)); no huge pages | 24.9 | 106 | 124 | 81 |
| Huge pages, `SCHED_BATCH`, and the fixes under "Sustained load" | 21.8 | 91 | 108 | 75 |

So a large part of the fall from 58 s is the set-up: larger machines even out the load, and the interpreter is faster. [baseline.md](baseline.md) compares the code alone.

| Setting, one run each on the same machines | p99, s | Machine CPU, ms | Decision |
|---|---|---|---|
| Cycles of 50 ms, then 20 ms | 24.2, 29.0 | 117, 142 | 60 ms. Shorter cycles cost more CPU than their hops save |
| Default, then faster failure detection under load | 24.0, 24.2 | 119, 117 | Rejected: no gain, and live members were excluded |
| Default, then `nice 15` | 23.8, 24.3 | 118, 120 | Rejected. Wrong guess: the tunnels already had priority |
| Default, then one core per node (125 nodes, different machines) | 19.3, 20.9 | 92, 97 | Rejected |
| Default, then huge pages and dropping written pages, then also `SCHED_BATCH` | 24.9, 23.8, 22.5 | 124, 113, 112 | Test clusters and the textbook baseline get the first and third. Dropping pages makes recoveries read the disk |

These differences are near the noise: a later run without huge pages took 22.1 s.

### Roofline and profile

The roofline above, with the new unit costs: 5 ms for proofs, 10 for dealing and opening, 3 for Ed25519, 6 for BLS, 4 for mixing, 4 for frames, 3 for the store, and 9 for the
input, layout, manifest and audit. That is an estimate of 44 ms. Tunnels and kernel threads add a measured 26 ms, so 70 ms, or 11 s, bounds this design on these machines. The burst is at twice that.

Of a machine's busy time, the interpreter takes 28%, the kernel on behalf of nodes 20% (half of it zeroing new pages), tunnels 11%, BLS 7%, `libc` 6%, Ed25519 5% and numpy 4%. Contribution
saturates the cores for 11 s. The last proposals follow 3 to 7 s later, held up by the slowest machines and by neighbors of new pauses. Mixing then takes 5 s, of which plain hops are 1.3 s.

Untried: one multi-pairing for the certificates of several sessions (pairings are 8% of a node's time), one kernel call for a round of all sessions, and three limbs on real machines.
By estimate they would not reach 15 s together. Fewer masks or holders would weaken a promise.

### Alternatives at full size

Without cheaters, on the same machines, one cluster start each:

| Design | Single session p99, s | Burst p99, s | Burst CPU, ms | Burst MB | 4,000 nodes: p99, s; CPU, ms |
|---|---|---|---|---|---|
| Mixing, relayed votes (default) | 2.6, 2.7, 2.3 | 21.2 | 90 | 1.63 | 14.1, 8.8; 547, 360 |
| Mixing, direct votes | 5.7, 4.6, 4.8 | 43.5 | 126 | 1.88 | 25.2, 34.3; 768, 829 |
| Direct sum, relayed votes | 2.8, 2.7, 3.0 | 22.1 | 81 | 1.15 | Not run |

Relaying halves the latency. The direct sum saves a tenth of the CPU and 30% of the bytes, but no longer any time.

### Sustained load

Runs at 1.33 sessions a second found two faults that no burst showed:

- A resumed member got no inventory until the periodic one, so it joined new sessions up to 27 s late while its neighbors waited. Sending one at once raised the counted share of 60 sessions from 99.67% to 99.98%.
- The first 10-minute run held a median of 9 to 14 s for 500 sessions, then its backlog grew to 120 s and memory to 168 MB. The distrust of the liars had expired; [blame.md](blame.md) has the fix.
