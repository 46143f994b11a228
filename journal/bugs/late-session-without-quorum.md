# A session announced just before a removal never ended

- **Found by** a model that tested rosters.
- **Symptom.** The organizer announced before it installed a version that removed 4 of 9 members. The session stayed `delayed`, and could not be cancelled.
- **Cause.** A superseded version without sessions disconnected its removed members for good.
- **Fix.** Admission is derived from the version's unfinished sessions, at each change of their status. A removed node keeps dialing for 7 days, so that it learns of such a session.
- **Cost.** Those dials are refused, at one handshake per neighbor every 2 s.
- **Test.** `test_late_session_readmits_the_removed_members` in `tests/alliance/test_superseded_versions.py`.
