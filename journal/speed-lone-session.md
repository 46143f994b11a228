# CPU of a lone session

**Superseded in part:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharded-engine.md](sharded-engine.md).

On 1,000 nodes, a lone session cost 238 ms per node: 72 in the 7 s before the close, and 166 after it. The limit is 200, and the goal 120.
The figures below are from a busy 32-core virtual machine. They have not been repeated on 1,000 processes.

## Where the time goes

The wrong guess was that work which grows with the roster dominates. 32 real nodes already cost 176 to 196 ms. A sampled simulation of 1,000 members
took 48 ms per member, with 6 lanes and shared caches. Of that, adding vote keys had 3.7 ms, the manifest 0.6, the mixing graph 0.5 and distances 0.4.
Only 24 members check the privacy rule. No certificate is verified twice.

One of 64 real nodes, on Python 3.14, without `/metrics`:

| Part | ms of 161 |
|---|---|
| About 340 socket writes and 300 reads, up to the engine | 33 |
| 185 Ed25519 verifications | 11 |
| 15 commits | 9 |
| 3 pairings | 7 |
| Timers, maintenance and the event loop | 19 |
| Announcement, submission and witness | 9 |
| Other protocol work, of which no function has over 4 ms | 73 |

An idle node costs about 3 ms per second. `perf` puts 52% of all samples in the interpreter (Python 3.11) and 15% in the kernel.

## Changes

| Change | Gain alone | Method |
|---|---|---|
| Trim the heap only after 8 MB of growth | 3, 6 and 8 ms; 500 page faults fall to 30. It keeps about 2 MB | A third of 48 nodes, three sessions. Groups differ by up to 5 ms without a change |
| Proof parameters from cached linear cost models | 1.52 to 0.03 ms per batch | Microbenchmark |
| Vote keys in groups of four, with all subset sums | 0.8 ms for each of 3 certificates with 626 of 1,000 signers. It costs about 1 MB, and 10 ms at the start | Microbenchmark |
| A catalog's names are encoded and hashed once | At most 0.7 ms per session, and less if its lanes change | Their share of a burst's profile |
| The archiver counts sessions before it decodes them | Not separated | |
| `/metrics` reads the proportional set size once a minute | 5 to 10 ms per request | Profile. The benchmark's requests are outside its CPU window, so its figure is unchanged |

Together, in two concurrent clusters (`python -m benchmarks.burst --nodes 32 --seed 5 --cheater-share 0 --paused-share 0 --workload calm --runs 40,1,1,1,1,1,1`, Python 3.14, scheduler CPU time):

| | Lone sessions, ms per node | Mean |
|---|---|---|
| Before | 180, 181, 170, 178, 179, 169 | 176 |
| After | 176, 169, 159, 168, 154, 175 | 167 |

The first lone session after a burst gains least, because the heap is still trimmed before it. The 238 ms were measured in that position.

## What failed

- **Cycles for a single instance** (see [speed.md](speed.md)). With a cycle of 30 ms under contention, in alternate sessions of 48 nodes, CPU after the close was
  119, 108, 116, 108, 105 and 101 ms against 113, 123, 125, 101 and 129. The median latency rose from 0.9 to 1.2 s. That gains only where nodes share cores, and delays
  the result there, so it was not adopted. Cycles of 8 and 10 ms gained nothing.
- **One timer for all callbacks without a delay**, of which a session has 86: no measurable gain.
- **Other sums of 374 vote keys** took 0.79 ms with blst, which first needs 0.1 ms to decode each key, and 1.68 ms as a multi-scalar multiplication, against 0.97.
- **OpenSSL's Ed25519** verifies in 147 microseconds, and libsodium's in 76.

## Second round

A lone session made 270 socket writes for 330 frames. Gains are means of 12 to 24 sessions, in concurrent clusters of 32 or 40 nodes that differ by one change, at about 155 ms.
Equal clusters differed by up to 3 ms, so only the last row is clearly above the noise.

| Change | Gain alone, ms |
|---|---|
| Redundant gossip, view notices and route updates wait up to 0.1 s for another frame to their peer | 2.3 |
| No second flush per write, and one rate check per read | 0.8 |
| An opening answers from its assembler, and a head challenges no holder that lacks the difference | 1.0 |
| Callbacks without a delay run before the process sleeps | 1.2 |
| Cycles of 10 ms per running instance under contention, instead of 5 ms for each but the first | 5.3 and 9.2 |

I expected 0.2 ms for each write saved, from the profile's 54 ms of transport and scheduling. It was under 0.1.

**Cycles.** [An earlier attempt](speed.md) had rejected them, and I first tried to delete them. Under a steady load that was worse, so I lengthened them instead. They have since been [deleted](speed-fan-out.md#priority).
128 nodes on 32 cores, `--lanes 500 --runs 40:rate=3`, alternating, on a separate machine:

| | CPU per node and session, ms | Median latency, s |
|---|---|---|
| Earlier cycles | 90, 87, 87, 86 | 1.70, 1.56, 1.63, 1.58 |
| None | 88, 89, 90, 90 | 1.83, 1.80, 1.68, 1.59 |
| Earlier cycles, on a later commit and a contended host | 79, 90, 84 | 5.2, 3.1, 3.0 |
| 10 ms per instance; the host was quiet only in the last run | 68, 78, 63 | 2.2, 2.8, 2.2 |

Lone sessions took 0.58 and 0.67 s with the longer cycles, and 0.48 and 0.69 s without. A node with a processor of its own never sleeps, and gains nothing. The effect on a burst was not measured alone.

**Work of earlier sessions.** A lone session cost 234 ms with cheaters and 202 without, but the first figure also followed a burst. A profile on 8 machines, with a costlier archive at that time,
found about 180 of 382 ms in archiving and precomputing the sessions of the bursts before. Before any burst, with cheaters and a trace of every frame, 1,000 nodes took 226 and 203 ms. That was without the longer cycles.

**Growth with the roster.** 4,000 nodes had cost 1.5 times as much as 1,000, on the same 32 machines. But 1,000 nodes on 8 machines, which is the same density, cost 67 ms per session of ten, where the 4,000 had cost 64.
Seed and commit differed, and a profiler ran. Overload adds probes, late bindings, spare dealings and bypasses, so that ratio probably measures the density more than the roster.
What does grow is the manifest, the number of rounds ([speed-mixing](speed-mixing.md)), and the vector, because the generated lanes have four times as many carriers.

What remains is flat. Signatures and pairings take 22 ms, proofs 12, expansions and fingerprints 10, and the store's thread 8. The goal of 120 needs fewer rounds in the dealing.

## Not tried in the first round

A frame costs its two ends about 0.1 ms. Dropping the 45 `ViewNotice`, `Finished` and `GossipOffer` frames would save at most 5 ms, and they are the recovery paths around paused members.
In a calm burst, the 14 ms per session before the close are mainly the submission (7), the store's and the archive's threads (up to 4), the witness (1.5) and the announcement (1.2).
