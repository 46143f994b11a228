# A standing rule kept a period's first daily export, or submitted an overridden one

**Found by** a model that tested the clients (WC6, WC7). 0.5.0 does not have the first.

**Symptom.** With a window sorted newest first, or a footer with the time, every later export was held back as truncated, and the result counted one day. Separately, a session that replaced a cancelled one got the export that its owner had overridden.

**Cause.** The check for truncation required the previous file's last line, even one outside the period or without a cost. A daily job never repeats its bytes, so nothing released it. The same held once that last load was deleted.
The override was recognized only through the stored input, which a refusal discards if a correction is pending.

**Fix.** The check uses the last row with a selected cost, and requires some footer if the previous file had one. A file that has later days, no fewer rows and one of the three rows before that last one has only lost a load.
The recorded override, or any request that no export accounts for, stops the rule whether or not an input is stored.

**Test.** `tests/node/test_standing_daily_exports.py` and `tests/node/test_standing_provenance.py`. Both scripts of the tester pass on node processes.

**Cost.** A cut within the previous last three rows of a grown, unsorted export is not detected. An input without lanes that is pending at a refusal may stop the rule for that period, with an alert.
