# A few thin lanes withheld every price of a budget

**Found by** a model-made review of [the check of linked prices](linked-prices-steered.md), on 12 node processes.

**Symptom.** Thirty lanes had an accurate `default_price` and a budget that did not bind. One member raised 4 of them from 2 to 3 carriers, and the other 26 prices were withheld in every period.
Ordinary markets with thin lanes lost most prices without any liar.

**Cause.** A closed lane that two members could open counted as able to enter anywhere in its range, because its cost is unknown.

**Fix.** The bound compares a result with the one without a member, so it is enough to withhold one of them. The check now applies to the result in which the lane is open, with 5 or 6 carriers.
There the distance to the substitute is known. Such a lane would be fixed, so it absorbs none of another lane's jump.

| Withheld in the first; second period, 200 lanes without weights | Before | Now | Now, with a liar |
|---|---|---|---|
| 2 to 30 carriers, one budget that cuts by 10% | 99%; 87% | 9%; 0% | 29%; 4% |
| The same in groups of 10 | 73%; 66% | 16%; 0% | 29%; 9% |
| 2 to 12 carriers, one budget that cuts by 10% | 100%; 100% | 52%; 0% | 65%; 9% |
| 2 to 30 carriers, a penalty of 3, one budget of 110% of the costs | 94%; 87% | 0%; 1% | 18%; 11% |

The first version of this fix was unsound, and its search missed that: `np.ptp` ignores a mask, so the honest range included absent members.
The corrected search has default prices that are about 35% off, and tries pairs, groups, overlapping budgets, chains and couplings.

| Fault of that version | Ratio, or share withheld | Change |
|---|---|---|
| Two liars widened the range without one member, which gives the limit | 12 | Their jumps are compared with the range without two |
| A chain of equations halved a jump in each row, and it ended after four | 26; 13 before the fix | A lane that another row holds does not give way. What arrives in the sixth row applies to the whole cluster |
| With that change, the sum over paths grew with every cycle of budgets | 100% under three budgets per lane | Beyond the first row, only the strongest path counts |

| Searched prices | Published without the liars | Over a ratio of 2 | Largest ratio |
|---|---|---|---|
| Before the fix | 1,970 | 17 | 13.5 |
| Now | 3,525 | 42 | 4.6 |

**Test.** `tests/statistics/test_linked_steering.py`.

**Cost.** If a substitute is far from its lane's price, the accurate prices are withheld, and those with the substitute are published. Without thin lanes, omissions get 3% to 10% more of the first prices withheld under overlapping constraints.
