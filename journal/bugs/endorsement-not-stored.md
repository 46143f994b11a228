# A restart forgot an organizer's confirmation of a session

- **Found by** a model that read the code of the operator's tools.
- **Symptom.** After a restart with the organizer down, a correction to a [confirmed session](session-late-after-rotation.md) got 409.
- **Cause.** The confirmation was only in memory.
- **Fix.** It is stored with the confirming key until the session ends, and holds while the newest version lists that key as an organizer's.
- **Cost.** None.
- **Test.** The tests of endorsements in `tests/alliance/test_superseded_versions.py` and `tests/node/test_roster_transition.py`.
