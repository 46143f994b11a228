# One liar moved a price from curves to the range's end

**Found by** a model that tested the statistics.

**Symptom.** With curves that are far steeper on one side, one liar moved the default price by 160%.

**Cause.** Slopes were summed at the knots under one cap for both sides, and never winsorized. The liar's slope outweighed the flat sides of all others.

**Fix.** Outcome format 4 sends a curve as a winsorized minimizer, a capped steepness and a shape without a unit, of which the lane takes a trimmed mean. The price stays within limits that follow from the quartiles, as does one with a penalty. One liar now gets a median of 2.3% to 3.5% in a first period and at most 4.5% in the 12th, at slope ratios of up to 100.

**Follow-up.** A model that retested it gave half the members only a floor and half only a ceiling. A ceiling's minimizer was the range's minimum, so its corner was never sent: prices were 30% low, and a liar halved them. A flat bottom is now located at its only corner, or at its middle if it is narrow. The middle of a wide one made prices up to 37% too high beside V-shaped curves.

[Distant corners](distant-corner.md) are not sent. The limits now start from the unweighted median, which lowers one liar's gain from up to 4.5% to at most 3.4% in the 12th period.

**Open.** Honest curves with slopes of 10 to 1, or only a floor, give prices 5% to 10% below the optimum, which lies near the most extreme member. `price_tolerance` covers that on at least 95% of the lanes.

**Why no rule fixes it.** At 100 to 1, one more honest member at 1.45 times the median moves the exact optimum by a median of 10.7%. A liar can send that member's vector. So the two errors and the liar's gain add up to 10.7%, and a gain of 3% leaves errors of about 4% each. At 10 to 1 the noise decides: with 20 carriers, the best linear function of all sorted contributions, without any limit, is 2.9% off in a first period.

**Failed attempts.** At slopes of 10 to 1 and a spread of 15%, the third period's error is 5.3% and one liar gets 3.8%. A limit of 1.2 interquartile ranges gives 3.5% and 5.5%, none 3.1% and 6.6%, and one from the Gini mean difference 4.0% and 4.7%. Four limits that grow with the square root of the spread were compared on 24 markets: the best lowered the mean error from 4.5% to 4.3% and raised the liar's shift from 3.7% to 4.0%. At 100 to 1, one more member at twice the highest cost doubles the exact optimum, so no rule is both near it and safe from a liar.

Fourteen more variants changed the quartiles' window, the factor, and how far beyond the limit corners still count. The best at 10 to 1 had an error of 4.7% and a gain of 3.5%, but raised the error at 100 to 1 from 7.2% to 9.4% in later periods.

**Cost.** For 2,000 lanes, a vector is about 40% longer. The honest price of very asymmetric curves is drawn toward the median, which `price_tolerance` shows. Format 3 keeps its formulas.

**Tests.** `tests/statistics/test_curve_prices.py`, `tests/statistics/test_flat_curves.py`.
