# After a lost disk, an older history of 0.3.0 outranked a newer one

- **Found by** a model that retested the fixes of the operator's tools.
- **Symptom.** Under 0.3.0, a session of version 1 finished after one of version 2. After the upgrade and six lost disks, 5 to 9 of 14 topics used the older history.
- **Cause.** The migration gives a roster version only to a topic's newest result. [A fetch](fetched-legacy-history-rank.md) gave one to each version's newest.
- **Fix.** A fetched result gets its version only if no index names a newer one of 0.3.0, and the older ones then lose theirs.
- **Rejected.** Undoing the earlier fix, which brings its bug back.
- **Cost.** Each fetched result of 0.3.0 reads the topic's newest records.
- **Test.** `tests/protocol/test_legacy_history_index.py`, for every order of three versions and of arrival.
