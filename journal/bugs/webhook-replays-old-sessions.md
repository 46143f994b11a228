# After downtime or a lost disk, webhooks got events of old sessions

- **Found by** a model that tested the clients, and one that tested storage.
- **Symptom.** A new URL got `done` for sessions that had finished before, and `open` for finished ones.
- **Cause.** A node dates a fetched session by its fetch, and has it as `open` until the outcome arrives.
- **Fix.** `node/webhook_baseline.py` stores the first five inventories of the neighbors for a new URL, and three of them decide whether a session had finished. `open` waits while inventories contradict it.
- **Cost.** Outcomes have no time, so after a lost disk every URL is new: it gets no event of a session that finished while the node was down. One more stored key per URL.
- **Tests.** `tests/node/test_webhooks.py`.
