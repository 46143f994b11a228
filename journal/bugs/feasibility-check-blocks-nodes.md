# Validating constraints blocked every node

- **Found by** a model that tested the statistics, and one that reviewed the protocol.
- **Symptom.** After an announcement with 4,000 lanes and 8,000 constraints, `/health` took up to 59 s on every node. Any member could repeat that with an unsigned outcome.
- **Cause.** `validate_spec` ran the solver, on the event loop, and `verify_outcome` called it before it checked the certificate. The solver's verdict could also differ between machines.
- **Fix.** Only the organizer's API checks feasibility, in the solver's worker, and it rejects a problem that needs over 30 s or 512 MiB. Peers check only what the bytes determine.
  Constraints that a cheating organizer knows to be infeasible end with the linked prices withheld. An outcome's certificate is verified before its announcement.
- **Cost.** Announcing linked lanes takes about 1.5 s longer.
- **Test.** `tests/protocol/test_price_solver.py`. On node processes, the same announcement takes 4 s, and `/health` under 0.1 s.
