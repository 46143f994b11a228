# Of two sessions that closed together, one left no history

- **Found by** a model that tested the statistics.
- **Symptom.** Its lanes had no band and no substitute price in the next period.
- **Cause.** Both summaries derived from the same one, and the next session took only one of them.
- **Fix.** A rank lists its parents. A composition names up to 12 histories from which no other derives, and each lane takes its newest entry, caps and price. Running a topic's sessions one after another would have ended their batching.
- **Cost and limits.** `session verify` needs `--previous` for each. [Voters check the list](chosen-histories.md).
- **Test.** `tests/protocol/test_concurrent_histories.py`.
