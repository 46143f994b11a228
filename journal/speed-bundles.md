# Bundles, and replicas that are known to run

## Problem

On 1,000 nodes at 1ae10b34, 40 sessions took 0.60 s from the manifest to the median member's totals, and 0.18 s more to its stored result. With a fifth paused they took 2.4 and 0.4 s.
A node spent 111 ms of CPU in that time, and a lane-mask holder over twice as much. Each member ran a filter per session and value, and each holder exchanged frames with all 8 groups at each step.
Before the manifest, a holder also sent about 130 polls. Their verdicts came too late, so a fifth paused still cost timeouts at every step.

A model made the arguments. Unless stated, figures are the p99 in ms of `python -m benchmarks.summation --sessions 40 --lanes 4500 --members-per-core 4`, with 1,000 simulated members and 5% paused.
A one-off wrapper set the costs to those of the cluster's profile: 80 µs per frame and 4 ns per byte at either end, and 1.3 times the measured CPU time. The vectors have V = 1 MB together, like the burst's.
The host was busy, so repeated runs differ by about 10%.

## Limit

| Resource | Need | Time |
|---|---|---|
| Hops | 7 | Under 10 ms in one data center |
| All processors | 1.6 MB per member, sent and received | 50 ms at 4 members per core |
| A replica's processor, with k bundles | The steps follow each other. Along the path, replicas receive about 35 V/k and send 28 V/k | 65 ms at k = 4, and 20 ms of decoding |

So fewer bundles save frames, and more bundles shorten each replica's serial work.

## Design

- **Bundles.** The sessions of a manifest form about 4 vectors, each with its own replicas. A small roster has up to 8, because its groups share their links anyway.
- **Reporters.** A snapshot certificate has an unsigned bit per holder that had reported. All members see the same bits in the manifest, and put groups with 6 reporters first, and reporters first among the sources.
  Nobody polls before the manifest, and a reporter acknowledges no subscription. False bits cost timeouts, as absent members did before.
- **Unmasked stages.** A lane-mask holder gets each stage's unmasked values from its replicas, instead of the masked total and the masks. They are parts of the totals, pass the same filter, and the holder still derives the positions itself.
- **Splits.** A bundle needs all its sessions. If a shard's holders report that they lack a read quorum, or after four stall timeouts, each session is also summed alone. A member follows once 3 members of one group have split.
  Both sums of a session have the same summands and positions. So no safety rule changed, and no model.
- **Late sources.** A quarter of a round trip after the quorum of digests, a source without a digest is replaced, unless it has announced an upload.

## What each change gains

| Change, cumulative | Time | Frames per member |
|---|---|---|
| None | 477, 514, 485 | 185 to 196 |
| One bundle, by the group that signed the snapshot; unmasked stages | **625** | 53 |
| 2 bundles | 454 | 72 |
| 4 bundles | 369, 339 | 117 |
| Reporters in place of polls and acknowledgements | 346, 333, 340 | 68 to 73 |
| The same with 3 bundles; with 8 | 347; 343 | 61; 144 |
| Late sources, on a less busy host | 280, 313, 304 | 78 |

The first and the fifth row alternated, with three seeds. The simulator's CPU time per member fell from 35 to 43 ms to 15 to 18, and the bytes by 7%.

| Case | Before | After |
|---|---|---|
| A fifth absent since the close | 735, 526, 721, with over 12,000 failed groups | 422, 332, 381, with none |
| An eighth of the machines three times slower | 1,004, 1,069, 1,117 | 794, 703, 740 without the rule for late sources, and 556, 474, 537 with it |
| One session: time; frames | 159; 78 | 150; 27 |

These cases have 2,000 lanes and no processor time, and ran once or twice.

| Case | Before | After |
|---|---|---|
| 80 ms round trips | 433 | 428 |
| A quarter pause 10 ms after the manifest | 1,507, 1,927 | 1,424, 1,827 |
| 20 Mbit/s: 9, 24 and 100 members | 6,077; 3,271; 2,821 | 5,728; 3,129; 1,957 |
| 20 Mbit/s: 1,000 members | 2,087 | **2,985**. It was 2,146 if no report came late, because the reporters do all uploads |
| 400 members, 2 of each group withhold their payloads | 1,210 | 1,209 |
| The same 2 report and then send nothing, and 5% are paused | 3,008 | **3,871** |

**The result certificate** was forwarded in the job that stored the batch, and frames leave only between jobs. So each hop of its flood waited for 13 ms of CPU, on a core that three others shared. That is the profile's figure, and the gain was not measured alone.

## On 1,000 nodes

One series each of cb1df0fc and of release 0.5.0, on the same machines, which lost 13% of their time to their hosts. **That commit lacks the rule for late sources and the distinct replacements below, and no cluster has run them.**

| Median from the manifest to the totals, s | 0.5.0 | cb1df0fc |
|---|---|---|
| 40 new topics | 1.18 | 1.05 |
| 40 with history, which took two slots at cb1df0fc | 0.73 | **0.74** |
| One session | 0.17 | **0.18** |
| 40 with a fifth paused | 2.36 for 1ae10b34, on faster machines | 0.95 |

So the paused case gained, and **the plain burst did not**, although its update frames halved and its decodings and failed groups fell six- and tenfold. The goal of halving this path is missed.
For new topics, the summation's handlers and the writes fell from 32 to 27 ms per node. TLS handshakes rose from 8 to 11 ms, because a replaced group has no standing links to the other shards.

*Wrong guess:* nearly all running holders report before the certificate. The number of handshakes suggests three quarters (estimated). Then 40% of the groups are replaced, and each fell back to the next complete one, so bundles piled up.
Replacements are now distinct. With a quarter of the reports late, an eighth of the machines three times slower, 3,500 lanes and 1.5 times the costs above, two seeds gave:

| | Median | p99 |
|---|---|---|
| Before bundles | 1,444, 1,677 | 1,835, 1,912 |
| cb1df0fc's rules | 859, 1,077 | 1,137, 1,226 |
| With late sources | 683, 782 | 1,086, 1,032 |
| And distinct replacements | 643, 507 | **1,265**, 749 |
| The same without late reports: 4 bundles; 8 | 760, 651; 1,606, 887 | 847, 859; 1,655, 1,225 |

The simulator thus predicts a gain for cb1df0fc that the cluster did not show. It has no handshakes, no stolen time, and none of the engine's other work.

## What failed

- *Wrong guess:* one bundle is best, since frames dominate. It had a quarter of the frames, and was slower than before: one replica then handles 27 MB. At 20 Mbit/s it took 5.9 s instead of 2.1.
- Replicas detected slow uplinks from the gap between digests and shares, and split the bundle. That gave 2.2 s at 20 Mbit/s, but 4 bundles made it unnecessary.
- The signers of a snapshot are one group that is known to run. Four bundles need four.
- Without acknowledgements, a reporter first got the upload allowance of a peer that has answered. A quarter that paused after the manifest then cost 2.6 s.
- With 9 members at 20 Mbit/s, replies to polls waited behind payloads, and whole groups counted as failed: 10.6 s. An update now announces the payloads that follow it.
- Other replicas for the lane masks than for that shard's sum gave 276 to 355 ms, against 298 and 303 without.

## What stands in the way

In the simulator, the median times are 13 ms for the shares, 72 for the shards' sums, 95 for the last state, 120 for the counts, 195 for the other lane masks and 245 for the totals. Each step is mostly one replica's bytes.
The lane masks cost the most: a replica receives 21 unpacked shares, because they must open by position.

A lone session takes 25 ms per hop on the cluster, with hardly any bytes. That is waiting for a core or for the host, and it bounds a burst too.
Reports that arrive after the certificate are lost to the choice of groups. A coordinator that merged later bits would save most replacements and their handshakes. That was not built.

After the totals, every member spends about 45 ms, which is 0.18 s at 4 nodes per core. In the profile, 14 ms store the outcomes, 6 read session records, 5.5 build and hash the openings, 4 answer the benchmark's queries, and 3 each verify the certificate and log.
No item is large. Of the first, 4.6 ms read each announcement and history again. Those reads remain.
Histories, deletions and collections take 411 ms per node, but start 1.5 s after its result.
