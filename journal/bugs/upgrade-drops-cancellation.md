# The upgrade from 0.2.0 dropped an acknowledged cancellation

- **Found by** a model that tested storage.
- **Symptom.** The organizer upgraded after `closes_at`, and the cancelled session published a result.
- **Cause.** The signed statement of a close changed, so only the organizer could carry a cancellation over.
- **Fix.** Every member keeps the old signed cancellation as the signature of a new one, and `verify_close` accepts that. It spreads like any other, so one holder suffices.
- **Cost.** Nodes keep a verifier for that one statement. A store that 0.3.0 has already converted has the cancellation only on the organizer.
- **Test.** `tests/upgrade/test_version2_requests.py`.
