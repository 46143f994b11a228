# An expelled member read the means of a later result

- **Found by** a model that tested roster changes.
- **Symptom.** An open session of its roster version took a later version's result as history.
- **Cause.** All versions shared a topic's newest history.
- **Fix.** A history's rank has its roster version, and each version has its own index. An engine neither uses nor serves a later version's record.
- **Second fix.** A model that tested upgrades saw the leak again with a result of 0.3.0, whose rank has no version. The version that ran the session now moves it to its own index, under its own version: without that, a late result of the older version displaced it.
- **Cost and limits.** A session of an older version that is open at the upgrade can lose its history. A member that knows the ID of a result of 0.3.0 can still request its record, as it could under that release.
- **Test.** `test_expelled_member_gets_no_later_result_as_history` in `tests/alliance/test_superseded_versions.py`, and `tests/protocol/test_legacy_history_index.py`.
