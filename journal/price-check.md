# A price check that is sound under rounding, and independent of the ranges

## Problem

Every node checks a coordinator's linked prices by their duality gap. That check had [two faults](bugs/forged-linked-prices.md): it ignored rounding, and all its scales came from the announced ranges.

## Options

| Option | Verdict |
|---|---|
| A lower limit on multipliers | No limit fits: honest multipliers grow with the ratio of coefficients, and absorption starts gradually |
| Exact sums (`math.fsum`, fractions) | A Python loop per lane, and the products and stored coefficients are still rounded |
| Remove dependent rows first | Rank decisions are not bit-identical between machines, and nearly dependent rows remain |
| A stationarity test per lane | It needs a tolerance for flat costs, and gives no bound for `price_tolerance` |
| **Charge the a priori rounding bound of each sum to the proposal** | Chosen. Large multipliers enlarge the gap, so they only hurt their proposer |
| Scales from the proposal alone | The proof that substitutes conflict must use the same scale as the feasibility check, or a small conflict is neither provable nor acceptable |
| **Scales from the prices without constraints, or from the proposal where that is larger** | Chosen. The permitted gap also fell from 1e-9 to 1e-11 |

Clarabel's error is relative to its variables' ranges. So a cluster that fails the check is solved again in a box that is 1,000 times narrower, while the others keep their solutions.

## Measurements

The largest accepted move of two lanes in opposite directions, under a binding budget and a constraint per pair, with 9 members. One run each.

| Lanes | Session | `max` | 0.5.0 | Now | Solver CPU, before and after |
|---|---|---|---|---|---|
| 2,000 | Protected | 100,000 | 12.5% | 0.025% | Under 0.05 s |
| 2,000 | Protected, penalty 3 | 6,000 | 0.22% | 0.025% | 1.1 s, 1.2 s |
| 2,000 | Exact, penalty 3 | 6,000 | 0.28% | 0.026% | 0.6 s, 0.6 s |
| 50,000 | Protected | 6,000 | 2.8% | 0.13% | 0.5 s, 0.5 s |

A lighter lane can move further, by the root of its weight's ratio. `price_tolerance` and now `price_margin` include the proposal's actual gap.

In 300 random sessions with 4 to 200 lanes, equalities, duplicate rows and substitutes, no solve failed. The 181 with `max` up to 100,000 needed one solve each. The 119 with `max` of 10^9 or more needed 3.1 on average, and twice the time.

## Limits

- The bounds refer to the limits as the prices meet them, within a relative 1e-8. Nearly parallel equalities can amplify that difference.
- On very wide ranges, the rounding term can keep a conflict between substitutes from being proven. Those prices are then withheld as `solver_failed`.
