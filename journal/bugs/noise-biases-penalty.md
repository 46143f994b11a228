# Noise biased a penalized price beyond its margin

**Found by** a model that tested 0.5.0 (FI8).

**Symptom.** With costs within 1% and a penalty of 10, the price was 4% too high, and `price_margin` covered 42% to 80% of the lanes.

**Cause.** Noise widens the costs, which moves an asymmetric optimum away from the median. The margin treated it only as variance.

**Fix.** In outcome format 6, the margin also has the part of that distance which the noise's share of the spread explains. The bias remains.

**Cost.** Margins of close costs are wider.

**Tests.** `tests/statistics/test_noise_bias.py`.
