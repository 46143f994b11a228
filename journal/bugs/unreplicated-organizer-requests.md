# A lost disk undid an acknowledged cancellation

- **Found by** a model that checked a record of requests.
- **Symptom.** An organizer that was cut off answered 200 to a cancellation and lost its disk. The session published a result. A close or an announcement could be lost likewise.
- **Cause.** The node waited for its own disk and at most 5 s for its kernel's send buffers.
- **Fix.** It answers 200 once 3 neighbors have stored the request, and otherwise 503 after 20 s. One of them is honest and keeps its disk. `sessions/replication.py` has the two frames.
- **First case.** The cancellation now answers 503. The session still publishes, as it may after a request that was not acknowledged, so the original script, which ignores the answer, still fails.
- **Cost.** Each such request takes a further round trip and commit, and an announcement two. With 6 neighbors down none is acknowledged.
- **Test.** `tests/protocol/test_replication.py` and `tests/node/test_organizer_acknowledgements.py`.
