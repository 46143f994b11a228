# A few thin lanes withheld every price of a budget

**Found by** a model-made review of [the check of linked prices](linked-prices-steered.md), on 12 node processes.

**Symptom.** Thirty lanes had an accurate `default_price` and a budget that did not bind. One member raised 4 of them from 2 to 3 carriers, and the other 26 prices were withheld in every period.
Ordinary markets with thin lanes lost most prices without any liar.

**Cause.** A closed lane that two members could open counted as able to enter anywhere in its range, because its cost is unknown.

**Fix.** The bound compares a result with the one without a member, so it is enough to withhold one of them. The check now applies to the result in which the lane is open, with 5 or 6 carriers.
There the distance to the substitute is known. Such a lane would be fixed, so it absorbs none of another lane's jump.

| Withheld in the first; second period, 200 lanes without weights | Before | Now | Now, with a liar |
|---|---|---|---|
| 2 to 30 carriers, one budget that cuts by 10% | 99%; 87% | 17%; 0% | 31%; 4% |
| The same in groups of 10 | 73%; 66% | 21%; 0% | 36%; 12% |
| 2 to 12 carriers, one budget that cuts by 10% | 100%; 100% | 87%; 0% | 80%; 16% |
| 2 to 30 carriers, a penalty of 3, one budget of 110% of the costs | 94%; 87% | 0%; 1% | 18%; 11% |

A search with default prices that are about 35% off tried pairs, groups, overlapping budgets, chains and couplings. The largest ratio was 2.0 before and after.

**Test.** `tests/statistics/test_linked_steering.py`.

**Cost.** If a substitute is far from its lane's price, the accurate prices are withheld, and those with the substitute are published.
