# A session that the old release announced during the upgrade omitted stored inputs

- **Found by** a model that tested upgrades on node processes (YB5).
- **Symptom.** 24 of 28 members had upgraded when the organizer announced a session on 0.4.0, and 4 members submitted to it there. The organizer upgraded and closed. The result came 1.5 s later without those 4 inputs.
- **Cause.** A member that lacked the session at its first start joined the barrier only when F + 1 neighbors reported it. A few late members cannot cause that, so a quorum froze the session at once.
- **Fix.** The organizer signs the barrier of each own session, and the reports flood that signature. A member that verifies it joins the barrier. It verifies at most one invalid signature per report.
- **A wrong first version** treated such a barrier like any other. But an organizer can sign a new session too, and a barrier also makes a member request the admission under its own name, and exempts the session from its refusal after a gap. So a barrier is now *confirmed* only by the own store or by F + 1 neighbors that have confirmed it, and an unconfirmed one only delays the freeze.
- **Other options.** Recognizing the release from the announcement fails, because 0.2.0 to 0.6.0 encode most specifications alike. Believing one neighbor lets one cheater delay every new session by 10 minutes.
- **Cost.** An organizer can delay the freeze of its own session as long as a migration can last, even with `closes_at`. A session without a barrier has no further frame, signature or write. Model rule 41 is unchanged; the model has one member, and does not cover how the barrier spreads.
- **Open.** If the session closes before its organizer has upgraded, only ordinary members know its origin, and up to F of them around a member look like cheaters. Marking the announcements of new releases would close that, and changes the signed announcement.
- **Test.** `tests/upgrade/test_late_announcements.py`. Its cases with a late member fail without the fix.

**Review by a model, in the simulator.** A signed barrier of a new session delayed no other organizer's session, and no refusal after a gap.

- **A late input (YJ1, open).** The holders take entries until the freeze. A cheating organizer's own input was committed 60 s after `closes_at`, and counted. Honest nodes still refuse their owners' requests. The window is about 10 minutes, instead of the grace period's 20 s. The organizer could have announced a later `closes_at`, so this is the lesser fault. The same mark on new announcements would end it. `test_signed_barrier_does_not_extend_a_new_session_beyond_closes_at` shows the delay.
- **Repeated IDs (YJ2, fixed).** `unconfirmed_ids` could repeat one ID 480,000 times. The neighbor retained that report, and each chain update then took 6.5 ms instead of 0.02 ms. A report with more of them than `distances` is now a violation. `test_report_has_no_more_unconfirmed_ids_than_sessions` fails without that.
