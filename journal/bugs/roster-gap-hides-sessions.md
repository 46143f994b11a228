# A damaged roster file hid the sessions of earlier versions

- **Found by** a model that tested the [fix for damaged roster files](damaged-roster-undoes-amendments.md), which caused it. No release has it.
- **Symptom.** With version 2 of 3 damaged, the results of version 1 answered 404. So did a withdrawal from its open session, and the input counted once the file was back.
  A member that had installed earlier versions after joining still fell back to version 1.
- **Cause.** The store had only the newest roster, which cannot be linked to a version below the gap. Its list of predecessors was updated only when the newest version changed.
- **Fix.** The store keeps every amendment under its predecessor's ID, so the chain has no gap and needs no list.
- **Rejected.** Answering 503 below a gap still prevents the withdrawal.
- **Cost.** The store grows with the amendments, as the roster directory does. The first intact file is still the trust anchor, so a node without one does not start.
  A node that runs a copy adopts a different roster of that version only after a restart, and warns of the rejected file until then.
- **Tests.** `test_sessions_below_a_lost_file_keep_their_results_and_withdrawals` and `test_copies_cover_earlier_versions_that_were_installed_later` in `tests/alliance/test_damaged_rosters.py`.
