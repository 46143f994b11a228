# The same document opened a second session, or got 400

**Found by** models that tested the clients, the request record and storage.

**Symptom.** With the document of `GET .../spec`, after a lost disk, after the upgrade from 0.2.0, or with a rounded range after `closes_at`.

**Cause.** Sessions were found by their encoding, which keeps a stated default and changed with the default of `grace_seconds`. A fetched old session
overwrote that index. The check of `closes_at` compared an unrounded range.

**Fix.** One lookup compares decoded specifications among the organizer's sessions of that period. An organizer that lacks old sessions first checks
the period with its neighbors.

**Cost.** That check takes a round trip, or answers 503. `announced-spec/` is no longer written; it is read once, to add the sessions of earlier
releases to `period/`.

**Tests.** `test_organizer_with_an_empty_disk_repeats_no_announcement`, `test_session_of_release_0_2_is_found_by_its_document`, and the last assertion
of the property test in `test_accepted_announcements.py`.
