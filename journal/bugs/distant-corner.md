# A price from curves ignored a corner far from the minimizer

**Found by** a model that retested [shapes](liar-steers-curve-price.md).

**Symptom.** With half the members on a floor and half on a ceiling that rises slightly, the price was 70% low, and one liar moved it by 150%. Slopes of -0.01, 0.01 and 1 gave 30% to 60%.

**Cause.** A curve is sent only as its slopes within 30% of its minimizer, and weights are capped. Between two distant groups, the sums do not show which is steeper. Omissions then decided which half was winsorized.

**Fix.** The existing histogram of the minimizers shows such a gap. It widens `price_tolerance` to all minimizers. Between two halves, or beside a majority without a minimizer in the range, it withholds the price as `conflicting_curves`. In the markets above, that happens on over 90% of the lanes. The tolerance also [allows for corners that are not sent](tolerance-ignores-corners.md).

**Failed attempts.**

- Sending the corners was accurate to 2% to 8%, but [revealed members' costs](corner-reveals-member.md).
- Even that design could not tell slopes of -0.01, 0.01 and 1 from -1, 1 and 100, which is the same curve in another unit. Sending that corner at 3, 9 or 33 times the other slopes left errors of 60%, 47% and 16% with 70% such members. It raised those of curves with a barrier from 1% to 7%, 20% and 35%.
- Publishing a price for two distant halves of V-shaped curves is exact if they are equally steep. It is 26% to 38% off if one half is 1.3 times as steep, and one liar moves it by 16%. In 0.3.0, which published it, one liar moves it by 28% to 46%. The summed cost is flat across the gap, so one more member takes the exact optimum to either end of it: no price is both near the optimum and safe from a liar. It stays withheld.

**Open.** With 60% to 90% flat curves and distant steep ones, the price is 60% to 70% off. Six steep members among 20 send what six liars send. Following them lets six liars triple a price, and withholding lets them withhold any. The tolerance covers the optimum on 98% of the lanes if the minority is 30%. If every curve has a flat bottom up to twice its cost, the price is 9% low.

**Cost.** Folding cancelled distant groups, so grids for curves are unfolded: 82,720 instead of 60,706 elements for 2,000 lanes. Ten liars get the price withheld on lanes with up to 14 carriers, and on 14% of those with 16. Without liars, a lane with 7 carriers loses its price in up to 3% of the periods at a spread of 30%, and 10% at 50%.

**Tests.** `tests/statistics/test_conflicting_curves.py`, `test_distant_corners.py` and `test_flat_curves.py`; `tests/open_bugs/test_statistics.py`.
