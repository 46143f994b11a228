# A recurring session with a long delay was never announced

**Found by:** a model that tested 0.5.0 (CL18).

**Symptom:** a rule whose `delay_hours` was at least its period announced nothing, without a warning.

**Cause:** `list_runs` began with the current period, whose run was then never due.

**Fix:** it begins with the period that was current `delay_hours` ago. Beginning with every run that has not closed was rejected: a new daily rule with a long `open_hours` would announce years of past days.

**Test:** `tests/node/test_automation.py`. **Cost:** none.
