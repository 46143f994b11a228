# One late row replaced a waiting rule's stored rows

- **Found by** a model that retested [the stored rows](bug-stored-rows-of-a-waiting-rule.md).
- **Symptom.** A daily export had three loads on two lanes. The next day's had one late load of that period. The input was that load alone, with a notice. 0.3.0 submitted the first three.
- **Cause.** The latest accepted export counted.
- **Failed attempt.** Always selecting the export with the most rows discards corrections that delete loads.
- **Fix.** A rolling export drops its oldest rows first, and a correction retains most. So a shorter export counts only if its earliest date has an unchanged row of the stored export's earliest date. The node stores digests of up to 1,000 such rows.
- **Cost.** A shorter correction that changes or deletes every such row, or adds an earlier one, is ignored with a notice; 0.3.0 ignored all corrections. Exports are still not combined, because a changed row can be a correction or another load. A partial export with at least as many rows replaces the stored one.
- **Tests.** `tests/node/test_standing_periods.py`, `tests/node/test_standing_stored_rows.py`.
