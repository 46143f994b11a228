# A node with an empty disk said `none` although its request could still count

- **Found by** a model that listed the known bugs of 0.5.0 (K7).
- **Symptom.** A member lost its disk during a submission, whose entry had reached only two holders. Those were away when it read its register, so it showed `input_state` `none`. The entry counts if they return before the close.
- **Cause.** The read asked only for entries. A read quorum need not include a holder of an unacknowledged one.
- **Fix.** An entry is certified only after a read quorum has promised it. Holders now also show such a promise, which the member has signed. One from another disk keeps the input `pending`, until a submission or withdrawal replaces it or the session ends.
- **Cost.** The input is also `pending` if the lost disk's last attempt failed before its certificate: the member cannot tell the two apart.
- **Limit.** Two read quorums share only 8 share indexes. If all of those cheat, they can hide the promise of an unacknowledged request.
- **Test.** `test_empty_disk_does_not_report_an_unacknowledged_entry_as_none` in `tests/protocol/entry/test_register_read.py`. Its case with absent holders fails without the fix.
