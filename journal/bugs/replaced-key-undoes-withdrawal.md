# The standing rule of a member with a replaced key undid its withdrawal

- **Found by** a model that tested the operator's tools, by reading.
- **Symptom.** A member withdrew, and replaced its key in a new directory. Its standing rule submitted to the next session of that period.
- **Cause.** `init` marks a store as a new member's, so no loss was reported.
- **Fix.** If [an earlier version](new-neighbors-hide-period.md) lists such a member, the node reports an empty disk, which pauses its standing topics. They [wait](membership-check-timeout.md) for the previous version.
- **Cost.** After a replaced key, each topic needs one manual submission.
- **Test.** `test_standing_rule_of_a_replaced_key_undoes_no_withdrawal` in `tests/alliance/test_periods_across_versions.py`.
