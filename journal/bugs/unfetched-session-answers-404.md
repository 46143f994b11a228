# A close, cancellation or withdrawal answered 404 after a lost disk

- **Found by** a model that tested the nodes, as a lead; the test below confirmed it.
- **Symptom.** Until the announcement had been fetched again, the request got a final error.
- **Cause.** The node took its empty store as complete.
- **Fix.** These requests answer 503 for an unknown session while any roster version is catching up or has skipped sessions. A superseded version with under 5 live neighbors does not count, because it may never catch up.
  A later tester found the same 404 for submissions, which now have the check too. So does a list whose `id_prefix` matches nothing, which made the CLI exit with 4. `session status` uses it for a full ID too. Other reads still report what the node knows.
- **Cost.** A wrong ID gets 503 in that time.
- **Tests.** `tests/node/test_temporary_refusals.py`.
