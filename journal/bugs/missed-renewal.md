# An organizer that was cut off omitted a new light member

- **Found by** a model that tested 0.5.0 (RO7). The light member got 404 for a period that was announced after it had joined.
- **Cause.** Only the organizer requested the renewal, and it did not know of the change.
- **Fix.** A member does not admit a session that arrives over 5 s after it has learned of such a change, and requests the renewal itself. The seal overtakes the session, and its organizer announces it again.
  Members may disagree about that time. Each therefore accepts a seal that reserves the session, so either outcome has a quorum.
- **Rejected.** Asking the neighbors for their version before each announcement costs a round trip, and a cut-off organizer could no longer queue one.
- **Cost.** The session gets a new ID. A node that returns can request a renewal that no announcement needed yet.
- **Test.** `test_session_has_the_light_members_that_joined_before_its_announcement`.
