# An acknowledged cancellation lost after a partition

- **Found by** a model that tested the replication of organizers' requests.
- **Symptom.** An organizer and 3 neighbors were cut off. Its cancellation got 200, and the others published a result at `closes_at`.
- **Cause.** Three copies survive a lost disk, but need not meet the quorum that opens the session.
- **Fix.** A cancellation is acknowledged only once the session has ended: 200 if it is refused, 409 if the result won, and otherwise 503 after 20 s.
- **Cost.** The request waits for a slot, and for up to 2 s more right after the announcement. Without a quorum it answers 503.
- **Test.** `tests/protocol/test_replication.py`.
