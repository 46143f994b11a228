# Renamed lanes evaded the exposure budget

**Found by** a model that reviewed the budget. Models that retested it added drifting and duplicate costs.

**Symptom.** One file went to 70 of 70 sessions whose catalogs named its lanes differently.

**Cause.** Costs were compared only under equal lane names.

**Fix.** They are also compared by value. A file repeats a set in any of three cases.

- Both have the same costs throughout, with at least 5 significant digits in all.
- 80% of the smaller one's distinct costs, and at least 8, occur in both.
- Both have as many lanes, and their sorted costs are all within 2%. Moving each cost by up to 2% keeps that true.

**Failed attempts.** The second case alone connected unrelated files of 10 and 2,000 whole-dollar costs, and the third holds for most large files from one distribution. Both matches must therefore be improbable at the files' density of costs. Counting only costs that occur once missed a file with equal costs for both directions of a lane. Taking the costs' common divisor as their resolution connected unrelated prices that all end in 49 or 99, which a model found in a retest. The resolution now comes from their differences and recurring endings. The figures below predate that.

Of 36 million pairs of unrelated files with 2 to 2,000 lanes, from four distributions, 113,811 had close sorted costs and none matched. A common factor is always recognized from 5 lanes on in the tests. With independent changes of log-normal costs, this share of 200 pairs matched:

| Each cost varies by up to | 5 lanes | 10 | 20 | 200 | 2,000 |
|---|---|---|---|---|---|
| 0.1% | 88% | 100% | 100% | 100% | 100% |
| 0.4% | 17% | 93% | 100% | 100% | 74% |
| 0.9% | 1% | 26% | 63% | 2% | 0% |

**Cost.** Two more scans of the ledger for each submission. The last takes 11 ms if a full ledger has only sets of the submission's size with other lanes.

**Left open.** These look like files that must keep their own budgets, so any rule rejects both or neither.

- Renamed lanes whose costs vary by more than the gaps between them. Their sorted costs differ like those of an unrelated file. Renamed and changed costs in a catalog of another size are not compared at all.
- One lane with a varying cost in otherwise disjoint catalogs gets 110 submissions. Two weekly topics that share a lane give it 104, which `test_weekly_topics_that_share_one_lane_with_similar_costs_keep_their_own_budgets` requires. The open test is such a pair of topics.

**Tests.** `tests/protocol/test_renamed_lanes.py`. `tests/open_bugs/test_exposure.py` has both open cases.
