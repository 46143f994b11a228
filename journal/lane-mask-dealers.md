# Who deals lane masks

## Problem

Release 0.6.0 postponed lane masks for about 20 s after each long share that a holder received, so a burst postponed them until the close. Three dealers per shard then uploaded 41 MB each.
On 64 machines with 20 Mbit/s each, the lane masks were complete 53 s after the close, and the results 2 s later.

## Design

- An organizer's consecutive sessions take consecutive groups. A hash of the session ID would give one group 8 or 9 of 40 sessions, instead of 5 or 6 (computed).
- A small alliance uses only as many groups as give each member one dealing. That is one rule for all sizes. Sessions under 1,024 elements keep the first group.
- A dealer yields only to its own uploads, as an owner or an issuer: for up to 30 s, or until the session closes.
- A further holder counts only its idle time. It replaces a dealer that is down at once, and a running one after twice the time of the first mask. Three running dealers include an honest one, so that mask comes. That time [excludes its dealer's wait](office-links-review.md).
- A member deals one mask at a time, sized for 1.5 s.

Protocol 6 keeps the first group, so that nodes of both releases expect the same dealers. No frame and no safety rule changed: a snapshot still needs three masks of one group.

## Measurements

One run each. The simulator had 20 Mbit/s and 60 ms per member, and 40 sessions.

| Set-up | 0.6.0 | This change alone |
|---|---|---|
| 64 simulated members: p99 from close to result, s | 35.9 | 3.6 |
| The same: last acknowledgement; median one, s | 37.7; 19.4 | 35.0; 21.1 |
| The same: dealings; their MB per member | 53; 10.4 | 101; 12.5 |
| 64 machines, with the request queue too: lane masks complete, s from the close | 53 | -8 |

The cost is the number of dealings. With 32 nodes on 2 cores and new topics, 329 instead of 145 were dealt, and that burst took 71 s instead of 59 s.
A starved processor looks like a slow uplink, so its batches stay short. **That is not solved.**

A full member at 2 Mbit/s also still pays for lane masks. Among 16 simulated members, it sends 16 MB until its 10 submissions are acknowledged, and 6 MB if the lane masks are already dealt.
That is open: `tests/open_bugs/test_slow_full_member.py`.

## What failed

Nine simulated members submit 40 long sessions at once. Lane masks are then most of the traffic, and take about 2 minutes in every variant.

| Variant | Last acknowledgement, s; three seeds |
|---|---|
| 0.6.0, which yields to received shares too | 21, 22, 19 |
| Yield only while an own share is unacknowledged | 39, 48, 36 |
| And for 8 round trips afterwards, until the next batch starts | 48, 26, 34 |
| And dealings of 2^15 elements | 29, 34, 33 |
| **And dealings of 2^14 elements** | 21, 21, 24 |

I had expected the gaps between an owner's batches to be the cause. It was the other members' dealings: a receipt waited up to 6 s behind a lane mask's share on the same link.

- **Counting only probes as signs of life.** At 5 Mbit/s, answers waited behind shares, and all nine members dealt the last shard's mask. A dealer now counts as running once it has dealt for any shard.
- **Ending the yield at any session's close.** In a series each session then got its own masks. At the capacity of `benchmarks.overload`, 6 inputs missed their close instead of 1 (seed 1).
- **Yielding for only 10 s.** At 8 Mbit/s, lane masks then made six of nine holders look unreachable.

Not built: a frame with which a dealer claims its turn. A cheater could claim it too, so the timeout would remain.
