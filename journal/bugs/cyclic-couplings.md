# A cycle among couplings left another constraint unapplied

- **Found by** a model that tested the statistics.
- **Symptom.** A feasible constraint did not apply. Two withheld lanes that defined each other could also both lose their substitutes, and absorb a budget.
- **Cause.** With a cycle, all couplings were resolved in one pass in their listed order.
- **Fix.** `CouplingClosure` propagates known prices to a fixed point. A lane gets a substitute only if its price does not follow from the others.
- **Cost and limits.** Outcome formats 2 and 3 keep the single pass.
- **Test.** `tests/statistics/test_substitute_prices.py` and `test_withheld_constraints.py`.
