# A removed member refused its neighbors' new keys

- **Found by** a model that tested rosters.
- **Symptom.** One amendment suspended a member and rotated 4 of its neighbors' keys. Its acknowledged input was excluded.
- **Cause.** Its node took records only from the versions that list it.
- **Fix.** [Every installed version supplies records](replaced-key-readmitted.md), at no cost.
- **Test.** `test_removed_member_accepts_the_rotated_keys_of_its_neighbors` in `tests/alliance/test_superseded_versions.py`.
