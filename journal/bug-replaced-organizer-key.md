# An organizer with a replaced key cannot close or cancel its earlier sessions

- **Found by** a model that tested the nodes, as a lead; the test below confirmed it.
- **Symptom.** Its new node answers 404. A session without `closes_at` stays open, locks its period for each submitter until it withdraws, and keeps the version's removed members connected. A rotation keeps the old key and is not affected.
- **Cause.** Voters verify a close with the key in the session's own roster version, and the new node cannot run that version.
- **Open.** No fix was built; two were rejected on paper. Closing such sessions at the installation opens sums that the organizer may have meant to cancel, at a time that differs per node.
  Accepting the new key makes a proposal's validity depend on the versions that each voter has installed, so honest voters would disagree. A sound close must carry the chain of rosters, which changes the peer protocol.
- **Test.** `test_organizer_with_a_replaced_key_cancels_its_open_session` in `tests/open_bugs/test_stranded_sessions.py`.
