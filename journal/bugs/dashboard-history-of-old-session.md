# An old session showed the history of other periods

- **Found by** a model that tested the dashboard.
- **Symptom.** Its published lane was "withheld in every period", and its statistic "was not published".
- **Cause.** The page always requested the latest 12 periods.
- **Fix.** If those lack the session, it requests the periods that end with it, through the new parameter `last_session` of `GET /v1/history`.
- **Cost.** A further request for an old session.
- **Tests.** `tests/dashboard/test_history.py`.
