# After its organizer's key rotation, a session rejected members that fetched it anew

- **Found by** a model that retested the [limits on former organizers](expelled-organizer.md).
- **Symptom.** A member that had been down, or had lost its disk, got 409 for an open session that all others had.
- **Cause.** For that node the announcement arrived after the new key, as one from a stolen key would.
- **Fix.** The node asks the organizer, whose link proves the new key. It confirms a session that its owner has announced on this disk.
- **Failed attempt.** Confirming every session that the organizer had before it installed its key. A model that retested it sent one from the stolen key to an organizer that installed last.
- **Rejected.** Asking the neighbors: those that install late would confirm a stolen key's session.
- **Cost.** One round trip. The input still gets 409 while the organizer is unreachable, or if that has lost its disk too, or announced under 0.3.0.
- **Tests.** `tests/alliance/test_superseded_versions.py`, `tests/node/test_roster_transition.py`.
