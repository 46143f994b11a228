# A cheater can hold a result certificate for a session that is refused as lost

- **Found by** a model that suspected [the removed fallback's hole](../failed-openings.md) in the confirmation of a gap.
- **Symptom.** Honest nodes refuse a session, and a cheater has a result for it that verifies offline. A node with an empty disk that meets the cheater first reports `done` for good, beside the others' `refused`.
  By reading, a light member with that gateway does too. Among 9 members it takes 2 cheaters, 4 restores and 3 members that are off at the close, and no honest member need have seen the result.
- **Cause.** A confirmation says only that no honest disk has the manifest. It voids no certificate. `skip_model.py` excludes this state as `is_forgotten`, and without that has a counterexample of 16 steps.
  The model finds no second certificate if one honest disk keeps the decision. It has one restore.
- **Fix.** Honest full members now [agree](../forgotten-results.md): one that may have confirmed the gap takes such a result only from 3 neighbors, or after the chain has voided the confirmations.
- **Open.** The cheater's copy still verifies offline, which no rule can prevent unless every open session locks its period for good after a joint restore. That entry has the proof.
- **Test.** `tests/faults/test_forgotten_results.py`, and expected failures in `tests/open_bugs/test_forgotten_results.py`.

## Without a cheater

A load run that restored all 9 nodes five times reported sessions as `done` and later as `refused`, in statuses, webhooks and `input_state`. Other refusals changed their reason, and other sessions answered 404.
Its record was not kept. In a repeat with two restores, 8 sessions changed their outcome, and none of the 9 restored backups had the first one. Four became unknown, and no backup had their IDs. That is the documented limit, which the checker does not know.
