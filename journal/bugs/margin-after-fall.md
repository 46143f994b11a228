# `margin` missed high outliers after a fall of the market

- **Found by** a model that tested the figures on node processes.
- **Symptom.** With 1,000 lanes, 5% of the costs near the range's maximum and a fall of 25%, the margin covered 73% of the lanes, and in 0.3.0 53%.
- **Cause.** A folded band does not show on which side its outermost members are. The margin added only 60% of that uncertainty, and subtracted an excess that it had never added.
- **Fix.** Each direction takes all members that can be on its side. The coverage is 97%.
- **Cost.** At twice the usual spread, the margin is 11% instead of 10%. It is unchanged in a calm market.
- **Test.** `tests/statistics/test_margin_tails.py`.
