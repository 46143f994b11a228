# Batches

**Superseded in part:** seals, turns and per-organizer batches gave way to [chain.md](chain.md), and passes to [one-pass.md](one-pass.md).

Forty sessions of 2,000 lanes took 21 s and 87 ms of CPU per node and session. One session with the data of 25 took 6.8 s and 30 ms per 2,000 lanes.
So sessions that close together should share one run of the protocol, an *instance*. The vector is the easy part ([batch-vector.md](batch-vector.md)).
This entry is about who decides which sessions those are, since any organizer may cheat, and since two overlapping instances would give a session two results,
whose difference reveals an input.

## Who fixes the batch

| Option | Safety | Why not |
|---|---|---|
| The organizer signs the batch. Members bind each session to it, and vote to abort if they see two | Needs a second kind of certificate that releases bindings | An abort races with the manifest, so it needs consensus anyway. Organizers cannot share a batch |
| One replicated log of closes, cut into batches | Simple | One more agreement, about 0.4 s, before any work starts; and one global sequence that every restart must catch up on |
| Each close names a batch number. A batch runs as numbered instances, and each instance has one consensus | A member keeps the first close that it sees, and leaves an instance only with its certified result | Chosen |

The third needs no agreement on the composition before the work. The *consensus ID* is the batch number and the instance's index. The *instance ID* adds a digest of
what the member thinks is in it. Dealings and manifests name the instance ID, so a manifest needs a quorum with the same view. Members with different views still share the
consensus, and decide there to open nothing. That decision is also the retry for absent members, and the next index is also the second pass of a first period. One mechanism
replaced four: abort, refusal, retry and passes.

The *seal* is only a hint that says when to start and with which sessions. Losing or forging it costs a timeout, never safety. Leaders derive from the batch number and
the index, and not from the composition, which an organizer could vary.

Wrong guesses:

- I took a session's history for a local fact. It is not: a member may have fetched last month's result or not, and two bands give two layouts. Now the close names the history,
  a member uses a newer one only if it had that at the announcement, and the digest covers the choice.
- Two organizers both claimed the alliance's first session, which has no noise. Members disagreed on which one it was, and every retry repeated the disagreement.
  Now at most one session of an instance has the flag, chosen in the batch's order.
- An outcome first carried the manifest's certificate, which lists the whole batch. Members now sign one digest per session after the sum, which costs 0.15 s.

## One batch per organizer was not enough

The first version numbered batches per organizer. It met the burst and lost the realistic case. 1,000 nodes on 256 cores, 5% paused, 2% cheating, one run per cell:

| 40 closes by 3 organizers over 10 s | Instances | p99, s | CPU per node and session, ms |
|---|---|---|---|
| A batch per organizer | 16 | 22.8 and 23.5 | 85 and 89 |
| Shared batches | 4 | 11.0 | 45 |

An instance costs about 240 ms of machine CPU per node before its first lane, as much as 9 sessions. So the number of instances decides everything else.
Sharing brought one new race: a close that names a batch just after another organizer has sealed it waits for the batch's next instance. An empty seal therefore goes out 0.3 s ahead as a notice.

## What each change gained

The same set-up, without timing cheaters. Bursts of 40 protected sessions with history, two runs each; the first row has exact sessions, whose vectors are shorter.

| Change, cumulative | p99, s | CPU, ms | MB sent | Peak MB |
|---|---|---|---|---|
| Release 0.1.0 | 20.4 to 22.2 | 87 | 1.64 | 90 |
| Batches with one merged proof | 14.2 and 12.0 | 45 and 38 | 1.19 and 1.13 | 150 |
| [Mixing among cluster heads](mixing.md) | 14.0 and 13.6 | | 0.76 and 0.84 | |
| [Seeds instead of share vectors](seed-dealing.md) | 7.7 and 8.3 | 28 and 30 | 0.35 | 113 |

I expected the cluster heads to shorten the burst. They did not until the dealing was cheap, because the machines were saturated by shares, not by mixing.

## Work before the close

The plan was to deal masks and a pad ahead. With seeds, the part of a dealing that does not depend on the input is an estimated 12 ms per batch, under 3% of the batch's CPU.
What remains needs the input or the composition: the difference, the proof and the fingerprints. Doing less than that early would have added a witnessed send and a
pool of single-use pads, so it was not built.

## Timing cheaters

Adding `slow` and `false-load` to the benchmark doubled the burst, although each was within its bound in the simulator. The bounds were per instance, and nothing remembered the cheater.
Second and third bursts of one cluster, with the same seed:

| Change, cumulative | p99, s |
|---|---|
| Without timing cheaters | 7.5 |
| With them | 15.3 and 15.2 |
| A member stays late until its offer arrives. A user waits 6 ticks instead of 18 for a certificate. A source that answers queries in 4 rounds is replaced, and reports name it to the coordinator | 13.8 and 10.5 |
| The source is instead replaced when it alone is missing in 4 rounds, and distrusted when it trails its replacement by 3. The coordinator asks the last members' neighbors at once | 8.0 and 8.5 |

The first rule passed in the simulator and failed on real machines. A query needs two consecutive checks of the same wait, and the cheater's 0.24 s per round fell between them.
It also cleared the cheater whenever any state arrived, however old. The memory does not stop a cheater that stalls once per instance, or that keeps answering
"still dealing"; only the deadlines bound those, and they are set by the slowest honest member that should be counted.

Under load, the wait for certificates was still the cheater's largest lever, since idle ticks hardly advance. It is now 2 ordinary ticks. I argued that this loses no edge, because the
later neighbor uses the earlier one's mask. That fails if the earlier one had not bound the later one's challenge, and one burst omitted 12 healthy members for the privacy rule.
The short wait now applies only to neighbors with a binding.

## The window

40 closes by 3 organizers over 10 s, with timing cheaters, on one cluster:

| Window, s | p99, s | CPU, ms |
|---|---|---|
| 3 | 11.9, 11.4 | 45, 41 |
| 2 | 11.7, 10.9, 10.8, 11.9 | 47, 47, 45, 46 |
| 1.5 | 12.1, 11.7 | 53, 53 |
| 2, with the short wait for certificates | 10.3, 10.6 | 46, 48 |

The optimum is flat: what a shorter window saves, overlapping instances lose. At a steady 3 sessions a second, a window of 2 s kept four instances running, every node reported load,
and timeouts stretched: p99 was 25 s over 120 sessions. A token bucket now lets the first batches go at 2 s and spaces later ones by 4 s.
The first bucket held two tokens, and a close that arrived after its seal took one too. The fourth batch of a spread run then waited 4.7 s instead of 2.7. It now holds three, and only a forming batch pays.

## Roofline, and where the rest goes

Per node and batch of 40, after the close, from the unit costs on a quiet core:

| | ms |
|---|---|
| Fixed cost of an instance ([speed-instance.md](speed-instance.md)) | 130 |
| Seed expansion and fingerprints ([seed-dealing.md](seed-dealing.md)) | 36 |
| Layouts, witnesses, proof and summaries ([batch-vector.md](batch-vector.md)) | 98 |
| 13 MB at 30 ns a byte, tunnels included | 390 |
| Total, an estimate | 650, or 2.5 s of 256 cores |

The machines measure 1,000 ms, or 4 s. The burst takes 7.6, so it is no longer bound by CPU, and more tuning of kernels would gain little. The traces show these waits:

| Wait | Seconds | Option not built |
|---|---|---|
| Grace period, since some member has always just paused | Up to 1.2, partly hidden by the proof | Deal without the late member, and admit it as a guest |
| From the median entry to the last, mostly the neighbors of `slow` | 1.2 to 1.8 | The same: a first attempt with guests need not wait for anyone |
| The first four rounds of mixing, while values of paused dealers are recovered | 1.0 | Open those values with the manifest |
| Each head that pauses later, about one in two seconds | 0.3 to 1 | Two sources per stream from the start, at twice the mixing's bytes |
| A lane-mask issuer that pauses before its last release (inferred in one burst of six) | 3 | Shorter timeouts for the holders |

The worst runs have another cause. When more than 1% of the members are pruned, the coordinator now retries, which costs about 7 s because a retry needs four skipped views. Before that rule and the fix of
the short wait, two exact bursts lost 1.3% and 1.7% of the healthy members; after them one lost 0.45% and one took 18.7 s and half as many bytes again, as a retry would. Why saturated machines lose masks is not established. I suspect that starved
members are marked down once the grace period has ended. The simulator has no shared processors and does not show it.

## Sustained load is not solved

| 3 sessions a second, with timing cheaters | Sessions | Median, s | p99, s |
|---|---|---|---|
| Window of 2 s | 120 | 12.7 | 25.4 |
| With the token bucket and the retry for pruned members, another seed | 360 | 19.5 | 55.0 |

In the second run, the medians of consecutive groups of 45 sessions were 17, 20, 19, 20, 43, 22, 24 and 14 s: no growing backlog, but no slack either. It was not traced. The suspects are the
retries, each of which doubles an instance while others overlap it, and timeouts that hardly advance once every node reports load. So the bucket's own gain is not shown.
A 10-minute run gave no figures. A store grows by about 0.2 MB per session, so the 31 nodes of a machine filled its 8 GB disk after about 1,400 sessions, and two drivers ran out of file descriptors.

On the last code, `0504d0b`, seed 72 gave bursts of 7.8 and 7.5 s, and 11.6 s for closes spread over 10 s.

The next steps, by expected gain:

1. Find why saturated nodes lose masks, with a trace of the failure detector on real machines.
2. Let a coordinator propose a retry in its own view. It now takes four skipped views, 60% of an instance's time under faults.
3. Admit guests in a first attempt. Nobody then waits for a late member, which removes the grace period and the slow neighbors from the critical path.
