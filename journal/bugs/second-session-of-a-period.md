# Late carriers were told that their inputs count in a second session

- **Symptom.** An organizer announced an open topic and period again for ten late carriers. Each was told that its input counts. The session was refused for too few inputs.
- **Cause.** A period counts each member once, and each protected session needs a quarter of the members. Nothing checked either before the close.
- **Fix.** The organizer's node refuses a protected session whose period has an open one, unless `allow_repeat` is set. A member refuses an input to a session that the period's results have left too few members. The receipt says that an input counts if the session gets enough inputs.
- **Not refused.** An exact session, because `allow_repeat` lets everybody count again. A replacement of a cancelled session, or of one that a later roster has blocked. A session after the first has ended, because enough members may remain.
- **What remains.** Two organizers that announce within the same moment both succeed, and so does a node of 0.6.0. An input to the second session is accepted while the first is still open.
- **Test.** `tests/node/test_second_sessions.py`.
