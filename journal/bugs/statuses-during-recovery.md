# Statuses after a joint restore showed `open` and `none` wrongly

- **Found by** a model's load run with joint restores of 9 node processes. Both reproduce in every simulated restore.
- **Symptom.** A lost session went from `delayed` back to `open` up to three times before its refusal, once saying that "its acknowledged inputs still count".
  And if the backups lacked a session's admission, `input_state` was `none` for as long as a member was absent, although that member's result counted the input.
- **Cause.** The status was `delayed` only while a confirmation was missing, so not before the first signature, nor between the last one and the slot. Only an admitted session could have an unknown input.
- **Fix.** The status follows the unconfirmed gap and the abstentions. The input to a session without an admission is `pending` from the disk check until the gap is confirmed.
- **Test.** `tests/protocol/amendments/test_recovery_statuses.py`.
- **Cost.** A member that has submitted nothing also sees `pending` in that time, with its alert. Its node must run anyway, to confirm the gap.
- **Limit.** An intact session still goes from `delayed` to `open` when the gap is confirmed. A lost one can too, on a node that restarts or gets the abstentions after that confirmation.
