# One rejected webhook event suppressed other events

- **Found by** a model that tested the clients.
- **Symptom.** A session that opened and closed during the backoff of another event never got its `open`.
- **Cause.** All events shared one backoff, which a status change did not interrupt.
- **Fix.** Each event has its own backoff. Up to 16 sessions have a request in flight, and first attempts take precedence.
- **Cost.** Events of different sessions can arrive concurrently and in any order.
- **Tests.** `tests/node/test_webhooks.py`.
