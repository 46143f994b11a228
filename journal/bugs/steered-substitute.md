# One member steers a later price through a substitute (open)

- **Found by** a model-made [reading of changed tests](../second-reading-after-0.5.0.md).
- **Symptom.** A member joins the 4 carriers of a lane for one period. The other prices of its budget are withheld then. In the next period the lane is closed, its substitute has the member's claim, and those prices are published, up to 4 times the bound from where they would be.
- **Cause.** The check of linked prices treats a substitute as a constant. A history stores neither how far a member can have moved it, nor the price that it replaced.
- **Test.** `tests/open_bugs/test_price_steering.py`.

The search had budgets over 2, 3 and 10 lanes, 4 to 8 carriers on the lane that closes, claims at both ends of the range and 5 seeds.
The cost is for the fourth period of 200 lanes with 2 to 30 carriers, under budgets over 10 lanes that cut by 10%.

| Attempt | Attacked prices published | Of all, beyond the bound | Largest ratio | Withheld without a liar | Unapplied budgets of 20 |
|---|---|---|---|---|---|
| None | 100% | 37% | 4.0 | 8.5% | 3 |
| A substitute from the history counts as a jump of 10% | 86% | 30% | 4.0 | 10% | 3 |
| Of 20% | 41% | 3% | 2.6 | 16.5% | 3 |
| A lane with 5 or 6 carriers records no price | 100% | 9% | 2.9 | 27.5% | 8 |

None was kept. No fixed jump meets the bound, because the replaced price can be any distance away, and 20% doubles the withheld prices. The last attempt moves the member's choice to the seventh carrier.
A fix needs a shift per lane in the history, whose encoding formats 5 and 6 share.

Under V-shaped curves and floors, a member's claims spread a substitute by under 10%, also if its price was withheld as unstable.
