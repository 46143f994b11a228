# A published mean or median was said not to be published

- **Found by** a model that tested the clients.
- **Symptom.** Reports and the dashboard omitted the mean of a protected session, or the median beside quartiles, unless it was requested.
- **Cause.** They listed the requested statistics, not those of the result.
- **Fix.** Both add these two if the result has them. The default statistic is unchanged.
- **Cost.** None.
- **Tests.** `tests/node/test_period_reports.py`, `tests/dashboard/test_history.py`.
