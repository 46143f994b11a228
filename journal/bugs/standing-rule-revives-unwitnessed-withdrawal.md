# A standing rule revived an unwitnessed withdrawal

- **Found by** a model that reviewed the resubmission (WJ4), on 16 node processes. Release 0.5.0 has it too.
- **Symptom.** A node started with 3 neighbors absent, took a withdrawal, and was restored from an earlier file copy. After a cancellation, its standing rule submitted to the period's next session.
- **Cause.** The copy [passes its check](resubmission-revives-withdrawal.md). The holders showed the withdrawal, but the node forgot that at the refusal.
- **Fix.** The session's record keeps that the holders have shown a later request, and automatic inputs omit its period.
- **Test.** `tests/node/test_standing_after_copy.py`, which fails without the fix.
- **What remains.** A copy that starts only after the refusal cannot read the register (`tests/open_bugs/test_standing_after_copy.py`). Two fixes were considered, and neither was built.
  Omitting every period with an unread register would stop the rules of all nodes that are off during a cancellation. Recording requests in the wide group covers only members that have one, and their rules would have to await its check.
- **Cost.** None for an intact disk.
