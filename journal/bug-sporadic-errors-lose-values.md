# Sporadic read errors at a start marked intact values as lost

- **Found by** a model that tested the nodes, as a lead; the test below confirmed it.
- **Symptom.** With 20% of the reads failing, values with one copy, such as shares and votes, counted as lost.
- **Cause.** Five failed reads counted as a bad sector if one of two header reads succeeded after each.
- **Fix.** One copy of the header must pass all of 1,280 reads between the attempts. Otherwise the store does not open, and nothing is lost.
- **Cost.** More starts fail on such a disk. Errors that hit only the value, for all five attempts, still look like a bad sector; so can a short outage while the header is cached.
- **Test.** `test_random_read_errors_at_the_start_lose_no_single_copy` in `tests/node/test_read_errors.py`.
