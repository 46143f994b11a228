# `delayed` returned to `running`, and `finished_at` moved back

- **Found by** a model that tested acceptance and the archive.
- **Symptom.** A session without a quorum showed `running` for 5 s at each phase change. A kill right after a result changed its `finished_at`.
- **Cause.** The delay was measured per phase. The finish time was reported one commit before it was durable.
- **Fix.** A reported delay lasts, with its latest reason, until a slot opens or refuses the session. A later phase that stalls is a new delay. The final status waits for the commit of its time.
- **Cost.** A result is reported one commit later.
- **Test.** `tests/protocol/test_session_status.py`.
