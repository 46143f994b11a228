# One member steered prices through a budget

**Found by** model-made searches and reviews after 0.5.0; they were expected failures.

**Symptom.** One member moved a linked price far beyond `2R / n` in three ways:

- A lane that was withheld as `coarse_grid` entered its budget at the mean of the one or two members that did not cancel. The budget's other price moved by 78%.
- A member that stayed away closed a lane with 5 carriers, which then entered at its default price.
- A budget passed an ordinary shift on to a light lane, or to one with close costs. The searched ratio reached 43.

**Cause.** Only prices from a table were checked for what a row passes on. That check took a lane without a cost to be fixed, and looked only at rows that bind.

**Fix.** Both objectives use `pricing/linked_shifts.py`. A lane that one or two members can open, or on which too many members cancel, may move anywhere within its price bounds.
A row passes on what exceeds its slack, so a member cannot avoid the check by making a budget slack. A coupling's lane may move by the bounds of its terms.

**Test.** `tests/statistics/test_linked_steering.py`.

**Cost.** Many prices under a binding budget are now withheld; [steering](../steering.md#linked-quadratic-prices) has the shares and the looser limits that were tried.
Lanes with 3 or 4 carriers withheld whole budgets, so [that part was replaced](thin-lanes-withhold-a-budget.md).
