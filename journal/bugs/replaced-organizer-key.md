# An organizer with a replaced key cannot close or cancel its earlier sessions

- **Found by** a model that tested the nodes, as a lead; the test below confirmed it.
- **Symptom.** Its new node answers 404. A session without `closes_at` stays open, locks its period for each submitter until it withdraws, and keeps the version's removed members connected. A rotation keeps the old key and is not affected.
- **Cause.** Voters verify a close with the key in the session's own roster version, and the new node cannot run that version.
- **Rejected.** Closing such sessions at the installation opens sums that the organizer may have meant to cancel, at a time that differs per node.
- **Failed attempt.** In a simulated prototype, members with the amendment accepted a cancellation by the new key, 0.1 s before two sessions closed. With 11 of 12 such members it worked, and with 3 it was ignored.
  With 6, both sessions were still `delayed` after 120 s, because one half required the cancellation in the manifest and the other rejected it.
- **Fix.** [Versions now spread by themselves](../amendments.md), so every voter soon knows the new key and accepts its close. The new node follows the earlier version with a `WriterEngine`.
- **Tests.** `tests/protocol/amendments/test_replaced_keys.py` and `tests/alliance/test_chain_amendments.py`.
