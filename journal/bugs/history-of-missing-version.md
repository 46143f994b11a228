# Archived results of a version that does not run broke a topic's history

- **Found by** a model that tested the operator's tools, which saw the 404 once. The model that fixed it found the missing period.
- **Symptom.** With a replaced key or a lost first roster file, `/v1/history` answered 404 although later periods had results. After `fetch-earlier`, the last three of five months were January, April and May.
- **Cause.** The archive keeps the rows of such a version, which no engine serves. Each fetched copy adds a second row, and both counted toward the query's limit.
- **Fix.** A comparison skips the sessions that the node cannot serve. A query that meets a row with a fetched copy selects from the whole topic.
- **Cost.** One status lookup per period, and all rows of the topic in the second case.
- **Tests.** The two with `history` in their name in `tests/alliance/test_roster_files.py`.
