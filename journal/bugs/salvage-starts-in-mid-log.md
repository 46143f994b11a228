# Salvage took a later log record for the snapshot

- **Found by** a model that reviewed [the salvage](damaged-log-discards-store.md), on node processes (WG1).
- **Symptom.** A node had lost both headers and the first page of one log copy. It continued from the last few records alone, without its submissions, locks and registers. Those records had its latest progress record, so its witnesses confirmed the disk, and `state_loss` was empty.
- **Cause.** Without a header, salvage took the first record that starts a page in both copies. One later record in 4,096 does, so a log with 400 records has such a record with a probability of 10%.
- **Fix.** A log's marker now ends with the checksum of its snapshot, and salvage starts only at a record with that checksum. The layout is unchanged.
- **Cost.** A log that an earlier release wrote is not found without a header. The node then starts empty, as in that release. Its first commit after the upgrade writes a new log.
- **Test.** `test_record_that_starts_a_page_does_not_pass_for_a_damaged_snapshot` in `tests/node/test_salvage.py`, which fails without the fix.
