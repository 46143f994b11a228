# Renamed lanes evaded the exposure budget

**Found by** a model that reviewed the budget.

**Symptom.** One file went to 70 of 70 sessions whose catalogs named its lanes differently.

**Cause.** Costs were compared only under equal lane names.

**Fix.** They are also compared by value. A file repeats a set if both have the same costs throughout, with at least 5 significant digits in all. It also does if 80% of the smaller one's costs, and at least 8, occur exactly once in each.

**Failed attempt.** That alone connected unrelated files of 10 and 2,000 whole-dollar costs. The match must therefore also be improbable at the larger file's density of costs.

**Cost.** A second scan of the ledger for each submission.

**Left open.** Both cases look exactly like files that must keep their own budgets.

- Lanes that are renamed while their costs change. Without names, only the sorted costs can be compared, and those of two large unrelated files are within 2% too.
- One lane with a varying cost in otherwise disjoint catalogs gets 110 submissions. Two weekly topics that share a lane give it 104, which `test_weekly_topics_that_share_one_lane_with_similar_costs_keep_their_own_budgets` requires.

**Tests.** `tests/protocol/test_renamed_lanes.py`. `tests/open_bugs/test_exposure.py` has the first open case.
