# A resent `unschedule` answered 404, and the schedule returned

- **Found by** a model that tested the clients.
- **Symptom.** With failing writes, the first request got 503 and the second 404. After a kill the schedule was back.
- **Cause.** The second request saw the queued deletion, and did not wait for its commit.
- **Fix.** A deletion leaves an empty value. A resend writes it again and gets 200 once that is durable. A topic that never had a schedule still gets 404.
- **Cost.** One key for each topic that has had a schedule.
- **Tests.** `tests/node/test_unscheduling.py`. `tests/node/test_organizing.py` expected 404 for a resend, against the promise of idempotence; it now expects that for an unknown topic.
