# A standing rule kept an old daily export if its rows' first column changed

**Found by** a model that reviewed [the earlier fix](standing-stops-following.md) (WD1). 0.5.0 does not have it.

**Symptom.** On node processes, a result counted December 1 alone (1,000 for a mean of 1,967.74). Each row began with the report's date or the load's status, or a footer had gone for good. The node had an alert.

**Cause.** The check for truncation recognized the last row by its text or its first field, and both changed daily. Nothing released a missing footer, or a last load that was deleted after the period.

**Fix.** A row is also recognized by its lane and date. A footer is no longer required once an export without it has grown. A file with later days may lack up to three of the last rows.
A window now also empties an input that other `read_options` had read.

| Tried | Verdict |
|---|---|
| The line without its first field, or lane and cost | Not built: contract rates repeat, so a cut file would pass |
| Accept every second held export that has grown | Not built: an exporter that fails at one record each day would pass |

**Test.** Four cases of `tests/node/test_standing_daily_exports.py` fail without the fix. The script passes on node processes.
Of 640 generated months (orders, first columns, footers, notes of several lines, deletions), 9 ended with an old export until the last of those rules. None of the 160 with a window and deletions does now.

**Cost.** One checksum per row. A cut that removes at most three more rows than the export has gained passes if the file has later days and one of the earlier last four rows. Without `date_column`, a grown file passes if its last lane has no fewer rows.
