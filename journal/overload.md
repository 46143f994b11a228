# Slowing down under overload

## Problem

An endless series of sessions collapsed far below the rate of a burst ([bug](bugs/series-collapse.md)). The goal was 80% of the peak rate at three times the capacity.

On 1,000 nodes at 4 per core, a node has 250 ms a second. An entry costs it 0.84 s whatever its size, and a batched session 0.1 s. So lone entries allow 0.25 sessions a second, and endless batches 2.8.
With one entry every 9 s, 0.33 sessions a second need about three quarters of the processors (computed).

## Method

`python -m benchmarks.overload` offers a series to simulated members. Each received share, evidence or entry costs 30 ms, so that 9 members have the load of a large alliance's holders; their speeds differ by up to 50%.
`--uplink-mbit 20 --lanes 4000` uses slow links instead. The figures are single runs, and seeds differ by about 20%.
The benchmark's defaults were once 16 members and 40 ms, which is 2.4 times the load; they now match this page.

## Completed against offered load

Sessions per second over 120 s, each weighted by the share of the members that it acknowledged. In parentheses: refused of accepted sessions; median seconds from the close to the last member's result.

| Offered | Slow processors, 0.5.0 | Now | Slow uplinks, 0.5.0 | Now |
|---|---|---|---|---|
| 0.33 | 0.25 (5 of 40; 30) | 0.32 (0 of 40; 9) | 0.33 (0 of 40; 0.8) | 0.33 (0 of 40; 0.8) |
| 0.55 | 0.30 (16 of 66; 56) | 0.34 (0 of 47; 14) | 0.31 (24 of 66; 26) | 0.55 (0 of 66; 7) |
| 0.8 | 0.23 (63 of 96; 59) | 0.35 (0 of 47; 12) | 0.32 (55 of 96; 70) | 0.41 (3 of 54; 4) |
| 1.6 | 0.26 (98 of 140; 137) | 0.43 (0 of 58; 16) | 0.23 (40 of 192, and 122 unfinished 3 minutes later) | 0.55 (0 of 67; 11) |

Every run now drains within 18 s of the load's end, and a session is open for 17 s. At 1.6, other seeds of slightly earlier code gave 0.40 and 0.46, and 0.49 to 0.56.
**Between the capacity and twice that, 75% of the peak was measured,** because the organizer's rate oscillates.

Those runs understate the spread. Seeds 1 to 4 on slow processors, at the commit of the table and after the later fixes of entries, show no regression:

| Offered | Completed: `aa849cf9`; later | Missed inputs | Slowest result, s |
|---|---|---|---|
| 0.55 | 0.34 to 0.39; 0.31 to 0.41 | 8 to 25%; 8 to 22% | 25 to 115; 24 to 110 |
| 1.6 | 0.40 to 0.46; 0.35 to 0.49 | 7 to 23%; 7 to 20% | 31 to 71; 24 to 112 |
| 0.55 for 90 s, with 16 members and 40 ms (seeds 1 and 2) | 0.26 to 0.27; 0.25 to 0.27 | 19 to 22%; 18 to 20% | 40 to 54; 74 to 78 |

Seed 2 has the highest losses at both commits. Its organizer accepts a third more sessions than the others.

| Real nodes, one run each | Before | After |
|---|---|---|
| 24 on 3 cores, `30:rate=1`: p99 to the result; answers 409 or 503 at the close | 27 s; 69 | 15 s; 6 |
| 32 on 5 cores, `16:rate=0.33`: p99 | Not run | 3.0 s |
| 48 on 5 cores, the same, which needs 120% of the cores | Not run | 12 and 15 s, none refused |
| 12 on 3 cores, `120:rate=3`: refused | [0 to 50](speed-overload.md) | 12. That benchmark closes a late announcement on time |
| 1,000 nodes, 40 files at once: p99 of the acknowledgements; with new topics | 13.2 s; 27.3 s | 10.8 s; 20.3 s |
| Their answers 503 from running nodes | 0; 410 | 0; 212 |
| 1,000 nodes, one session: p99 of the rush's acknowledgements | 0.36 s | **1.3 s** |

The runs on 1,000 nodes also had other changes. There, `60:rate=0.33` did not collapse, but [its p99 was 23 s](where-the-time-goes.md#the-series) in a later run.

## What each change gains

16 simulated members with 25 ms per frame, at 0.33 sessions a second for 90 s. Each row omits one change of the first version.

| Version | Close to result, median; maximum, s | Missed inputs of 480 | CPU, s |
|---|---|---|---|
| The code before | 34; 65 | 81 | 92 |
| All changes (second seed) | 5.7; 13 (8.4; 16) | 4 (23) | 62 (74) |
| Without the pacing | 14.5; 27 | 53 | 87 |
| All members end their pacing together | 6.7; 17 | 18 | 65 |
| Jobs get 4 ms per iteration of the loop, not as long as they have waited | 14.6; 39 | 34 | 73 |
| Further lane-mask dealers ignore the load | 9.0; 32 | 33 | 76 |

These were not measured alone:

- An owner has one dealing at a time, and a retry continues a whole batch.
- A `QueueProbe` measures how long the evidence waits at the verifiers, and their timeout and the issuer's follow it. That replaces the estimate of the evidence's upload, and the halving of batches.
- A `Register` is repeated only after its previous copy has arrived.
- A close waits only while its own session has late entries. Before, any backlog delayed every close by 20 s.

Without the [throttle](../src/peermean/protocol/chain/announcement_throttle.py), 12 members completed 0.86 of 1.3 offered sessions a second, and 0.31 of 2.6.
Different lane-mask dealers for shards that overlap raised the capacity on slow uplinks from 0.40 to 0.55.

## What failed

- **Pacing alone changed nothing.** A saturated member ran no jobs, so it opened no session and refused its shares. It also fetched each missing share from all 6 verifiers.
- **Lane masks that yield until the freeze** then delay that session's snapshot. They are now paced like entries.
- **Pacing every slow entry** made sessions that await each other's acknowledgements take 11 s instead of 4. It now needs an admission during a live call.
- **Refusing announcements only during the overload** let 37 to 52 follow at once when it ended.
- **The organizer's own entries understate the load,** because lane masks and closes come later: 40 of 63 sessions were refused. It now also counts the sessions that lack an admission or lane masks.
- **Counting every overdue session** let a rival block all announcements, as a model-made review showed. Only own sessions count, after their grace period, and one announcement per 30 s always passes.
- **A longer wait for late receipts** saved no offsets on 1,000 nodes (4.4 MB of evidence per node both times), so most are probably for paused holders. It remains only for long uploads, where an issuer was otherwise replaced.
  It may be the cause of the slower rush above; that was not measured again.
- **A faster end of the throttle,** which also outlasts a mere outage by minutes. Doubling its rate every 10 s, from 30 s after the last overload, changed nothing on slow processors.
  On slow uplinks it let 22 sessions through in 17 s, and 6 were refused with their inputs (seed 1; 226 completed inputs instead of 368).
- *Wrong guess:* a burst's two attempts per member were two entries. The first ends before any share, and holders registered 1.3 entries per member, with the rush. New topics do exceed one batch.

## What stands in the way

- At the capacity of slow processors, 7 to 25% of the inputs still miss their close. A holder sees only its own delay and the arriving shares, and no reports of slower members.
- A close still restarts a batch whose shares have left. A frozen holder's receipt would be as safe as a promise, but would let a cheater certify an input after the close.
- The throttle needs several seconds to see a load, so sessions that are announced together and close within seconds are still refused (`tests/open_bugs/test_lost_sessions.py`).
  An organizer that submits nothing sees only its overdue results, 10 s after their closes.
- The burst's acknowledgements have a median of 4.4 s, because 320 members share the holders at a time. A failed issuer at least doubles that.

## With a request queue

Requests no longer end after 20 s, but 12 nodes at 10 Mbit/s still had accepted sessions refused. A trace of each holder's freeze showed two causes.

- **The holders froze 20 s after the close, with their own requests still queued.** They now wait for up to 120 s once an entry has ended since the close. Otherwise the cause may be an outage, and they wait 20 s and their own upload.
  A request on a full uplink can look blocked, so a holder that has begun to wait continues while its own request is queued. Nine members at 1 Mbit/s with sessions 0.3 s apart then had none of 13 refused, instead of 11.
- **The throttle's rate oscillated,** and ended minutes after a mere outage. It is now a window: after a refusal, at most six own sessions may lack their admission, their lane masks or the organizer's entry.

Simulated, at about ten times the capacity for 150 s; completed sessions per second (missed inputs; slowest result, s):

| Throttle | Slow processors | 12 members at 10 Mbit/s |
|---|---|---|
| The rate | 0.41 (28; 43) | 0.30 (29; 63) |
| The rate, doubled every 5 s from 30 s after an overload. It lacks the last rule of the close | 0.40 (195; 161), over 200 s with seed 2 | 0.25 (169; 64), and 10 of 51 refused |
| **The window**, seeds 1 and 2 | 0.48 (0; 21) and 0.55 (28; 14) | 0.26 (29; 60) and 0.27 (17; 58) |

On slow uplinks the window accepts 13% fewer sessions than the rate did. The doubling let a flood through whose announcements reached the members after their closes.

`python -m benchmarks.overload_nodes`: 12 node processes for 150 s, one run each, on a shared host at a load average of 70 to 150. No session was refused, and every acknowledged input was counted.

| Case | Offered | Completed | Missed inputs | Slowest result, s | A lone result before; 30 s after, s | Memory; disk, MB |
|---|---|---|---|---|---|---|
| 10 Mbit/s, 4,000 lanes | 0.25 | 0.25 | 0 of 468 | 17 | 1.9; 1.4 | 223; 44 |
| | 0.33 | 0.23 | 1 of 420 | 40 | 1.6; 1.4 | 224; 42 |
| | 0.8 | 0.26 | 3 of 480 | 43 | 1.9; 1.5 | 230; 45 |
| | 2.7 | 0.28 | 0 of 504 | 38 | 1.8; 1.4 | 231; 54 |
| One core, 2,000 lanes | 0.33 | 0.25 | 1 of 456 | 27 | 1.6; 1.1 | 206; 24 |
| | 10 | 0.32 | 1 of 588 | 26 | 1.5; 1.3 | 211; 29 |

Other processes shared that core, twice as many in the first of its rows. So those rows show no collapse, but not the peak rate.

*Not built:* reports of late requests to the home shard, as in a grace period. They would save the slowest members' inputs, but a member that pauses after its report would delay the close of a burst.
A backlog of over 120 s, or an organizer that ignores its throttle, can still have a session refused.
