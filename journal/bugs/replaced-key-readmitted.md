# A replaced key was admitted again

- **Found by** a model that tested rosters.
- **Symptom.** With a version 1 session open, version 2 rotated a member's key and version 3 suspended it. Peers then pinned the old key, counted its input, and refused the real member.
- **Cause.** The transport took its records only from the versions that still had sessions, so version 1 decided the key.
- **Fix.** The newest installed version that names a member, also as suspended, decides its key and address. Versions decide only which names are admitted. All installed rosters apply before the first engine starts.
- **Cost.** None.
- **Test.** `test_replaced_key_stays_refused_after_its_member_is_removed` in `tests/alliance/test_superseded_versions.py`.
