# The session list's pages never ended while an own roster file was missing

- **Found by** a model that tested the operator's tools.
- **Symptom.** After `fetch-earlier`, 100 pages held 60 of 70 sessions.
- **Cause.** An archived session had its own row and that of its fetched copy, at different positions. The [earlier fix](fetched-copies-hide-own-sessions.md) applied only once the file was back.
- **Fix.** The index omits the own row of a version that does not run, if there is a copy.
- **Cost.** A page that meets such a row reads all matching rows of the archive.
- **Test.** `test_pages_list_each_archived_session_once_beside_its_fetched_copy` in `tests/alliance/test_roster_files.py`.
