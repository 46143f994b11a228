# A waiting rule submitted stale rows, or none

- **Found by** a model that retested [the wait](waiting-standing-rule.md).
- **Symptoms.** A final export that was empty or had a typo for 12 s lost to the stored rows for good, as did one with a credited load. The stored rows never counted after the file was moved or `max_repeats` was edited. The dashboard had no Withdraw button during the wait.
- **Causes.** Any later file ended the wait, and a row count selected the export. The file was read before the stored rows, whose digest covered the whole rule. The button needed a stored input.
- **Invariant.** The latest accepted export counts. Its stored rows replace the file only once the file has later rows and none of the period, or the wait ends.
- **Fix.** The row count only produces a notice. A rejected final export gets an input without lanes, with or without stored rows, so the turnout does not show whether there are any. The digest covers the file's path, the read options and the terms. The dashboard offers Withdraw while the node reports a pending rule.
- **Cost.** A rolling export that still had a part of the period replaced a fuller one, until [a later fix](late-row-replaces-stored-rows.md).
- **Tests.** `tests/node/test_standing_stored_rows.py`, `tests/node/test_standing_periods.py`, `tests/dashboard/test_late_answers.py`.
- **Superseded:** a rule now [follows its file](../standing-files.md), which names the current tests.
