# Review of the organizer's limits and of protected sessions

**Superseded in part:** it reviews the mechanism before [one-pass.md](one-pass.md).

A model that had written none of the code read the policy, the locks, the history, the batches and `statistics/protected`,
and attacked them under a new alliance's policy and a local cluster's. Every finding was reproduced before its fix.
Figures come from `testing.topic` on the 1,330 generated lanes with 10 to 30 carriers, or from the simulator.

## Findings, by harm

| Attack | Policy | Before | Fix | Test |
|---|---|---|---|---|
| Submit the same data to an exact session and then to a protected one, and close the protected one first | Exact allowed | It was the alliance's first session, so both sums had no noise | No session is first beside an unfinished exact one | `test_batches.py` |
| Crash or omit a member between the passes of the first session | Both | Both passes had exact counts, which differ by that member's lanes | That pass opens nothing and is repeated with noise | `test_input_rules.py` |
| Close a recurring topic after 5 inputs | Both | 5 of 48 members gave a result with per-lane counts. With two colluders, those are two named members' lanes | With history, half of `min_history_share` is required | `test_input_rules.py` |
| Ask for a penalty price in the first session | Both | A lane's highest cost, without a name, to a median of 1.3 cents on the 102 lanes where it was alone in its cell | Jitter on the inner grid prices: 34 dollars | `test_protected_queries.py` |
| Flood a neighbor with history requests | Both | 1,536 of 1,536 were answered, each with a whole history | They share the quota of 512 catch-up frames a round | `test_batches.py` |

## Exact counts in two passes

| Option | Verdict |
|---|---|
| Omissions in the first search | A lane with 5 carriers finds no band in 47% of the runs, so small examples fail |
| False presences instead of omissions | They lift a lane with one carrier over the threshold |
| Refuse the session | One crash would cost the alliance its first result |
| Start again with noise | Loses the record of who was counted in the opened pass, which settles the locks |
| **Continue with noise** | Chosen. The manifest precedes the counts, so the pass can open nothing. What remains is a member that is absent in the second session |

A cheater with an input can now force noise on the first session, by taking part in one pass only. That costs the accuracy of any later period.

## Very wide ranges

`max_split_step` refused ranges such as 0 to 10^11, which version 0.1.0 accepted. A protected sum has no split at a price
that the range selects, so privacy did not need that. Removing the check alone would have let a liar displace the bands.
Shift by one liar in a noisy first period, in percent, as median (95th percentile), under the strategies of `tests/statistics/liars.py` without weights:

| Range | Two search rounds | Up to three |
|---|---|---|
| 0 to 10^7, mean | 3.0 (10.5) | 2.9 (6.4) |
| 0 to 10^11, mean | 3.8 (27.5), and 3% of the lanes withheld | 2.9 (6.2) |
| 0 to 10^11, weighted mean | 8.7 (52.9) | 5.4 (11.6) |

The first column predates a retuning of the search that moved the generated ranges from 2.6 (5.6) to 2.3 (4.6). After it, two rounds still gave a 95th percentile of 29.
A range with a negative `min` keeps the limit, because its band is at least a fixed share of the range.

## Left as limits

- A second topic that shares one lane with the first is refused as repeated data only by the members that serve that lane (reproduced).
  A catalog with one lane asks the same, and dropping the repeated lanes instead would change a submission silently.
- A topic without history can still be closed early. A minimum there would block every topic that few members use.
- Each new file can tell one bit about its range. An organizer cannot make an owner export a new file.
- An exact session followed by a noisy one is no worse than the alliance's first two sessions, by argument.

## Attacks that found nothing

- 425 random topics of four periods, with degenerate, negative and very wide ranges, noise up to 1, 16 to 100,000 members and up to two
  liars with random extreme levels: no exception or numerical warning, and `lower` and `upper` always enclosed the honest mean. Curves were not included.
- By reading only: closes into two batches, reused batch numbers, stale or unknown history, forged history replies, and locks after a refused later pass.
