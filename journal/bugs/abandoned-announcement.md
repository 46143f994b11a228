# An announcement took effect after its client had left

- **Found by** a model that reviewed the API.
- **Symptom.** A client timed out or was interrupted during the check of the constraints or of the period. The session was announced afterwards, possibly beside a corrected one.
- **Cause.** The connection was checked before those waits.
- **Fix.** It is checked right before the announcement is signed, as for a submission.
- **Cost.** A client must stay connected until those checks end.
- **Test.** `tests/node/test_request_order.py`.
