# An announcement right after a cancellation returned the cancelled session

- **Found by** a model that tested the clients.
- **Symptom.** The organizer got 200, and the period had no session.
- **Cause.** The search for an equal document skipped refused sessions, but not those whose cancellation was still being decided.
- **Fix.** It skips both. At first it also skipped a session whose result had won against the cancellation, which a model that retested it found.
- **Cost.** None. If the cancellation loses against a close, the period's lock keeps members out of the second session.
- **Test.** `tests/protocol/test_replication.py`.
