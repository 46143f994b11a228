# A killed solver looked like a problem that is too hard

- **Found by** a model that tested the nodes.
- **Symptom.** A valid announcement got 413. During a session, the member never solved again.
- **Cause.** Every end of the worker counted as an exceeded limit.
- **Fix.** A worker that is killed or does not start gives 503, and a solve is retried up to 5 times. An abort, as after a failed allocation, stays final. The feasibility check no longer waits for a solve.
- **Cost.** None.
- **Test.** `tests/protocol/test_price_solver.py`.
