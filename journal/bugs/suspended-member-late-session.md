# A member that was suspended under 0.3.0 took late sessions as timely

- **Found by** a model that retested the fixes of rosters.
- **Symptom.** After the upgrade, it gave input to a session that a demoted organizer had announced after the amendment. The other members answered 409.
- **Cause.** Release 0.3.0 recorded only the versions that it ran, so the upgrade looked like the installation of the suspension.
- **Fix.** A version's start marker is no longer empty. If it is, and the node cannot run the next version, that file's modification time decides once which sessions are late, as for the other members.
- **Cost.** If a file with an old time is installed during the upgrade itself, earlier sessions are late for that member.
- **Tests.** `tests/alliance/test_upgraded_transition.py`.
