# The realistic burst

**Superseded in part:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharded-engine.md](sharded-engine.md).

## Problem

Release 0.2.0 took 7.8 s for a calm burst, but real markets are not calm. With 1% new lanes, ten topics with rising lanes, two new topics and four prices, it took
30.6, 36.0 and 34.8 s: half of the sessions needed further passes, and each pass was a whole batch with about 89 hops. Half of a batch's time was waiting for particular members.

All runs here have 1,000 processes on 32 machines with 8 cores, 5% paused and 2% cheating. [docs/performance.md](../docs/performance.md) has the method and the current figures.

## What each change gained

The changes were measured in the order of the table, with one or two runs each. p99 in seconds:

| State | Realistic | Calm | New topics | One session | Entry |
|---|---|---|---|---|---|
| Release 0.2.0 | 34.8 | 8.7 | 31.8 | 4.0 | |
| With one chain and one pass | 9.6 | 17.4, with a retry | 43.1 | 4.7 | [chain](chain.md), [one-pass](one-pass.md) |
| With the new dealing and mixing too | 10.7 | 6.5 | 19.5 | 2.0, 2.4 | [dealing](dealing.md), [verified-mixing](verified-mixing.md) |
| With a shorter report deadline, measured round trips, inputs encoded at submission and histories written after the result too | 5.4, 5.8 | 4.1 | 14.8 | 1.5 | [clock](clock.md), [archive](archive.md) |

- One pass gives the largest gain, and makes new topics slower: their vectors are four times as long.
- The dealing could not be measured without the mixing. A merge of the new dealing with the old mixing did not finish a burst. Their entries have simulated figures for each alone.
- The last row mixes four changes. Writing the histories later cut the time from the certificate to the stored results from 1.3 to 4.8 s to 0.25 to 0.39 s, on 100 overloaded nodes.
- A wrong guess: that fewer hops and bytes would show at once in the realistic burst. They did not (9.6 to 10.7 s), as long as the coordinator's deadline
  and the work after the certificate stayed. Only a timeline of phases from separate machines showed that.

## Against release 0.2.0

Three groups of 32 machines ran at the same time. Each ran commit bd215dd and then the release, with seeds 81, 82 and 83.

| p99, s | bd215dd | Release 0.2.0 |
|---|---|---|
| Realistic burst | 5.0, 7.3, 6.8 | 53.7, 36.2, 36.0 |
| New topics | 15.1, 14.9, 15.6 | 37.2, 52.4, 34.0 |

These are slower than the last row above, as are the calm burst (4.8 s) and the lone session (2.2 s). In between, the overflow fix made the vectors 8% longer and the deadlines changed for outages.
The machines were also more, and their speed varied: the fastest burst took 34 ms of CPU, the others 41. The causes were not separated.

## Guests, folded vectors and a faster prover

Each row is one start of the machines, and includes the rows above it. The first three traced every frame, which costs CPU. No row isolates one change; the entries have the figures of single changes.

| Commit | Main changes | Realistic, s | CPU, ms | New topics, s | One session, s | A quarter stops, s |
|---|---|---|---|---|---|---|
| 29a02d3 | None | 7.1, 5.1 | 47, 39 | 15.1 | 1.7 | 16.2 |
| d6ca64b | [Guests](guests.md), the two rules below, [early values](speed-mixing.md), the [prover](speed-session.md) | 5.2, 4.8 | 37, 39 | 13.6 | 1.8, 1.9 | 11.2 |
| 98e0f0c | [Folding](folding.md), statistics kernels, shorter hedges | 4.7, 4.7, 4.9 | 31, 37, 37 | 7.6 | 1.8, 1.5 | 9.1 |
| 1669691, on three groups | Scheduler cycles from the first instance, a deadline that grows with the spread of the reports | 5.2, 5.6, 5.5 | 33, 34, 35 | 8.7, 7.7, 7.4 | 2.1, 2.5, 2.1 | 10.8, 11.5, 10.7 |

**The last row is slower, and the cause is open.** A lone session deals as fast as before, but agrees in 1.0 to 1.4 s instead of 0.7 to 0.9, and mixes in 0.4 to 0.65 s instead of 0.2.
The deadline can explain only the first. The cycles (eaf3113) are the only change that touches the mixing, and no saving in CPU shows. The other suspect is the network:
both times that 96 or more machines ran together, the figures were worse than on 32 or 64. Three alternations of 125 nodes on one host varied more within a commit (0.55 to 1.1 s) than between commits.
The next step is to alternate eaf3113 and its parent on one group of machines.

A trace of every frame gave two small rules:

- **A large batch waits longer for further closes.** Both slow bursts above 7 s had split into slots of 29 and 11 sessions. In the traced one, an organizer's closes were 0.25 s late and the proposer waited 0.15 s.
  It now waits 0.01 s more per waiting session.
- **The coordinator waits for further prepare votes in proportion to the evidence that they save,** one round trip per 20 vertices. Before, nearly all votes arrived in 0.1 s but the certificate left after 0.2 s, or 0.7 s in an outage.
  Two bursts afterwards took 0.10 and 0.19 s. The rule replaced a halving test, an exempt share and polls.

It also showed that the last honest entries reach the coordinator 0.2 to 0.5 s after the 95th percentile. The rest of the wait, up to 0.7 s, is for cheaters and members that have just paused.
A victim of two cheating neighbors looks the same, so the deadline was not shortened.

## What failed, and what is left

- **Earlier polls** (16eabdd, reverted). The coordinator polls late members once per round trip, which is 0.6 s after the peak. Polling as soon as 5% were missing sent the polls 0.6 s earlier, relative to the reports.
  With the same seed, p99 went from 7.6 to 9.8 s (calm: 4.8 to 5.5 s), and the calm burst counted 99.0% instead of 100%. Answers over the 60 new connections took 0.35 to 0.7 s in the median.
  I suspected lost SYNs, but handshakes were waiting behind long jobs. Polls over standing links are untried.
- **Three sessions a second** saturate 256 cores; see [sustained-load](sustained-load.md).
- **Counting 99.8% in every run** failed in 2 of the last 30 runs without an outage: 99.78% with 80 ms round trips, and 99.73% in the first period of 40 prices. Most of those members missed the deadline.
- **A lone session** costs 197 to 245 ms; see [speed-lone-session](speed-lone-session.md).
- **One session every 2 s** took 3.0 s on bd215dd, and was not measured again.

## Roofline

The realistic burst adds one vector of about 155,000 field elements, or 0.62 MB. In the runs of the first table's last row, before folding:

| Limit | Work | Floor |
|---|---|---|
| Processors | 0.72 CPU-seconds per node after the close, and 0.91 with the machines' tunnels; 3.7 live nodes per core | 2.7 s; 3.4 s with the tunnels |
| Network | 9.9 MB per node, of which 5.4 are dealings and 2.7 cluster sums and states | Within the processors' figure here. 4 s on a 20 Mbit/s uplink |
| Hops | A lone session has the same ones | 1.5 s, of which 0.8 is processor time |

The dealing, from 0.15 to 2.2 s, saturates the machines. From the 95th percentile of the entries to the proposal they are nearly idle for 1.4 s: the coordinator waits for honest members
that cheating or paused neighbors have delayed. A shorter wait excludes those members. The mixing takes 0.8 s, and the certificate and the stores 0.4 s.

A profile of a node is flat. Its largest items, as shares of the main thread, are the verification of dealings (10%), submissions (9%), histories (6%) and receiving frames (5%).

## Designs that were rejected without being built

The figures are model-made estimates.

| Design | Gain | Reason |
|---|---|---|
| A committee of 32 gets shares of every pad at submission | A burst in 3 s, one session in 0.4 s, absent submitters counted, far less code | Any 13 of the 32 can decrypt all inputs, and each needs a link to everybody. The product would have a server and no neighbor masks |
| Long-lived mask keys, with entries certified at submission | Absent submitters counted | Each correction reuses the blinding of a mask. With a quarter absent, 98% of the sessions contain an entry that nobody can open |
| Holders keep the pads, and masks are not secret-shared | Fewer rounds | A pause during the attempt ends it, in 19 to 56% of them. Removing a slow member's masks afterwards reveals parts of its input |
| Key-homomorphic masks | Only keys are shared | A key has 2,048 elements, about one session's vector, and the error term doubles the vector's length |
| Every holder can prove a dealer's fraud | A shift risk of 0.0005 per session | The dealer can wait until its honest holders are paused, which gives 0.15 over 1,000 sessions |

## Counting a paused member

About 95% of the submitters are counted, because the paused ones are not. The new dealing needs no dealer after its entry is certified, so a member could deal when it submits.
That gives up the shared slot, since the sessions of a slot are not known then. Each session would cost a lone dealing: 0.47 MB instead of 0.14, and several times the processor time.
Each correction would need new masks from all neighbors. Holders would be chosen days before the opening, so the failure of long-lived keys above returns. It is not built.
