# A new `min_period_hours` ignored earlier contributions

- **Found by** a model that tested rosters.
- **Symptom.** Seconds after a session, an amendment set 144 hours, and every node took an input to the same topic.
- **Cause.** The time of a submission was stored only while the setting was above 0.
- **Fix.** It is always stored. Submissions that 0.3.0 took under a setting of 0 have no such time.
- **Cost.** One small key per submission.
- **Test.** `test_new_min_period_hours_counts_earlier_contributions` in `tests/alliance/test_periods_across_versions.py`.
