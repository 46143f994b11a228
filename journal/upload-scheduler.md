# Shares start a few at a time, and control frames pass them

## Problem

A dealer gave all its shares to the kernel at once. Its 32 connections then shared the uplink, so every share blocked its link until the whole upload ended.
These are the one-way delays of the small frames of release 0.6.0 in a burst of 64 nodes, with 20 Mbit/s and 60 ms ([method](link-benchmark.md)). The machine was overloaded, which adds to every row.

| State of the link when the frame was sent | Frames | Share of all delay | Median, s | p99, s |
|---|---|---|---|---|
| Nothing unsent: distance, the router's queue and the receiver | 92% | 43% | 0.05 | 0.6 |
| Earlier frames unsent in the kernel | 6% | 41% | 0.8 | 4.7 |
| Earlier frames in the node's own queue | 1% | 15% | 2.4 | 6.8 |
| Recovering from a loss | 0.3% | 1% | 0.3 | 1.4 |
| No connection | None | | | |

So the same link's shares caused over half of the delay. I had expected losses and cold connections to matter more. Standing links leave none cold, and CUBIC lost 3% of the packets. BBR lost 15%.

## Design

- **Two queues per peer.** `Share`, `Certify` and `OffsetReply` are background frames, which later frames may overtake. They keep their own order, because a repeated `Certify` omits what the first one has.
- **`DeliveryQuery` and its receipt are background frames too.** They overtake nothing, so a receipt still confirms every earlier frame, and no frame is repeated while it is only queued.
- **A window over all links** starts whole background frames, oldest first. `TCP_INFO` gives the acknowledged bytes and the round trips, so the wire format is unchanged.
- **The window follows the queueing delay**, not an assumed rate. It competes by loss if the queue is another program's.

## The transport alone

`python -m benchmarks.transport.control_delay`: 4 senders each queue 2 shares of 230 KB for 32 peers. The cells have the range of three runs, 0.6.0 first, at load averages of 50 to 130 on 32 cores.
Runs of 0.6.0 alternated with the scheduler's, but most rows repeat the scheduler's runs after its last tuning.

| Links | Small frames: median, s | Their p90, s | p99 of the last shares, s | Limit, s | Dropped |
|---|---|---|---|---|---|
| 20 Mbit/s, 60 ms | 1.9–2.1 → 0.10–0.11 | 4.6–4.9 → 0.5–0.6 | 6.5 → 6.3–6.4 | 6.1 | 6% → 0 |
| With BBR | 0.9–2.0 → 0.08–0.10 | 4.4–5.0 → 0.3–0.4 | 7.0–7.4 → 6.9–7.2 | 6.1 | 3–9% → 1% |
| 20 to 160 ms, 4 peers paused | 1.5–1.7 → 0.09–0.10 | 4.4–4.5 → 0.5–0.6 | 6.4–6.5 → 6.5 | 5.3 | 6% → 0 |
| 17 members, all sending | 2.0–2.2 → 0.09–0.10 | 4.9–5.0 → 0.5–0.6 | 6.6–6.8 → **6.8–7.3** | 6.1 | 1% → 0 |
| 3 Mbit/s, 17 members | Not comparable → 0.15 | 3.9–4.9 → 0.7–1.1 | 10 to 15 of 64 missing after 20 s → 10.9–11.2 | 10.2 | 9% → 3% |
| Another program fills the uplink, first burst | 1.6–1.7 → 0.25 | 5.0–6.5 → 2.2–2.3 | 6.9–10.3 → **11.3–11.6** | 3.1 | 1% → 1% |
| 1 Gbit/s, 60 ms, a process's first burst | 0.1–0.2 → 0.03 | 0.4–0.6 → 0.2 | 0.7–1.0 → **1.3–1.4** | 0.1 | 0 |
| Its second burst | 0.04–0.09 → 0.05–0.13 | 0.3–0.5 → 0.3–0.4 | 0.6–0.9 → 0.7–0.9 | 0.1 | 0 |

The bold cells are its costs. It also takes about 25 ms of CPU per second of upload. A node that waits for a core cannot refill its window: at a load average of 190, the row with 17 senders took 10 to 14 s instead of 8 to 9 s.

## A burst

| Set-up | Figure | Without | With |
|---|---|---|---|
| Simulator, 64 members, 3 seeds (`benchmarks.alternatives.upload_order`) | Median acknowledgement, s | 8.5, 8.3, 8.7 | 7.0, 6.9, 6.7 |
| | Last one, s | 10.2, 10.8, 11.7 | 11.9, 8.0, 8.7 |
| 24 nodes, 20 new topics, 5 concurrent pairs | Median acknowledgement, s | 13, 23, 14, 16, 17 | 14, 21, 14, 11, 13 |
| | Last one plus the close, s | 33, 40, 27, 27, 26 | 24, 37, 25, 20, 24 |
| 48 nodes, likewise, 2 pairs after the last tuning | Median acknowledgement, s | 17, 20 | 15, 19 |
| | Last one plus the close, s | 27, 31 | **34, 36** |
| | Lane masks complete, s from the close | 2.7, 1.0 | −7.5, −8.3 |
| 256 machines, 40 sessions | Median acknowledgement, s | 21.6 | 20.6, 20.7, 21.2 |
| 16 nodes on loopback, 10 sessions, 3 pairs | CPU per node and session, ms | 166, 148, 157 | 176, 130, 141 |

The nodes of those pairs awaited a core for 30 to 80% of the time. Three further pairs of 48 nodes awaited one for 60 to 70%, and their median acknowledgement was 8 to 21% later with the scheduler.
In two of them the summation's hedges multiplied its bytes on both sides, and the close took 107 s instead of 44 s, and 67 s instead of 59 s. Those three and the pairs of 24 precede the last tuning.
The 256 machines ran it with CUBIC, before the last tuning, and with other commits than the run without it.

**So control frames are 20 times faster during an upload, but no run on node processes shows a reliable gain for a burst.** Its uplinks still idle for over half of the time. After its quorum, a dealer waits about as long again for the last holders, and only then sends its proofs.

## What failed

| Attempt | Result |
|---|---|
| A fixed window of 250, 400, 600 or 1,000 KB | The upload took 10.4, 8.0, 6.8 and 6.3 s. Slow start needs 4 round trips per share, so the window must be several times the bandwidth-delay product |
| Scheduling every large frame ("Start large frames a few at a time") | The summation's hedges expect a sender's payloads to arrive together. In one run with 24 nodes, they doubled, and the close took 9.1 s instead of 6.7 s |
| Taking a link with over 10 segments in flight for one with a fresh round trip | With BBR, a link that had just started always hid the queue, and 6 to 13% of the packets were dropped |
| A target of 15 or 30 ms for the queue | Acknowledgements wait at the peers' routers too. 17 senders took 11.5 and 7.7 s |
| Equal ranks for frames that are queued together | A link sent its second share before the others' first, so the first sharing ended last |

Not built: `TCP_NOTSENT_LOWAT` and a second queue without the window, because neither lets a frame pass a share that has begun. So the two parts were not measured separately.
Choosing the congestion control gains nothing: 0.6.0 uploaded faster with CUBIC, which is the usual default.

## Limits

- Light members, tunneled frames and systems other than Linux are not scheduled. Neither is a link with a round trip under 2 ms at its handshake, which includes one through a local TCP proxy.
- A frame that has begun still blocks its link: about 0.5 s for a share at 20 Mbit/s.
- The simulator's links keep the order of all frames. `tests/faults/test_overtaken_frames.py` runs its fault schedules with overtaking.
