# A rotation and a suspension in one amendment cut the member off

- **Found by** a model that tested the operator's tools.
- **Symptom.** Its acknowledged input to an open session was excluded as absent.
- **Cause.** The peers admitted the new key, but `roster install` switched keys only for an active member.
- **Fix.** It also switches for a suspended record.
- **Cost.** None.
- **Test.** `test_member_that_is_suspended_with_a_rotation_finishes_its_session` in `tests/alliance/test_superseded_versions.py`.
