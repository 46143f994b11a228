# One late row replaced a waiting rule's stored rows

- **Found by** a model that retested [the stored rows](stored-rows-of-a-waiting-rule.md).
- **Symptom.** A daily export had three loads on two lanes. The next day's had one late load of that period. The input was that load alone, with a notice. 0.3.0 submitted the first three.
- **Cause.** The latest accepted export counted.
- **Failed attempt.** A shorter export counted as a correction if it retained a row of the earliest date. A retest showed that a window of 24 hours does so too, and that a changed status column hides a real correction.
- **Fix.** Of the exports with the most rows of the period, the latest counts. Every submission after a wait has a notice that says whether that is the latest export, and what is left out.
- **Cost.** That notice also appears for ordinary cumulative exports.
- **Open.** A correction with fewer rows is ignored, and exports are not combined, both as in 0.3.0. Deleting the first load and moving a window give the same two files, so only a new setting could tell them apart.
- **Tests.** `tests/node/test_standing_periods.py`, `tests/node/test_standing_stored_rows.py` and `tests/open_bugs/test_standing_exports.py`, the last two in commit `36aaf29`.
- **Superseded:** a rule now [follows its file](../standing-files.md), which names the current tests.
