# A session of 0.4.0 waited 10 minutes for an expelled member

- **Found by** a model that tested upgrades, as a lead, and reproduced in the simulator.
- **Symptom.** A closed session of 0.4.0 stayed `delayed` after the only member that had not upgraded was expelled.
- **Cause.** The barrier awaited every neighbor that had not reported its migration, although the manifest drops an expelled member's input.
- **Fix.** An expelled neighbor is awaited only while it sends reports, which may be about other members.
- **Cost.** None.
- **Test.** `test_closed_session_does_not_await_an_expelled_member` in `tests/upgrade/test_late_announcements.py`, which fails without the fix.
