# Deeply nested JSON in `rosters/` stopped the node

- **Found by** a model that tested rosters.
- **Symptom.** The running node exited, and so did each later start.
- **Cause.** `load_document` let the decoder's `RecursionError` pass.
- **Fix.** It reports the file as invalid, for every kind of document. There is no cost.
- **Test.** `test_deeply_nested_roster_file_is_only_reported` in `tests/alliance/test_member_commands.py`.
