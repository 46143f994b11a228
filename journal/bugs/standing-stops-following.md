# A standing rule kept a period's first daily export, or submitted an overridden one

**Found by** a model that tested the clients (WC6 to WC11). 0.5.0 has neither WC6 nor WC8.

**Symptom.** With a window sorted newest first, or a footer with the time, every later export was held back as truncated, and the result counted one day. Separately, a session that replaced a cancelled one got the export that its owner had overridden.

**Cause.** The check for truncation required the previous file's last line, even one outside the period or without a cost. A daily job never repeats its bytes, so nothing released it. The same held once that last load was deleted.
The override was recognized only through the stored input, which a refusal discards if a correction is pending.

**Fix.** The check uses the last row with a selected cost, and requires some footer if the previous file had one. A file that has later days, no fewer rows and one of the three rows before that last one has only lost a load.
The recorded override, or any request that no export accounts for, stops the rule whether or not an input is stored.

| Id | Further symptom | Cause | Fix |
|---|---|---|---|
| WC8 | After a corrected filter, each export looked like a window, and emptied the input | Row counts were compared across read options | With other options, a file is checked like a period's first |
| WC9 | Two exports that a full volume cut at one byte confirmed each other | Equal bytes were taken as proof | A file that ends at a block is never confirmed |
| WC10 | A standing input of 0.4.0 ignored its corrected file | Its lock had no origin | The exposure charge has one. An exact session has no charge, so its input still counts as manual |
| WC11 | An unshipped load dated 1900-01-01 hid a window | Every dated row showed the export's start | Outside the period, only a cost with a date from 1971 on does. A real old load in a window still hides it |

**Test.** `tests/node/test_standing_daily_exports.py` and `tests/node/test_standing_provenance.py`. The tester's six scripts pass on node processes.

**Cost.** A cut within the previous last three rows of a grown, unsorted export is not detected. An input without lanes that is pending at a refusal may stop the rule for that period, with an alert.
