# A session was refused before its 60 s, or with enough inputs

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

- **Found by** models that tested restarts and checked a record of requests.
- **Symptom.** After a restart of an uninvolved node, a session was refused while its last submitter still had time. So was one whose five attempts each lacked another submitter.
- **Cause.** The chain counted attempts, but the delays between them lived in each proposer's memory.
- **Fix.** Each voter rejects such a refusal until it has known the close for 60 s, so a restart can only postpone it. If the attempts together have shown enough inputs, the wait is 240 s.
  That first rested on each coordinator's memory, and a model that tested overlapping absences got a refusal after 280 s, from a submitter that had skipped decisions. The checkpoint now has the submitters, and voters enforce both waits.
- **Failed attempt.** That wait was first 600 s. In 3 of 20,000 seeds of the fault sweep such a submitter never returned, and the session missed the sweep's 300 s for a final answer (`tests/faults/test_departed_submitters.py`). One that returns after 240 s now finds the session refused.
  A retest showed that two cheating coordinators could then refuse within a longer grace period, so voters wait for at least `grace_seconds`. They count from the close, not from a later absence (`tests/protocol/test_shortfalls_with_grace.py`).
- **What remains.** A submitter that is absent from every attempt for over 60 s cannot be told from a member without an input, so the session is refused, as promised. The first script pauses one for 90 s, and still gets that refusal.
  No wait removes this: a run in which it returns just after the refusal equals, until then, one in which it never does. A `grace_seconds` of up to 600 lengthens the wait.
- **Cost.** If over 3/8 of the members have just restarted, a proposed refusal costs its slot one view. The checkpoint has one bit per member for each session that waits.
- **Test.** `tests/protocol/test_shortfalls.py`, and `test_session_with_just_enough_inputs_awaits_an_absent_submitter`, which is expected to fail.
