# A scheduled announcement held up standing submissions

- **Found by** a model that reviewed the automation.
- **Symptom.** While a scheduled announcement waited for its neighbors, for up to 50 s, the node made no standing submission and installed no roster version.
- **Cause.** One loop awaited all of them in turn.
- **Fix.** The announcements run one after another in a task of their own.
- **Cost.** None.
- **Test.** `test_waiting_announcement_delays_no_submission_and_starts_once` in `tests/node/test_standing_passes.py`.
