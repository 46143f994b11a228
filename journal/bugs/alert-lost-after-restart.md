# An alert that ended with a restart was never posted again

**Found by:** a model that tested 0.5.0 (CL14).

**Symptom:** a second failed submission to a session reached no webhook if a restart had ended the first one's alert.

**Cause:** only memory knew which alerts were lasting, so nothing advanced the number in the event's ID, and the recurrence counted as delivered.

**Fix:** the store has the lasting alerts. A failed request's ends at the start, and any other one if it is absent 60 s later.

**Test:** `tests/node/test_webhook_alerts.py`.

**Cost:** one small record per lasting alert. A condition that takes over 60 s to return after a start is posted again.
