# A lost session voided inputs without notice

- **Found by** models that tested 0.5.0: CO4, CO5, RE6, RE7, OP2, OP6 and OP9.
- **Symptom.** Members whose disks were lost or restored got no `not_counted`. An organizer among them did not announce the session again. Before the loss was complete, every submission answered 503, and the status had no reason.
- **Cause.** The alert needed `has_input`, and the announcement `is_owner_announcement`. Both were on the lost disks.
- **Fix.** Every member confirms a lost session, so a disk that has signed for it knows that no earlier disk has seen its end. It announces its own such sessions again, unless its key was replaced since.
  It raises the alert unless its register is known to be empty. The abstentions also give an open session without a write quorum its `reason`.
- **Test.** `tests/faults/test_lost_sessions.py`.
- **Cost.** After a joint restore, members that never submitted get the alert too, because nobody can tell. A session record has one more field.
