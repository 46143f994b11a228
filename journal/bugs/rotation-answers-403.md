# An announcement answered 403 during its organizer's key rotation

- **Found by** a model that checked the record of clients' requests.
- **Symptom.** For about a second, the answer was "the newest roster does not list this member", which no client retries.
- **Cause.** The node adopts the version before it reloads the key file, and has no engine for it in between.
- **Fix.** It answers 503 if the version lists its name.
- **Cost.** A node whose key was replaced answers 503 for good, with a message that names the key file.
- **Test.** `test_announcement_before_the_reload_of_a_rotated_key_may_be_retried` in `tests/node/test_temporary_refusals.py`.
