# Two unusable combinations of statistics were accepted

- **Found by** a model that tested the statistics.
- **Symptom.** `weighted_mean` or `price` published the exact mean beside `trim_count` 1. A session with curves and `weighted_mean` rejected every file.
- **Cause.** The rule checked only the name `mean`, and a curve file has no volumes.
- **Fix.** `check_combination` runs at the announcement and before each submission. It covers every `max_volume` and objective of an exact session, because a small cap or a penalty near 1 also gives the mean.
- **Cost and limits.** Peers still accept such an announcement, so that stored sessions open. It takes no new input. A model that reviewed this found that inputs stored by 0.3.0 were still opened. A node now withholds such an input beside `trim_count` 1, so the session is refused and its files and period are free again.
- **Test.** `tests/protocol/test_rejected_combinations.py`.
