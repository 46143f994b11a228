# Timeouts

The first four sections describe the logical clock of release 0.2.0. [Measured round trips](#measured-round-trips) replaced it.

## Problem

Users set no timeouts, and overload must delay a session rather than exclude members. Latency jumps by a factor
of 1,000 when a burst starts, so a timeout estimated from past round trips is wrong exactly when it matters.

## Options

| Option | Outcome |
|---|---|
| Multiples of a smoothed round-trip time | Not built. The estimate lags the burst, and a paused process wakes up with every timer expired |
| A clock that ticks when most neighbors have answered a probe | Chosen. It stands still while a member is paused or cut off, and 2 neighbors can neither stop nor hurry it |

## What went wrong, in order

1. **Probes cost more than the session.** The first version probed all 8 neighbors every 80 ms and each replied:
   200 frames a second per node. On one host with 1,000 processes, a session took 41 s and 927 ms of CPU per node.
   I had priced a frame at 25 µs. With cold caches it is nearer 150 µs, because the wake-up dominates.
   Now any frame counts as an answer, only silent links are probed, and rounds take 120 ms, or 200 ms under load.
2. **One slowdown factor was not enough.** Ticks under load counted for a sixth. On 128 machines whose speed differs
   by a factor of 2 or more, the slow ones fell 10 s and more behind in a 40-session burst. Their neighbors ran into
   the 6-tick timeout, marked them late for all sessions, and 13 of 40 sessions were refused by the privacy rule
   "with 0 members absent". Timeouts that exclude, distrust or replace a member now count *idle ticks*, which almost
   stop under load. Retries keep the faster ticks. With that change alone: 0 refusals, 99.97% of live members counted.
   A neighbor could freeze the idle clock by reporting load forever, so reports are believed only for 20 times the
   member's own backlog time, at least 10 s and at most 300 s. At first one unloaded round restored the 10 s, so a
   cheater could toggle its report; now only a period without sessions does.
3. **One failure threshold was not enough either.** Declaring a member down costs it its masks, so the threshold allows for
   queues, and reached about 4 s under load. Mixing is in lockstep and waited that long for each of 2.9 new pauses a
   second. Recomputing a live member's states costs only traffic, so mixing, opening and gossip now act on *suspicion*:
   two missed rounds plus the minimum round trip. Mean time in mixing during the burst fell from 47 s to 22 s.
4. **Suspicion fed itself.** With 200 nodes on a host at a load of 200, each node suspected a peer 106 times per session. Recomputation multiplied the
   mixing traffic by about 12, and latency reached 350 s, although all 100 sessions were exact and counted every live member. Each false suspicion now adds a
   quarter round to the member's threshold, which decays. That overload was not reproduced afterwards, so the gain is unmeasured.
5. A timer set in a callback waited one extra round, so a self-rearming 1-tick timer fired every 3 ticks. Deadlines
   now count from the elapsed share of the round.

## Probe deadlines

The critical path of mixing meets a new pause every 3 to 4 hops, so its time is about the rounds divided by 3.5, times the stall per pause. Suspicion after two missed
rounds took 300 to 500 ms by construction, and the failover then dialed 7 members. Now a silent neighbor is probed after 20 ms while frames are expected, and is suspected when the
probe is overdue against the recent queueing delay. That replaces the backoff of item 4. Links to two-hop members are permanent.

In traces of 1,000 nodes, the median time from a neighbor's last frame to its suspicion was 0.11 s in a single session and 0.2 to 0.33 s in a burst. Neither change was timed alone
end to end. A half-life of 0.7 s instead of 2 s for the delay gave more suspicions and no gain.

Four neighbors that fell silent together stalled three rounds for 3 s each, and every running session waited 8 s for that member. A neighbor now stalls only one round.

## Timing cheaters

Seconds for one session of 60 simulated members, which takes 0.2 s without cheaters. Each change acts on another phase.

| Cheaters | Before | After | Change |
|---|---|---|---|
| `false-load`, one or a maximal placement | 12.2 | 5.1 | Load that at most F neighbors claim has its own credit: 2.5 s plus twice the member's own backlog, at most 10 s |
| One `slow` | 6.5 | 5.0 | The auditor stops waiting for mixing after 16 ticks plus one per round, instead of 140: 4.4 s become 2.8 s |
| `slow`, a maximal placement | 8.8 | 6.5 | The same |
| A `slow` coordinator | 21.1 | 11.2 | Also, a round of votes gets 35% of the view timeout: agreement takes 6.3 s instead of 14.8 s |

One overloaded neighbor cannot be told from one that lies about it, so the credit is a trade-off: a member that falls more than about 3 s behind idle neighbors now loses its masks with them.
Load that F + 1 neighbors claim is believed as before. Relayed levels spend the credit more slowly, so that a member that waits is not excluded by those that wait for it.

Checking a stalled source's excuse with the neighbor that it blames was rejected on paper. The clock's rounds are 1.5 ticks, so a cheater could still take 3 ticks per mixing round unnoticed, which is what it gets now.

## Measured round trips

Probes and load reports were 125 of about 380 frames per node in a lone session at 1,000 nodes. And once the dealing and the mixing waited in proportion to their elapsed time, no phase needed a clock that load suspends.

| Part | Rule |
|---|---|
| Own time | A late wake-up counts for no timer. A timer starts after the job that set it, because that job's frames leave only then |
| Round trip | The recent peak of own stalls and commits, and of 1.5 times the answers of the third slowest neighbor. It has a half-life of 0.5 s, and one sample counts for at most three times the estimate |
| Probes | Only to silent peers: an awaited one after a round trip or a fifth of the wait, and any neighbor after 3 s |
| View timeout | 80 round trips plus three times the member's own dealing time, doubled at each expiry |
| Silent leader | Reported one round trip after its suspicion, plus 15% of the dealing time. The round trip doubles per view, or a long planning job would end every view |
| Relay | Each hop probes the next in the same write, and reroutes on suspicion |

Clock, detector, deadlines and rules went from 742 lines to 318. The figures below come from a shared 32-core host at loads of 50 to 250, so only the counts compare well. Nothing was alternated three times.

| Per node, lone session with 5% paused | Logical clock | Round trips | With neighbors probed after 3 s instead of 1 s |
|---|---|---|---|
| Probe, reply and load frames, 60 nodes | 176, 142, 108 (on 4 cores) | 47, 52, 47, 53 | |
| The same, 150 nodes and a lead of 7 s | | 91, 95, 84 | 66, 42, 48 |
| The same, 150 nodes on 4 cores | | 120, 129 | 37, 41, 42, 42, 40 |
| The same, 1,000 nodes on 256 cores | 125 | 80 | |
| Idle CPU of 70 nodes, ms a second, both clusters at once | | 4.6, 4.4, 5.2 | 2.7, 2.6, 3.3 |

The last gain includes two changes that were not timed alone: the transport skips unused links, and the chain is polled at most twice a second.
With 150 nodes on 4 cores, twelve runs counted every live member, one of them with 80 ms round trips. The median round trip rose to 0.9 s there.

Simulated seconds for one session, three seeds each:

| Case | 40 members | With 80 ms round trips | | Cheater among 60 members | Before | Now |
|---|---|---|---|---|---|---|
| No fault | 0.15 | 1.7 to 1.75 | | `false-load` | 5.1 | 0.25 |
| The proposer pauses at the close, and is also missed in the dealing | 0.75 to 0.95 | 2.2 to 2.45 | | `slow` | 5.0 | 0.55 |
| The coordinator pauses at the first report | 0.59 | 2.1 to 2.2 | | `slow` as coordinator | 11.2 | 7.7 |
| At the first vote | 0.7 | 2.4 to 2.5 | | `stalling-leader` as coordinator | | 3.05 |

The cheaters' rows include the new dealing and mixing.

### What went wrong

1. **The estimate alone does not replace load reports.** Under the old dealing, whose timeouts excluded members, 100 nodes at a load of 150 counted 71 to 95% and took 26 to 51 s; the logical clock counted 99 to 100% in 4 to 11 s.
   The likely cause is that a waiting node is scheduled promptly, and so sees little of the load. The new clock is right only together with the proportional waits.
2. **A quarter of the nodes kept a round trip of 1.5 s,** and sessions took 5 to 14 s instead of 2. The estimate decays toward the smallest sample. Their first samples included the wait for a link, and they never took another, because their neighbors always probed first.
   Such samples are now discarded, and a member with an old sample probes back.
3. **Asking probes.** Two callers asked about all neighbors again and again, and a session had 83 probes per node. They now read the known state.
4. **Busy coordinators were reported.** On 4 cores the round trip had decayed to 0.1 s by the time of the planning, and four of nine runs had skip notices. Hence the share of the dealing time. With it one of three runs had them, whether for a paused or a busy leader is unknown, so its gain is not shown.

### The remaining fixed cost

A `SIGPROF` sampler in 150 nodes put a lone session at 277 ms, before the last column's changes: 111 in jobs, 50 in receiving, 20 in sending, 18 in timers, 11 in the upload, 10 in the writer thread, and 18 in reading the
proportional memory for two scrapes of `/metrics`. No function of ours in the frame path had more than 4 ms, apart from the system calls, so it was not tuned further. In a burst, the work before the close is mostly layouts, witnesses and announcements.
