# A waiting standing rule hid errors that outlast the wait

- **Found by** a model-made review of [the wait for a predecessor](standing-rule-fixes-old-bands.md) (YE1). No release has it.
- **How it showed.** After a lost disk or a stricter policy, `node status` said only that the rule waits, and "keep the node running". The rule would never submit, but its alert came only when the predecessor ended, which can be 11 hours before the deadline. Unapproved terms and a missing file were hidden too.
- **Cause.** The wait came before every check.
- **Fix.** A waiting rule reads its file and checks the terms first. It repeats a successful check only once a minute, because that takes about 30 ms for 50,000 lanes.
  The file comes first, so that a rule without one approves no terms.
- **Test.** `test_wait_hides_no_error_that_outlasts_it` in `tests/node/test_standing_series.py`, which failed before. The lost disk was rerun on 9 node processes.
- **What remains.** The file's rows are checked only after the wait.
