# `fetch-earlier --rosters` wrote a chain with gaps

- **Found by** models that tested rosters and clients.
- **Symptom.** `verify` rejected the directory. If it was the node's own, the node was `not-a-member` after its next start.
- **Cause.** Only the versions with results were written.
- **Fix.** Every version is written atomically, from the newest downward, so an interrupted command leaves no gap either.
- **Cost.** None.
- **Test.** `test_written_rosters_include_the_versions_without_results` in `tests/alliance/test_earlier_rosters.py`.
