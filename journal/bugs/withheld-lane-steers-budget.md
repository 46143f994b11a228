# One member steers a budget through a lane that cancels (open)

**Found by** a model that tested the changes after 0.5.0.

**Symptom.** On 12 nodes, 600 lanes shared budgets in pairs. The first of each had five carriers at 500 and four at 2,220, and was withheld as `coarse_grid`.
One claim of 6,000 there moved the other lane's published price of about 1,860 by up to 1,450. Both lanes' bounds together are 622, and 38% of the prices exceeded that. With 500 lanes, which are not folded, none did.

**Cause.** A withheld lane [stays in its constraints](withheld-lane-drops-budget.md) with the weight of all its members. Its mean is that of the one or two that do not cancel, and a liar can be the only one.

**Options, neither of them built.**

| Option | Objection |
|---|---|
| Count the cancelled members at a fixed cost | The mean would jump where a lane becomes withheld, and a wide range has no usable cost |
| Withhold the prices to which such a lane can pass too large a shift | Only the range bounds that shift. In a wide range, two liars on a few thin lanes could withhold every price under a catalog's budget |

**Test.** `test_bound_holds_if_a_linked_lane_is_withheld_as_coarse_grid` in `tests/open_bugs/test_steering_bound.py`.
