# A running session read `open` after a crash

- **Found by** a model that checked the record of clients' requests (K19).
- **Symptom.** With an `fsync` of 300 ms, a node that was killed just after it had reported `running` reported `open` until it heard of the close again. 0.3.0 does the same.
- **Cause.** The status showed a close before it was stored.
- **Fix.** Like a final status, `running` is reported only once the close is durable, and the status listeners are called then. The protocol acts on the close at once, as before.
- **Earlier objection.** Standing submissions and the passes of a profit session act on the same status. But both already race with a close while they read their file or poll the turnout, and get the same 409.
- **Cost.** For one commit after the close, a node says `open` and rejects a submission with 409.
- **Test.** `test_running_session_is_not_open_after_a_crash` in `tests/protocol/test_session_status.py`, which was an expected failure.
