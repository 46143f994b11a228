# A restored node acknowledged the withdrawal of a counted input

- **Found by** a model that tested the core, and one that checked the clients' record.
- **Symptom.** A member withdrew, made a backup, submitted again and was counted. After a restore, a withdrawal answered 200.
- **Cause.** The disk check invalidated only stored submissions. A stored withdrawal was taken for the last request.
- **Fix.** Withdrawals are marked as unchecked and discarded like submissions. After the close, a repeated request on an unchecked one answers 503.
- **Cost.** After a restore, the owner is told to submit again also where it had withdrawn.
- **Test.** `test_restored_withdrawal_is_not_acknowledged_after_a_later_input_was_counted` in `tests/faults/test_stale_inputs.py`. Both cases on node processes now answer 409.
