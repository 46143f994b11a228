# Review of the last changes of release 0.5.0

A model that wrote none of the code read the changes after 004ae503, and attacked them in the simulator. Times are simulated, without the cost of computing.
It found no wrong sum, lost acknowledged input or leak of a cost. Each fix has a test that failed without it.

## Findings

| Fault | Effect | Fix | Test |
|---|---|---|---|
| The caches of amendments compared proposals field by field, and a setting of `3.0` equals one of `3`. The approvals cover only the ID, which differs | A voter that had cached an amendment accepted a coordinator's altered copy. Running nodes applied its decision from their caches, but **no restarted or new node could load that roster version** | Proposals are equal only if their IDs and signatures are | `amendments/test_coordinators.py` |
| A request counted as a backlog while its session awaited admission | An organizer could keep its own session beyond its admission capacity. The members' requests to it delayed another organizer's close by 16.8 s | Only requests to admitted sessions count | `test_overloaded_close.py` |
| A session that was cancelled while its report was held was released after its outcome. No outcome then ended its batch | An organizer that closed and cancelled 8 sessions delayed the next close from 0.15 s to 2.0 s, and each such batch stayed in memory | An outcome also removes the session from the held ones | `engine/test_close_series.py` |

The first is older than these changes, and in no release. It needs a quorum of voters with the same approval certificate in their caches.

## Closes without the certificate flood

One session among 500 members, in seconds from its close to its slot. One run each:

| Fault | With the flood | Without |
|---|---|---|
| A coordinator answers probes, but proposes nothing | Not run | 0.66 |
| A shard's 4 forwarders have stopped | Not run | 0.66 |
| Both | 0.96 | 0.96 |
| The coordinator and 6 of its 8 neighbors have stopped | 2.75 | 4.27 |
| Three silent coordinators in a row, and a quarter stopped, with 6 neighbors of the first | 6.36 | 9.67 |

None stalled. The last two rows wait for queries to spread the certificates. With a quarter absent, 0.1% of the slots are like the fourth row (computed), so that was left.

## Attacks that failed

| Attack | Why it fails |
|---|---|
| Postpone a close for good with a flood of requests | The wait counts from the close, and ends after 20 s. Only a member's own manual requests count. With a quarter absent, 13 further indexes of a shard with a backlog cause it, instead of 29 |
| Starve a series with a stalled or solver-heavy session | A batch holds back the next for at most 24 round trips |
| Choose who is counted with a forged `later_pass.members` | Nodes answer only the pass that they derive, and refuse a manual submission to any pass |
| Block an amendment through approvals that are dropped unverified | Members with a certificate already forwarded none, and each approver keeps its own |
| Keep a replica group alive by answering polls without digests | Its third digest starts the hedge, and later groups stay subscribed |
| Change a released result with the new price formulas | No released format uses those modules, and the fixtures of the released formats are unchanged. The formulas add only square roots and ordered sums |

Only the first of these has a run. The others are arguments from the code.

## The solver's failure on a random session

One of 167 random sessions got prices that no voter accepted. Its couplings were infeasible: a lane with a negative range had to equal the mean of two positive prices. An organizer's node refuses that announcement, but the generator of those sessions skips the check.
Announced anyway to 33 simulated members, it ended with equal results on all: `solver_failed` on the 4 linked lanes that were published, and prices on the others.

*Wrong guess:* its ranges of up to 10^9 were taken for the cause. 40 feasible sessions with such couplings, 24 of them with that range, all got prices.

## Changed tests and checkers

| Change | Verdict |
|---|---|
| The sweep brings a departed quarter back after a stalled start | It applies only while a disk check is incomplete and needs a departed member. That held in seed 775043, and in none of 70 new runs of the scenario. In such a run it can hide a second stall that the quarter's return also ends |
| The checker accepts a missing input after an overlapping withdrawal | As strict as for a withdrawal after the answer. A submission that starts after the withdrawal is still checked |
| The burst benchmark solves for the counted revisions | One cost that differs by 10% fails it, with and without pending corrections, for a member whose correction counts, does not count or does not exist. Its tests cover outdated and refused revisions |
| `stalling-coordinator`, `forging-coordinator` and `false-reports` | They depend less on chance, and their assertions are unchanged. A short run of the second now sends only its first forgeries |
| The test of the holders' flood | Its successor requires the certificate only on the coordinator, as the design now does, and also runs with 90 members |
| Two expected failures have new parameters | The old case of the steered price is now a passing test. The slow uplinks' test requires the same of 4 seeds instead of 1. It stops at the first, so a regression of seed 1 stays unseen |

## Not reviewed

The replay of substitute prices in `testing/previous_prices.py`, the new fuzzers, `submit-many` and the dashboard were not read. Nothing was attacked on node processes.
