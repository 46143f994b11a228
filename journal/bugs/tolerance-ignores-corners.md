# `price_tolerance` missed the optimum of curves with corners

- **Found by** a model that retested [distant corners](distant-corner.md).
- **Symptom.** With a barrier 35% from each minimizer, the tolerance missed the optimum on up to 32% of the lanes at a spread of 15%, and 78% at 30%. Under one budget for 30 lanes it was 70% to 210% of the price, even if the budget did not bind.
- **Cause.** It assumed that a curve's slope is linear between the sent ones and constant beyond them. For linked lanes, it charged each lane with the uncertainty of its whole cluster.
- **Fix.** It uses the steps that convexity allows between the sent slopes, at minimizers moved by 6% for the noise. It also reaches the prices 30% inside the extreme minimizers, where a barrier can begin. Up to two members beyond a gap of a factor of 1.8 do not count, so distant liars do not set it. `linked_bounds.py` bounds each row's multiplier, and from that its prices. No field is added.

  Each row averages 14 shapes on three seeds that were not used to choose the constants, against a brute-force optimum. Each cell has the first period and the third.

  | Carriers, spread | Misses before | Misses after | Tolerance before | Tolerance after |
  |---|---|---|---|---|
  | 20, 3% | 0%, 0% | 0%, 0% | 11%, 14% | 14%, 14% |
  | 8, 15% | 7.4%, 1.5% | 1.8%, 0.9% | 12%, 22% | 17%, 18% |
  | 20, 15% | 6.1%, 3.0% | 1.2%, 0.7% | 14%, 19% | 19%, 19% |
  | 20, 30% | 23%, 17% | 1.2%, 1.2% | 26%, 26% | 56%, 57% |

  The worst shape has 7% of misses. Under one budget for 30 lanes, the tolerance is 18% to 27% if it does not bind, and about 75% instead of 240% to 430% if it halves the prices.
- **Failed attempts.** Steps from the flattest and steepest member's shape gave 24% at slopes of 10 to 1, with hardly fewer misses. Assuming proportional growth beyond 30% missed on 30% of the lanes under tight minimums. Never assuming it gave the whole range for overlapping equalities, so it is assumed while all prices of a cluster are within 20% of their free ones.
- **Repair.** A model that retested the fix showed that a maximum on one lane gave its cluster the whole range. A price at its lane's own bound no longer counts as distant, which gives 50% to 72%.
- **Open.** The bound on the true curves is statistical. If the barriers of 2 outlying members among 20 decide the optimum, it misses on 10% of the lanes, down from 80%: their noise, an omission or the allowance for liars hides them. Two members with 3 times the cost and 20 times the slope make it miss on 87% to 93%.
  Three distant members now widen it to the whole range, from 8% to 19%. Ignoring up to 15% of the members gave 15%, but raised the misses from 45% to 73% if 4 of 40 were honest and steep, so that was not kept.
- **Cost.** Curves without barriers send the same sums, so they get the wider tolerance too. In a first period, that of two lanes whose budget cuts 15% is 60% instead of 24%, and that of coupled lanes 43% to 93% instead of 24% to 32%. A chain of 29 rows has the whole range.
- **Tests.** `tests/statistics/test_distant_corners.py` and `test_linked_tolerances.py`; `tests/open_bugs/test_statistics.py`.
