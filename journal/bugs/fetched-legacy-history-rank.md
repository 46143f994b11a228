# After a lost disk, a late result displaced a later version's history of 0.3.0

- **Found by** a model that tested the operator's tools.
- **Symptom.** If such a member proposed the topic's next session, a lane that only the later version had opened got no band.
- **Cause.** Only the [migration](later-history-for-removed-member.md) gave a rank of 0.3.0 its roster version. An outcome that was fetched again kept version 0.
- **Fix.** The version that stores such an outcome ranks it in the same way.
- **Cost.** None.
- **Test.** `tests/protocol/test_legacy_history_index.py`, in every order of arrival.
