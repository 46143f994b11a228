# Periods such as `15 Jan 2027` were sorted by arrival

- **Found by** a model that tested the clients.
- **Symptom.** March was compared with January, and February with March.
- **Cause.** The parser had no form with a day, a named month and then the year.
- **Fix.** `compute_sort_key` reorders such a date. The key that archives store is unchanged, because their verification compares it.
- **Cost.** A report on such a topic reads all its rows of the session table.
- **Tests.** `tests/node/test_period_reports.py`.
