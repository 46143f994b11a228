# A flipped bit in the session table dropped a period from reports

- **Found by** a model that tested storage.
- **Symptom.** `/v1/history` omitted a period without a warning, until the weekly verification.
- **Cause.** Rows have no checksum, and were read from one file.
- **Fix.** Each query runs on both files. A row that only one returns counts if it equals the row in its checksummed record, and the difference starts a verification.
  Session counts that differ answer 503 until it ends.
- **Rejected.** A checksum per row cannot reveal a row that no longer matches the query, and needs a new format.
- **Cost.** Lists and searches run their SQL twice.
- **Test.** `test_damaged_session_row_changes_no_answer_and_is_repaired` in `tests/node/test_read_errors.py`.
