# Constraints over withheld lanes

## Problem

A withheld lane has no cost, so it would absorb any constraint at a price that nobody sees. Release 0.2.0 therefore dropped such a constraint. A budget over a
region nearly always has one thin lane, and so never applied.

A protected lane whose sums were opened [keeps its cost](steering.md#linked-prices). Any other is fixed at its last published price, or else at its `default_price`. Both are public, so nothing new is opened. But a session is validated
with free lanes. Fixed ones can make it infeasible: `A >= V` and `A <= W` contradict each other if the stale price of V exceeds that of W. No coordinator would
find a solution, and after 8 views every linked price would be withheld.

## Options

| Option | Verdict |
|---|---|
| Each node decides feasibility with the solver | Not built. Solvers differ in the last digits, so nodes could disagree on which problem a proposal must solve |
| A steep penalty around the substitute | Not built. It is always feasible, but an unsatisfiable row first drives the published prices to the ends of their ranges |
| The coordinator lists the rows that it drops | Not built. It is a competitor, and could drop a budget that it dislikes |
| Drop each row that is infeasible alone, by interval arithmetic | Kept as the first step. It is deterministic, but left a contradiction in all 12 problems below |
| The proposal carries a Farkas certificate | Chosen as the second step |

The certificate has one multiplier per row. Every voter checks, for each component of rows that free lanes link, that the combined row is violated everywhere within the bounds by more
than 2.5e-9 times the multipliers' norm. Rounding errors are far smaller. The norm counts as at least 1, because products of subnormal multipliers underflow.
Such a component loses its rows with substitutes, which gives it the problem of 0.2.0, and that is feasible. A feasible component has no certificate, and an infeasible one has no
solution without it. So the coordinator has a choice only if the smallest violation is between 2.5e-9 and 1e-8. One linear program, which minimizes the sum of the violations,
gives the certificates of all components.

A smallest set of rows to drop would keep more constraints, but it is not unique, so the coordinator could choose it.

## Measurements

2,000 lanes, of which 200 are withheld, and 1,000 random constraints of 2 or 3 terms within groups of 10 lanes. A third are equalities. Each row has 6 seeds.

| Substitutes deviate from feasible prices by | Unapplied without substitutes | Infeasible alone | Unapplied in the end |
|---|---|---|---|
| 2% | 207 to 249 | 1 to 4 | 4 to 17 |
| 60% | 212 to 240 | 29 to 39 | 60 to 98 |

A proposal took 85 to 142 ms, and its check 4 to 6 ms, on a busy machine.

## Review

A model that did not write the code tried 60,000 forged certificates from 1e-320 to 1e30 on a tight feasible problem, and none passed. It showed that the first version's components
ran through fixed lanes and unapplied rows, so a contradiction dropped unrelated budgets. They no longer do.

A second model-made review compared 1,092 random sessions of both modes and all three objectives with an independent linear program. No applied row was violated. Four sessions dropped a feasible
coupling that was listed before the coupling of one of its terms, so couplings are now resolved in topological order.

## Which price substitutes

The last published price was wrong in three ways. Another organizer's constraint could set it: a forced 6,000 took most of a later budget of 7,200. So could a range of 400 to 500. And it stayed at 955 while all other lanes doubled.
The history now also has each lane's optimum without constraints, which every member can already compute from the opened sums.

| Option | Verdict |
|---|---|
| Always the optimum without constraints | Under a standing budget, the withheld lane would take more than its price in effect, and old prices of tied lanes would contradict each other more often |
| Record only prices that no constraint moved | A standing budget that binds would never get a substitute |
| The published price under the same constraints and ranges of linked lanes, or if it is within 2% of the free optimum; otherwise that optimum | Chosen |
| An optimum within 5% of an end of the range does not replace one beyond that end, and yields to a `default_price` under other constraints | Chosen |
| Measure the market's move on the bands' centers | Not built. Catalogs that alternate would count one move twice, and a liar steers the center of an exact session |
| The median ratio of each free optimum to its expected value, in protected sessions with the same objective | Chosen. It needs 10 lanes and half of those with a recent price, so that an organizer cannot select them. The next session corrects its error |

A move under 10% is ignored, so a calm market's substitute is a price that a result shows. A price under the same binding constraints does not follow the market, because the limit does not.
This adds 29 bytes per lane to a price topic's history.

## The fault checker

For a while the checker accepted any listed substitute after a change of the constraints, and any move that some other lane had made, since no result has the free optima.
An unapplied constraint lists no substitute, so there it assumed the last published price, and reported one correct result as wrong.

It now replays the rule over the topic's results, with the free optima from each outcome's opened sums, and expects one value per lane. Only concurrent sessions leave a choice.
A model that did not write it found no fault, but noted that it trusts the product for those free optima, which no other check compares with the inputs.
It checks exact sessions. It knows a lane by its name alone, so if about half of the ranges change during a move of the market, it can count that move where a node does not.

## Limits

- A substitute follows the other lanes, one period late. The withheld lane's own costs stay masked.
- A contradiction between several rows also drops a budget that shares a published lane with them and has a substitute itself.
- The last price may come from another organizer's penalty or curves. A range that cuts only some members' costs lowers it undetected, and so does any range if the lane has neither an earlier price nor a default.
  A price of 0.4.0 or earlier has no recorded conditions, and applies as it was published. The result shows the substitute, and a constraint on that lane alone bounds it.
