# A report called a published benchmark withheld

- **Found by** a model that tested the clients, as a lead; the test below confirmed it.
- **Symptom.** A report of the mean had `conflicting_curves` beside its benchmark.
- **Cause.** It copied the lane's reason, although that one concerns only the price.
- **Fix.** A row has a reason only if its benchmark is missing.
- **Cost.** None.
- **Test.** `tests/node/test_compared_reasons.py`.
