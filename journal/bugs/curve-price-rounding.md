# A price from curves was rounding noise

**Found by** a model that tested the statistics.

**Symptom.** Without liars, the price was 400 or 6,000 instead of 1,900, with a `price_tolerance` of 0.

**Cause.** Slopes were rounded in steps of one cap, which was at least 2^-20 of `max_slope`. Flatter curves, and the flat side of a curve, rounded to nothing.

**Fix.** [Shapes](liar-steers-curve-price.md) have no unit, and a geometric scale. Steepness reaches down to 2^-35 of `max_slope`. A saturated cap triples, and a lane whose cap is far too high gets a grid.

**Cost.** That of the shapes.

**Tests.** `tests/statistics/test_curve_prices.py`.
