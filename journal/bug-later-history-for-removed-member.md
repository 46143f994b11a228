# An expelled member read the means of a later result

- **Found by** a model that tested roster changes.
- **Symptom.** An open session of its roster version took a later version's result as history.
- **Cause.** All versions shared a topic's newest history.
- **Fix.** A history's rank has its roster version, and each version has its own index. An engine neither uses nor serves a later version's record.
- **Cost and limits.** Results of 0.3.0 have no version in their rank, and stay available to every version.
- **Test.** `test_expelled_member_gets_no_later_result_as_history` in `tests/alliance/test_superseded_versions.py`.
