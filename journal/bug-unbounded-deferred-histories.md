# Deferred histories had no bound

- **Found by** a model that measured [sustained load](sustained-load.md).
- **Symptom.** Memory grew with the backlog.
- **Cause.** Each holds a layout until a job of the lowest priority runs.
- **Fix.** Beyond 128, the oldest is written at once.
- **Cost and limits.** The run on 1,000 nodes was not repeated.
- **Test.** `test_number_of_deferred_histories_is_bounded` in `tests/protocol/test_concurrent_histories.py`.
