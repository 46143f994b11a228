# A board could repeat a change that was vetoed before the upgrade

- **Found by** a model that upgraded nodes of 0.5.0 with pending proposals (WH5). The repeated suspension had no vetoes, and its veto period ran.
- **Cause.** [The history](repeated-vetoed-change.md) recorded a veto only when it arrived.
- **Fix.** A start also records the stored vetoes that the history lacks.
- **Cost.** Those count for 30 days from the upgrade.
- **Test.** `test_board_cannot_repeat_a_change_that_was_vetoed_before_the_history_was_kept`.
