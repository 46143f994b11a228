# A model-made review of profit sessions and price bounds

A model that wrote none of it attacked the [profit sessions](linked-costs.md), used them from the manual on a local cluster, and measured the price bounds on unused seeds.
Each repair below has a test, except the dry run's headings. Those of all but the two stalls and the receipt were seen to fail on the earlier code.

## Faults

| Fault | Evidence | Repair |
|---|---|---|
| A constraint let the organizer fix a price so far off that every slope was at its cap. Each pass then counted the lane's members | A regression on the opened sums identified the lanes of a member that was absent from half of the passes in 82% of cases with 10 passes, and 94% with 30 | Slopes are taken at an unconstrained iterate. Constraints clip the loads and the report: 59% and 66%, against 58% and 65% without constraints, and 57% from the counts alone |
| A standing input answered on a new lane, and on one with a changed range, although the first pass had left both out as unapproved | On node processes, 6 lanes answered instead of 4 | Only the lanes of the first input answer |
| Any light member could send an input to a later pass, even without one in the first. No honest one does | In the simulator, all three were counted | The chain drops light inputs there |
| Among equal announcements of a pass, a node took the first by its own arrival time. A cancelled or open fork could hide a result, so that nodes reported different prices for good | With the stored sessions in every order, all nine cases disagreed | The slot decides among finished ones, and a stop is derived again at each reading |
| With over a quarter of light inputs, the session reported `running` through three attempts, 15 minutes by default, and then blamed the turnout | On node processes | It stops at once, with that reason |
| With one light input, every pass waited its whole `pass_seconds` | From the code | The organizer waits only for full members |
| The receipt said that the member could switch off and that one session of the budget was used. A dry run showed the preferred price as `cost` | The command's output | Both name the passes |
| Files that were misread silently: a capacity in the `miles` column, a balance cost with its market under `origin`, markets partly from columns and partly from names, a cost per mile, and a currency column | 35 files | Each is an error with its cause |
| Files that were refused with a misleading message: 0 or a dash in a row's unused cells, volume 0, `Balance (ATL)`, and a row named `backhaul` | The same | The first three are read. The last names the valid rows |

The first measurement has 16 members on half of 1,000 lanes, and three seeds. Two simpler repairs were rejected unbuilt. Refusing constraints removes a feature.
Answering 0 on a lane at its constraint keeps it there, and a minimum often binds only at the start, which has a quarter of the linked costs.

### Colluders in a later pass's turnout

Any full member counted toward a pass's minimum, which was three quarters of a first pass that needs only a quarter. So 19% of the members could isolate one answer, where isolating an input takes 25%.

| Repair | Gain by itself |
|---|---|
| The specification names the first pass's full members, and the chain drops all others. Names hold across roster versions | Outsiders neither fill a pass nor steer it. The review had expected this to close the gap, but colluders can join the first pass too |
| A later pass needs no fewer inputs than the first did | Closes the gap. After a first pass with under a third of the members, it tolerates fewer absences than a quarter |

Scaling each member's noise for a quarter of colluders was not built. At full turnout it raises the summed noise by 22%, and at the lowest one member would have to add all of it.

### An organizer whose node is down

| Option | Verdict |
|---|---|
| Another member announces the next pass | Only organizers can announce, and most rosters have one. Catch-up and its limits are per organizer |
| Announce all passes in advance, each with `closes_at` | Their terms depend on the first result, so an organizer that is down at that close still blocks them |
| Each node reports `stopped` after a timeout | The chain has no time. A pass that finishes near the timeout would give the nodes different final prices, and a long outage would end every session |
| **A status `stalled` that is not final, with the prices so far** | Chosen. Waits end, the prices can be exported, and a returning organizer continues |

## What held

- The exemption from `allow_exact`: the only path to an input compares the organizer and the whole derived specification. The noise is fresh in each session.
- A range cannot replace the constraint. One that ends at 0.9 times today's price gets 99% of the lanes withheld, and one that ends at 1.05 times gives 59% and 66%.
- An open session with the pass's topic does not delay the pass.
- A refused pass, a lost disk, a suspension and archiving within one session leave the same report on the nodes that were compared, the restored one included.

## What remains

- **Colluders of the first pass know their share of the noise.** If `c` of a pass's `m` members collude, the hidden noise falls to `0.75 * sqrt(1 - c / m)` caps, and `c` can be a third of `m` at full turnout.
- **Two results for one pass** need colluders for half of the first pass's number, since the chain counts an honest member once. A node that has applied the later one first keeps it until it restarts.
- **Roster versions have no common order.** A result overrides refusals in another version, so that a late cancellation under an old version cannot change a finished session. A cheating organizer can thus resume a stopped one.
- A session whose organizer's node stays down is `stalled` for good. A member can withdraw only while a pass is open.
- Profit sessions have not run with over 100 members on node processes, where the turnout poll samples.

## Price bounds on unused seeds

Figures are percent, in a fourth period unless stated. The targets are those of the study behind the [price table](price-table.md).

`python -m benchmarks.price_table --first-seed 911 --seeds 12`, and `--seeds 2 --liars 1` for the last column:

| Market | Median error | Target | Coverage | Margin over the error's 95th percentile | Tolerance under 0.5; target 88 | One liar |
|---|---|---|---|---|---|---|
| Volume-weighted | **4.70** | 4.4 | 99.9 | 1.35 | 62; it has no table | 2.76; target 2.8 |
| With a penalty | 4.42 | | 98.6 | 1.43 | 93 | |
| Parabolas | **1.12** | 1.1 | 99.1 | 1.27 | 98 | |
| Floors | 1.55 | 2.7 | 99.4 | 1.39; **1.55** in a first period | 94 | |
| Bottoms that meet | 1.05 | 1.5 | 100 | **7** | 94 | |
| Slopes of 10 to 1 | 4.19 | 5.2 | 98.1 | 1.13 | 91 | 2.64; at 100 to 1, 3.72; target 3.8 |

- On seeds 901 to 904, all 30 markets are covered on at least 94.5% of the lanes in both periods.
- **The weighted margin** was also given 14 new markets with 8 to 60 carriers. In the fourth period, 1 to 5 large ones move by -40% to +100%, or their volume grows 50 times. The lowest coverage was 96.5, also for moves below the threshold of 24%.
- **Lying light members.** With 20 full and 60 light members, 2 full and up to 15 light liars claimed every lane at either end of the range, at +35% or at -25%. On 71,000 published lanes of both modes and three periods, nothing missed the honest members' figure:
  `honest_lower` and `honest_upper`, an exact `liar_bound`, and the `_lower` and `_upper` of the mean, median, weighted mean and quadratic prices. The liars moved the protected mean by a median of up to 56, and the first pair was -44 to +74 for those at +35%.
  A protected `liar_bound` and `price_liar_bound` were not checked with light liars, nor were curves.
- `python -m benchmarks.linked_costs --seeds 2` after the repairs loses 2.4 without liars, 2.5 to 5.5 with one, and 3.9 to 11.3 with two.
