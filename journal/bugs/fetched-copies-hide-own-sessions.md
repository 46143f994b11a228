# `fetch-earlier` without an own roster file hid the member's sessions

- **Found by** a model that tested the operator's tools.
- **Symptom.** Once the file was back, paging through the sessions ended early or never, and a counted session showed no input.
- **Cause.** The results of a version that did not run were stored as fetched copies. Each session then had two rows, and the copy took precedence.
- **Fix.** A copy is deleted as soon as the version's engine can serve that outcome.
- **Rejected.** Not fetching such versions: stores of 0.3.0 already have copies, and after a lost disk they may be the only ones.
- **Cost.** An archived copy stays in the session list until the next pass of the archiver. Each start of such a node reads that version's session list once.
- **Test.** `test_result_that_was_fetched_without_its_roster_file_gives_way_to_the_own_record` in `tests/alliance/test_roster_files.py`.
