# Joint prices

## Problem

Members minimize a sum of private convex costs in one session. A curve has to fit in about 12 field elements per
lane, the median error must stay under 0.5%, and all nodes must publish the same bits.

## Slopes, not values

A table of slopes makes the proof simple: the steps between them are non-negative and add up to the cap. It also
brackets the minimizer within one cell, where a table of values needs two. The asymmetric quadratic uses the same
table, because sums of volume and of volume times cost per bucket would give the exact cost of any member alone in
its bucket.

## The grid

Median error in percent of a monotone cubic through the slopes; 1,500 lanes of 20 members with log-normal costs
and volumes, ranges from 0.25 to 3.3 times the usual cost. Points are even in the fourth root of the price, and
the concentration is the fraction by which steps shrink in the middle.

| Points | Concentration | Penalty 3 | Penalty 10 | Exponential | Smoothed absolute | Quartic | Absolute |
|---|---|---|---|---|---|---|---|
| 12 | 0 | 0.30 | 0.76 | 0.06 | 0.52 | 1.07 | 2.92 |
| 12 | 0.35 | 0.17 | 0.45 | 0.02 | 0.22 | 0.41 | 2.30 |
| 12 | 0.5 | 0.15 | 0.38 | 0.01 | 0.15 | 0.26 | 2.22 |
| 16 | 0 | 0.18 | 0.45 | 0.02 | 0.20 | 0.41 | 2.35 |
| 16 | 0.35 | 0.11 | 0.28 | 0.01 | 0.08 | 0.16 | 1.93 |

The first version had no concentration and missed the target on the smoothed absolute value. A concentration of
0.35 gains as much as four more points, at no cost. It gains nothing when the price is off center: on ranges from
0.1 to 10 times the cost, penalty 3 went from 1.13 to 1.18, and to 1.61 at 0.5. The product uses 0.4.

Sums of absolute values miss the target on every grid tried, since their minimizer is one member's corner.

Convexity alone bounds the error by a cell, about 11% of the price. The asymmetric quadratic's slope is concave or
convex, so chords and their extensions bound its root: the median stated tolerance is 0.7%.

## Identical prices

Independent lanes use only +, -, *, / and square roots in a fixed order; a test pins the digest of a result.
For linked lanes one node proposes Clarabel's primal and dual solution, and the others compute the duality gap in
closed form: 1 ms for 2,000 quadratic lanes and 6 ms for curves.

A coupling is a catalog lane tied to others by an equality. That needs no new circuit, file column or bound, and
it gives coupling terms the contributor threshold.

## Making the solver dependable

An honest proposal that fails the check stalls the session, so I solved 1,500 random feasible problems: up to 200
lanes and 600 rows, withheld and fixed lanes, and in a third of them coefficients from 0.01 to 100.

| Version | Reported infeasible | No valid proposal |
|---|---|---|
| Exact limits, three solver settings | 16 | 11 |
| Then limits relaxed by 5e-9; a violation is not counted as slack; looser feasibility margin | 0 | 1 |

Every failure had the wide coefficients. Their feasible sets have no interior, so the multipliers diverge.

| 2,000 linked curve lanes, 66,000 variables, busy host | Solve time |
|---|---|
| Tolerance 1e-15, iterative refinement | 2.1 to 2.8 s; 7 s on another data set |
| Tolerance 1e-14, no iterative refinement, QDLDL | 1.2 to 1.4 s; 1.0 s on that data set |

The same problem with quadratic costs takes 15 to 30 ms.
