# One liar moved a price from curves to the range's end

**Found by** a model that tested the statistics.

**Symptom.** With curves that are far steeper on one side, one liar moved the default price by 160%.

**Cause.** Slopes were summed at the knots under one cap for both sides, and never winsorized. The liar's slope outweighed the flat sides of all others.

**Fix.** Outcome format 4 sends a curve as a winsorized minimizer, a capped steepness and a shape without a unit, of which the lane takes a trimmed mean. The price stays within limits that follow from the quartiles, as does one with a penalty. One liar now gets a median of 2.3% to 3.5% in a first period and at most 4.5% in the 12th, at slope ratios of up to 100.

**Follow-up.** A model that retested it gave half the members only a floor and half only a ceiling. A ceiling's minimizer was the range's minimum, so its corner was never sent: prices were 30% low, and a liar halved them. A flat bottom is now located at its only corner, or at its middle if it is narrow. The middle of a wide one made prices up to 37% too high beside V-shaped curves.

**Open.** A corner far from a curve's own minimizer is still not sent, as with a ceiling that also rises slightly, or a wide flat bottom. Slopes at the knots sent it, but let a liar reach the range's end. Honest curves with slopes of 10 to 1, or only a floor, give prices 6% to 10% below the optimum, which lies near the most extreme member.

**Failed attempts.** At slopes of 10 to 1 and a spread of 15%, the third period's error is 5.3% and one liar gets 3.8%. A limit of 1.2 interquartile ranges gives 3.5% and 5.5%, none 3.1% and 6.6%, and one from the Gini mean difference 4.0% and 4.7%. Four limits that grow with the square root of the spread were compared on 24 markets: the best lowered the mean error from 4.5% to 4.3% and raised the liar's shift from 3.7% to 4.0%. At 100 to 1, one more member at twice the highest cost doubles the exact optimum, so no rule is both near it and safe from a liar.

A member cannot choose the corner to send: slopes of 0.01 and 1 need the corner, slopes of 1 and 100 do not, and only the others' steepness tells them apart. That needs a second location in the vector, which was not built. Withholding such a lane would let ten liars withhold any, because ten slightly rising ceilings send what liars at the minimum send. Their price is 70% low, with a tolerance of three times the price.

**Cost.** For 2,000 lanes, a vector is about 40% longer. The honest price of very asymmetric curves is drawn toward the median, which `price_tolerance` shows. Format 3 keeps its formulas.

**Tests.** `tests/statistics/test_curve_prices.py`, `tests/statistics/test_flat_curves.py`.
