# The participation report called running members absent (open)

- **Found by** a model that tested the dashboard of 0.5.0 (DA6).
- **Symptom.** A running member without an input was absent from every result whose certificate did not need its signature.
- **Cause.** A collector stops at a quorum, so a missing signature proves nothing. Only persistent absences were confirmed with the member.
- **Attempt, 0d53f9f8.** Such results count only if the latest one is among them, and the member does not answer that it is ready.
- **Rejected.** Asking every member that any result lacks would open links to nearly all that submit nothing. So at most 100 are asked, besides the persistently absent ones.
- **Cost.** A member that has returned is no longer listed, and the released test of a paused member now reads the report before it resumes. The report takes 5 s while a member is off. For such a member, the count can include results from before it stopped.
- **Why it is reverted.** A cheater that takes no part, but answers the probe, vanished from the report, as did a member that is off only at the closes. A released test of the commands showed that; it had passed once on an overloaded machine.
- **Test.** `tests/open_bugs/test_participation.py`, an expected failure.
