# After a lost disk, the results of a version whose neighbors had left stayed missing

- **Found by** a model that tested the operator's tools. Release 0.3.0 has it too.
- **Symptom.** With all 8 neighbors of version 1 expelled, its results answered 404, and `fetch-earlier` reported none as unavailable.
- **Cause.** An engine fetches only from its own version's neighbors, and `fetch-earlier` skipped every running version.
- **Fix.** It skips only the versions that have caught up, and the results that an engine has. Such a copy causes no webhook event, and serves a neighbor's period lookup.
- **Cost.** One more list of results per such version.
- **Without `share_earlier_results`** (K9) the command answered 403. Nodes already sent a result to any member of its version, and withheld only the list. They now send that too, and the command then covers only the member's own versions.
- **Open.** The owner must run the command.
- **Tests.** `tests/alliance/test_results_after_departures.py` and `tests/open_bugs/test_unshared_results.py`.
- **Repair.** A model that retested the fix showed that an unfinished own record hid the fetched copy from reports. The index now omits that record.
- **`--rosters`.** A model that tested that change on node processes got exit 4 for a later member, which lacks the first versions. The command now stops at the member's first one (`tests/alliance/test_earlier_rosters.py`).
