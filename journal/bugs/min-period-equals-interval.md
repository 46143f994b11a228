# `min_period_hours` equal to a topic's interval rejected the next period

- **Found by** a model that tested the rules on repeats.
- **Symptom.** With 24 hours and a daily topic, a node rejected the next day's file if the previous announcement had reached it 1.5 s later.
- **Cause.** The check compared the announcements' arrival times without any tolerance.
- **Fix.** Two announcements may be 1% less than the setting apart, which is 14 minutes of a day. After an announcement that was later still, the next submission is accepted once the full time has passed since the previous one. Comparing calendar periods instead was rejected by reasoning: it admits two sessions around midnight.
- **Cost.** An organizer can get 1% more sessions.
- **Test.** `tests/protocol/test_period_locks.py`.
