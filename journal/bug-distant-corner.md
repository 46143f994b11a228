# A price from curves ignored a corner far from the minimizer

**Found by** a model that retested [shapes](bug-liar-steers-curve-price.md).

**Symptom.** With half the members on a floor and half on a ceiling that rises slightly, the price was 70% low, and one liar moved it by 150%. For floors, wide bottoms and slopes of 10 to 1, `price_tolerance` missed the true optimum on a third of the lanes.

**Cause.** A curve was sent only as its slopes within 30% of its minimizer. The tolerance took them to be constant beyond that, and took a corner to be as round as a shape.

**Fix.** A curve has two more levels, at which its falling part ends and its rising part starts, and a constant slope, the tilt. That is exact for three linear pieces. Both levels are winsorized and limited like a minimizer, and equal it for an ordinary curve. A distant corner follows the minimizer's rounding before it gets its own noise, so it is no second sample of the minimizer.
Two bits say how a curve grows beyond its shape. If one has a corner there, the tolerance reaches from the lowest to the highest minimizer, which holds for any convex curves.

| 20 members, first period | Error before, after | One liar before, after |
|---|---|---|
| Slopes 0.01 and 1, beside floors | 68%, 1.8% | 150%, 3.0% |
| No curve has a minimizer | 189%, 3.3% | 1.2%, 3.1% |
| Flat bottoms that meet | 20%, 2.0% | 29%, 4.1% |
| A flat bottom up to twice the cost | 9.2%, 0 | 2.9%, 1.7% |
| 30% with slopes 1 and 100, beside symmetric curves | 4.1%, 7.9% | 4.3%, 3.6% |

**Failed attempt.** Winsorizing each corner only among its own kind dropped the near corners of a minority, and gave 6.8% beside wide bottoms. A minority of over 20% now counts within the limits of the opposite corners.

**Open.** Slopes of -0.01, 0.01 and 1 need the corner. Slopes of -1, 1 and 100 are the same curve in another unit, and need the minimizer. Only the others' steepness tells them apart, and the member does not know it. The cap does not help, because it follows the flatter half of a lane. The minimizer is sent, and likewise for slopes of 0, 0.01 and 1. Beside floors, such a price is 30% to 60% low and one liar moves it by up to 45%. The tolerance covers the error.

**Cost.** For 2,000 lanes, the vector has 90,680 elements with history and 86,734 without, instead of 44,700 and 60,706. Catalogs of over 9,230 lanes, or with over 1,289 members, can get coarser grids. A barrier anywhere in one curve widens the lane's tolerance to about 45%.

**Tests.** `tests/statistics/test_distant_corners.py`, `tests/statistics/test_flat_curves.py`.
