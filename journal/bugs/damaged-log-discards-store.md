# Damage to both copies of a log record discarded the whole store

- **Found by** a model that listed the known bugs of 0.5.0 (K6).
- **Symptom.** With the first 8 KB of `store.db` overwritten, or one record damaged in both logs, the node started on an empty store. It lost its submissions, its exposure records and its archive.
- **Cause.** Opening knew only an intact log and a corrupt one. The two headers are adjacent, so one stray write destroys both.
- **Fix.** `storage/salvage.py` finds the log without a header, joins a record from the intact pages of both copies, and ends the log before the first record that stays unreadable. That state is marked like a backup, so the witnesses say whether it is current. The archive stays, and the damaged file goes to `corrupt/`.
- **Rejected.** Applying the records after the gap. The missing one may have deleted a submission or stored a vote, so the result is a state that the node never had. An earlier state is an old disk, which the protocol handles.
- **Cost.** One copy of the file at that start. Without the space for it, the node starts empty as before.
- **Open.** The first record is the whole index. If the same page of it is damaged in both copies, no state is readable. A store of format 1 has one copy, and is not salvaged.
- **Test.** `tests/node/test_salvage.py`, and `test_node_that_has_lost_both_headers_keeps_its_submission` in `tests/node/test_recovery.py` on node processes. Both fail without the fix.
