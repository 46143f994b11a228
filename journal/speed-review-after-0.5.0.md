# Review of the speed work after 0.5.0

This review is model-made, by a model that wrote none of the changes. It covers 1ae10b34 to 9b28de52, and asks whether they weaken a safety rule or a privacy property.
It found one fault of availability, which is fixed, and no lost input, wrong figure or unmasked lane.

## The fault

A rival organizer could make an idle node refuse every announcement as `overloaded`. It closed five empty sessions with a grace period every 8 s, and cut five of its own links so that its requests stayed pending.
The throttle counted all organizers' closed sessions, including their grace periods.

| 12 node processes, one run each | Refused announcements of 18 |
|---|---|
| Before the fix | 14 |
| The same without a grace period | 0 |
| Only the organizer's own sessions count (c08b0683) | 0 |
| A grace period does not count (9b28de52), with a member's pending requests to the organizer's own sessions | 0 |

## Read

| Change | Why it holds |
|---|---|
| A root instead of the fingerprints | The digest covers the root, and verifiers refuse an abridged commitment. A holder stores one only with a share that is in the root, so an accuser always has the fingerprints |
| Bundles | The filter still needs 6 equal copies from one group. Each holder selects the positions itself, and a bundle opens the same ones as its sessions alone. The reporters only order the groups |
| Sums of votes | Only disjoint, verified items enter a certificate. A relay verifies what it adds, so a forged vote cannot make it send an invalid sum |
| Joint closes | The statement has its own domain, the organizer and every session ID. Another organizer's sessions are skipped |
| Parity, compaction, deferred commits | AES-GCM checks each restored value. The file is cut only above the previous locations. A deferral delays the callback with the commit |

It did not check the numerical kernels, the changes in `statistics/`, the queue bounds, or the registers' budget.

## Run on node processes

Each ran once. A burst had 8 exact sessions of 1 to 1,500 lanes on 10 or 12 nodes, with many lanes below 5 contributors. The checker compared every count and mean, and that those lanes stayed masked.

| Run | Result |
|---|---|
| The recorded load for 150 and 170 s, on 9 and 10 nodes: 32 kills, pauses, partitions, disk faults and roster changes | 95 results, 1,388 acknowledged writes, no violation |
| Bursts with a restart of all nodes and then corrections; with an absent holder; with 6 nodes killed 0.15 s after the close | Correct |
| One page overwritten in every large `entry/` value of every node | All repaired; correct |
| One session's shares destroyed on 7 of 10 nodes | It stays `delayed`, and the other seven finish in 3.4 s |
| Bursts against two cheaters of `false-offsets`, `split-polynomials`, `drift`, `false-payloads`, `false-shares`, `withhold` and `false-lane-masks` | Correct. With `false-offsets`, shares failed against the root, and both dealers were proven false |
| Compaction from about 60 to 13 MiB with four open sessions, one node killed at a checkpoint, then backups and damage | Correct. The backups were not restored |
| A burst that 0.5.0 dealt with one holder off, half of it closed, upgraded with two submitters off | Correct |
| The earlier reproductions for a damaged share (two), misplaced lane masks, an unserved snapshot and history requests | Pass |

## Changed tests

The released tests outside `tests/statistics/` are as strict as before, with one exception. The deleted expected failures for slow uplinks, stopped issuers and unnoticed requests have passing tests with their cases.

- **Weaker:** the test of lane masks under a backlog used to freeze the session, and now calls `end_pacing` itself. With that call removed from the close, all 17 tests of `test_overload.py`, `test_overloaded_close.py` and `test_overload_series.py` pass.
- `test_overloaded_close.py` replaces `has_recent_share` with a constant, so it does not test when entries count as late.
- An unreleased test's limit rose with 9b28de52: `test_overload_series.py` allows 2/3 instead of 1/2 of an attempt per input.

Another model then closed both gaps with three cases that close sessions, and confirmed the limit: eight seeds need 88 to 103 of the 120 attempts, and 146 to 161 without pacing.

## Not tried

- Sums of votes and the pauses between admissions start at 256 members, and ran on no node process here. A member of a branch can vote for invented digests, and so use up its relay's pairings or displace its early sums. That should cost only a poll.
- A member that alone paces its entry may get 409 from an early manual close. That was [confirmed later](bugs/paced-submission.md).
- `create_session` and the commands do not retry the throttle's 503. Schedules, profit passes and repeated announcements do, according to their code.
- A full disk or a backup during a compaction, and a proposer with false `reporter_bits`.
