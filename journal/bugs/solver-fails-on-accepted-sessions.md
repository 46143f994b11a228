# Accepted sessions ended as `solver_failed`

**Found by** model-made reviews. It was a documented limit, and had two causes.

## Many linked lanes with curves

- **Cause.** Each lane has up to 53 segments, and each is a variable that takes Clarabel about 1.8 KiB. The worker has 512 MiB.
- **Fix.** Above 200,000 variables, the solver first merges segments, and then solves a window around each price until the check passes. Smaller problems are solved as before.
- **Failed attempt.** QDLDL needed 773 instead of 826 MiB for 9,200 lanes.

| Parabolas, one run each | Before | Now |
|---|---|---|
| 5,000 lanes, one budget | Solved | Solved |
| 9,200 lanes: one budget, groups of 10, or two budgets per lane | Out of memory | 3 to 6 s, about 310 MiB |
| 20,000 and 39,000 lanes with a `grid_size` of 2 | Not run | 8 s |
| 5,000 lanes, 5,000 random constraints of 3 terms | Out of memory | 66 s |
| 9,200 lanes and such constraints | Out of memory | **Out of memory** |

The last row stays open, in `tests/open_bugs/test_dense_constraints.py`. A window does not shrink the dense factors of the constraints, and each window repeats their time.

## Badly scaled coefficients

- **Symptom.** Of 600 random feasible sessions with 6 to 40 lanes and coefficients within 10^±2, 10^±4 or 10^±6, 9 failed. Release 0.5.0 solved all of them.
- **Cause.** Not the solver, as first assumed: its gap stalled at 7e-16 times the largest multiplier. Honest multipliers reach 10^5, and [the check](../price-check.md) charged their rounding error even on a row that is violated by far more, where it can hide no slack.
- **Fix.** The error is added before the row's cost is cut off at 0, which is still an upper bound. A hundredth of it always counts, so multipliers stay limited. None of 1,200 such sessions fails.
- **Cost.** With dependent rows, a proposer can use 100 times larger multipliers. That widens `price_tolerance` by up to 10 times more than it could before; the permitted gap is the same.

**Test.** `tests/statistics/test_solver_limits.py`.

*Wrong guess:* seed 7037 of the generated derivations fails too, but its coupling is infeasible, so an organizer's node rejects it.
