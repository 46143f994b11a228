# One late row replaces a waiting rule's stored rows (open)

- **Found by** a model that retested [the stored rows](bug-stored-rows-of-a-waiting-rule.md).
- **Symptom.** A daily export has three loads on two lanes. The next day's has one late load of that period. The input is that load alone, with a notice. 0.3.0 submitted the first three.
- **Cause.** The latest accepted export counts.
- **Failed attempt.** Selecting the export with the most rows discards corrections that delete loads. Both can produce the same two files, so a fix needs a setting that says whether exports are cumulative.
- **Test.** `tests/open_bugs/test_standing_exports.py`.
