# A restore during a roster change went unreported

- **Found by** models that tested rosters, the core and storage.
- **Symptom.** A member withdrew from a session that the organizer had announced under the previous version. After a restore nothing was reported, and the standing submission was counted.
- **Cause.** Only that version's check saw the old disk, and a version that had once been without sessions got no loss listener.
- **Fix.** Every version reports a loss. Only an inconclusive check of a superseded version without sessions is ignored, because its witnesses may have left.
- **Cost.** If an old version completes its check later than the newest, one loss pauses the standing submissions twice.
- **Test.** `test_restore_is_reported_when_only_a_superseded_version_shows_it` in `tests/alliance/test_superseded_versions.py`.
