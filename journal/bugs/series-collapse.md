# An endless series of sessions collapsed

- **Found by** a model that tested 0.5.0 (LI6, K52, K53).
- **Symptom.** On 1,000 nodes, one session every 3 s gave no result for two minutes, and 33 of 60 were refused with their acknowledged inputs.
- **Cause.** Owners dealt lone entries as fast as they could. Their timeouts then added dealings, issuers and verifiers, jobs starved behind frames, every close waited for any backlog, and nothing slowed the organizers.
- **Fix.** [Pacing, timeouts that follow the queues, and a throttle for announcements](../overload.md).
- **Tests.** `tests/faults/test_overload_series.py`, `tests/protocol/entry/test_queue_timeouts.py`, `tests/protocol/test_announcement_throttle.py`.
- **Cost.** In a series on slow nodes, an acknowledgement waits until its session is up to 11 s old. Under overload an announcement can answer 503.
