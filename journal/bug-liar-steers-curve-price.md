# One liar moved a price from curves to the range's end

**Found by** a model that tested the statistics.

**Symptom.** With curves that are far steeper on one side, one liar moved the default price by 160%.

**Cause.** Slopes were summed at the knots under one cap for both sides, and never winsorized. The liar's slope outweighed the flat sides of all others.

**Fix.** Outcome format 4 sends a curve as a winsorized minimizer, a capped steepness and a shape without a unit, of which the lane takes a trimmed mean. The price stays within limits that follow from the quartiles, as does one with a penalty. One liar now gets a median of 2.3% to 3.5% in a first period and at most 4.5% in the 12th, at slope ratios of up to 100.

**Cost.** For 2,000 lanes, a vector is about 40% longer. The honest price of very asymmetric curves is drawn toward the median, which `price_tolerance` shows. Format 3 keeps its formulas.

**Tests.** `tests/statistics/test_curve_prices.py`.
