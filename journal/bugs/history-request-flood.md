# A returning node flooded its neighbors with history requests

- **Found by** a model that tested 0.5.0 (LI3).
- **Symptom.** With 256 open sessions of one topic, the node was throttled, answered 503 and fetched few results for up to minutes.
- **Cause.** Each session requested each of its 12 missing histories from all neighbors every second. They dropped everything above 512 requests a round, including those for the records, and charged it as violations.
- **Fix.** `HistoryExchange` merges equal requests and sends at most 128 a second, oldest first. They go through the `Downloader`, so a neighbor is not asked again before it has answered.
  Merging alone would not suffice: sessions of different topics lack different histories.
- **Cost.** A node that lacks the histories of 256 topics asks for the last ones a second later.
- **Test.** `tests/protocol/test_history_requests.py`.
