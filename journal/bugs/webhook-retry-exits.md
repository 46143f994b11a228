# A retry of the webhook task ended the process

**Found by:** a model that tested 0.5.0 (X5).

**Symptom:** one exception in the task, while a delivery was in flight, ended the node with `CancelledError`.

**Cause:** the task cancelled its requests but kept them, and its retry read the result of a cancelled one.

**Fix:** it forgets them. Their events are still undelivered, so they are sent again.

**Test:** `tests/node/test_webhook_alerts.py`. **Cost:** none.
