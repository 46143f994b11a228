# `margin` missed costs far beyond the highest knot

**Found by** a model that ran `benchmarks.price_panels`.

**Symptom.** On freight charges with a spread of 156%, the mean was 78% off and the margin covered 40% of the cases.

**Cause.** A band shows only how many costs reach its highest knot. The margin guessed their distance from the spread of the others.

**Fix.** A grid shows the highest cost, and the history now keeps its ratio to the mean. The margin takes members at the highest knot to be at 1.25 times that cost. If it is too low to explain them, they can be at the range's maximum. The panel's coverage is 100%, and on ordinary markets under 0.1% of the margins exceed half the mean.

**Open.** The mean itself stays near the median, because a distant minority sends the same vectors as liars. A cost that was already near the highest knot on the grid and then grows far beyond it is still missed. Using the range's maximum for every member at that knot would cover it, but also replace the margin of every ordinary lane with an outlier.

**Cost.** A liar at the range's maximum now widens the margin in every period, as it did in the first. A history has 4 more bytes per lane.

**Tests.** `tests/statistics/test_margin_tails.py`.
