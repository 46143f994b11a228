# A period that ran twice was compared with itself

- **Found by** a model that tested the clients.
- **Symptom.** January 1000, February 1500 and February again 1200 gave a change of -20% for +20%.
- **Cause.** Reports paired sessions, not periods.
- **Fix.** A history has the latest result of each period, at the position of its first. A session is compared with the latest result of the period before.
- **Cost.** One more indexed query per period.
- **Tests.** `tests/node/test_period_reports.py`.
