# A confirmed late session did not readmit removed members

- **Found by** a model that checked a lead on withdrawals after removals.
- **Symptom.** One amendment rotated the organizer's key and suspended four neighbors of a member. Its withdrawal from a [confirmed session](session-late-after-rotation.md) kept answering 503, although every node ran.
- **Cause.** The confirmation allowed inputs, but admission still treated the session as a stolen key's, so the witnesses stayed disconnected.
- **Fix.** Both use the same condition.
- **Not changed.** If removed neighbors have stopped, they are absent witnesses. With three of them and a restart, a withdrawal takes effect but answers 503; with four, a restarted node stores none. They might hold a dealing that the disk lacks, so 200 could be false.
- **Cost.** Removed members stay connected until such a session ends, as for any session of a remaining organizer.
- **Test.** `test_endorsed_session_readmits_the_witnesses_of_a_withdrawal` in `tests/alliance/test_superseded_versions.py`.
