# An early installer made no standing submissions

- **Found by** a model that tested rosters.
- **Symptom.** A node that installed a version before its neighbors had no input in sessions of the previous one, and no warning.
- **Cause.** All automation waited for the newest version to be ready.
- **Fix.** A standing submission needs only the version of its session. Announcements still wait for the newest.
- **Cost.** None.
- **Test.** `test_early_installer_makes_its_standing_submissions` in `tests/alliance/test_superseded_versions.py`.
