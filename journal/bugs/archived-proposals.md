# Archiving removed pending proposals

- **Found by** a model that tested 0.5.0 (TC1).
- **Symptom.** After 48 sessions, the next restart or new chain lost every pending proposal with its approvals and vetoes.
- **Cause.** The archiver moved every `lock/` key, and the proposals' storage listed only the log.
- **Fix.** The archiver leaves them in the log, and a start copies back those that 0.5.0 has archived. Their veto periods start again.
- **Cost.** After the upgrade, an unexpired proposal that had vanished is pending again.
- **Test.** `tests/alliance/test_archived_proposals.py`.
