# A damaged result from `fetch-earlier` was never fetched again

- **Found by** a model that tested storage.
- **Symptom.** It answered 404, while `node status` said that it was being fetched.
- **Cause.** Only engines fetch lost outcomes, and none runs for a roster version without this member.
- **Fix.** It answers 503, and the node repeats the fetch every 30 s while such a key is lost. The result keeps its finish time.
- **Cost.** If the policy no longer shares earlier results, it answers 503 until the policy does again.
- **Test.** `tests/node/test_lost_earlier_results.py`.
