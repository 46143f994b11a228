# A value from a later archive escaped the repeat check, or hid damage

- **Found by** a model that reviewed the fix of `salvage-loses-repeat-filter.md` (YI1, YI3). Both showed on the real store in one process.
- **Symptoms.** After a salvage that lost a summary but not the filter, the repeat check missed that summary without a warning (YI1).
  After a kill between an archive pass and the log's next commit, a value that damage had destroyed read as its archived predecessor, and was no longer listed as lost (YI3).
- **Cause.** The store dropped the lost key from the log. An archived summary is found only through a filter, whose update the salvage had discarded. And a later archive was taken as the sign of a salvage, although a kill leaves one too.
- **Fix.** The archive's value is written back to the log, so the next pass archives it with its filter. That happens only while the log has `SALVAGED_KEY`, which the salvage writes and the same transaction deletes.
- **Not reproduced** on node processes: in 3 runs with 2 salvaged nodes each, no repeat was accepted. The filter is rewritten to the lowest free pages, so it is usually lost first, and its rebuild covers the summaries.
- **Cost.** A salvage writes the recovered values once more. If a value was lost before the salvage, the salvage can still return its archived predecessor.
- **Tests.** The last two of `tests/node/test_archived_repeats.py`. Both fail without the fix.
