# An old modification time of a roster file made open sessions late

- **Found by** a model that read the code of the operator's tools.
- **Symptom.** After a file was moved into `rosters/` with its time preserved, a session from before the installation answered 409.
- **Cause.** That time counted as the installation, and could also lower the stored one.
- **Fix.** The stored time stands. A version is installed when the node first sees it, if the store has run only earlier ones.
- **Rejected.** Always taking the first sight, or the inode's change time: a lost store, a restore or the upgrade would renew the 7 days of removed members. Those cases still use the modification time.
- **Cost.** A restored file copy from before the amendment renews the 7 days once.
- **Test.** `test_old_modification_time_makes_no_session_late` in `tests/alliance/test_roster_files.py`.
