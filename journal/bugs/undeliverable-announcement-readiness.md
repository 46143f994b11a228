# One undeliverable announcement kept restarted nodes `starting`

**Found by** a model that reviewed the source.

**Symptom.** A restarted node never became ready while three neighbors had an announcement that it could not get.

**Cause.** Two announcements could exceed one frame together. `str.isprintable` follows the Unicode version of Python. A member that lacks a session
of a slot admits twice the organizer's limit, and others could not follow it.

**Fix.** Chunked replies. A fixed table of unprintable characters, which accepts unassigned ones and so everything that any Python accepted. Readiness
does not wait for announcements past an organizer's limit of pending sessions, unless the checkpoint has consumed them; those are admitted up to twice
the limit.

**Cost.** A name may hold an unassigned character. `normalize_name` still uses Python's tables, so versions can differ on whether a topic with a
character newer than Unicode 14 equals another spelling.

**Tests.** `test_organizer_past_its_limit_keeps_no_member_from_becoming_ready`, `test_announcement_spreads_and_ends[unicode]`,
`test_printable_characters_are_those_of_this_python_and_unassigned_ones`.
