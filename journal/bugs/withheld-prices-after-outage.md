# Prices could be withheld although no solver had failed

- **Found by** a model that reviewed the protocol.
- **Symptom.** From view 8, voters accepted a proposal to withhold the linked prices, even if an outage had ended the earlier views.
- **Cause.** The view number stood for 8 failed solvers.
- **Fix.** From view 8 every member runs the solver, and votes to withhold only if its own has failed.
- **Cost.** One run of the solver on every member, in a session that reaches view 8.
- **Test.** `test_members_with_a_solution_do_not_vote_to_withhold_the_prices` in `tests/protocol/test_price_solver.py`.
