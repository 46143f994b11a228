# An announcement that peers rejected blocked its organizer

**Found by** models that tested the request record and the statistics.

**Symptom.** A lane with `max` and `default_price` of `3000 * 1.1` got 200. No peer accepted it, or any later announcement of that organizer.

**Cause.** The API validated the document, and peers its encoding, which rounds the range but not the price. Peers take announcements only in
sequence.

**Fix.** The organizer runs the peers' check on the encoded bytes before it signs (`prepare_spec`). A price may differ from its range by the rounding
tolerance, so what 0.3.0 stored is now valid and runs. Any other signed, invalid announcement is stored without a session: it spreads, takes its
sequence number and counts toward the organizer's limit of 256, which bounds the gaps in the checkpoint. A valid fork replaces it.

Rejected: a session that is refused at once, because every reader of sessions would need to handle an undecodable specification.

**Cost.** An announcement is validated twice at its organizer. New key `invalid-announcement/`.

**Tests.** `tests/protocol/test_accepted_announcements.py`, with a seeded property test. `python -m tests.upgrade.check_blocked_organizer` blocks an
organizer on the real 0.3.0 and upgrades it.
