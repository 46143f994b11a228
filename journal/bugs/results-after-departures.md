# After a lost disk, the results of a version whose neighbors had left stayed missing

- **Found by** a model that tested the operator's tools. Release 0.3.0 has it too.
- **Symptom.** With all 8 neighbors of version 1 expelled, its results answered 404, and `fetch-earlier` reported none as unavailable.
- **Cause.** An engine fetches only from its own version's neighbors, and `fetch-earlier` skipped every running version.
- **Fix.** It skips only the versions that have caught up, and the results that an engine has. Such a copy causes no webhook event, and serves a neighbor's period lookup.
- **Cost.** One more list of results per such version.
- **Open.** The owner must run the command, and the policy must set `share_earlier_results`.
- **Tests.** `tests/alliance/test_results_after_departures.py` and `tests/open_bugs/test_unshared_results.py`.
- **Repair.** A model that retested the fix showed that an unfinished own record hid the fetched copy from reports. The index now omits that record.
