# Sporadic read errors at a start marked intact values as lost

- **Found by** a model that tested the nodes, as a lead; the test below confirmed it.
- **Symptom.** With 20% of the reads failing, values with one copy, such as shares and votes, counted as lost.
- **Cause.** Five failed reads counted as a bad sector if one of two header reads succeeded after each.
- **Fix.** After each failed attempt, the node counts the consecutive successful reads of each header copy, up to 1,024. The value is lost once one copy's counts multiply to 1,024^5, which takes five attempts on a healthy disk.
  At error rate p a count averages under 1 / p, so by Ville's inequality an intact value gets there with probability under 2e-15. After 20 attempts the store does not open, and nothing is lost.
- **Failed attempt.** Requiring 1,280 header reads without an error. A model that tested it found that a bad sector then prevented 8 of 8 starts if 0.5% of the other reads failed.
- **Cost.** More starts fail on such a disk. Errors that hit only the value, for all five attempts, still look like a bad sector; so can a short outage while the header is cached.
- **Tests.** `test_random_read_errors_at_the_start_lose_no_single_copy` and `test_bad_sector_prevents_no_start_if_other_reads_rarely_fail` in `tests/node/test_read_errors.py`.
