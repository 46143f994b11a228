# Solves of finished sessions delayed later prices

- **Found by** a model that read the solver's worker.
- **Symptom.** A member runs one solve at a time. Each that another coordinator had overtaken still took its turn, for up to 100 s.
- **Cause.** The end of an instance dropped only the callback.
- **Fix.** It also cancels the solve, which kills a running worker.
- **Cost.** None.
- **Tests.** The two tests of cancelled solves in `tests/protocol/test_price_solver.py`.
