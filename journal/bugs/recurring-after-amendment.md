# A recurring period was announced twice

- **Found by** models that tested rosters and clients.
- **Symptom.** After an amendment and a lost disk, an organizer announced a period that had a session under the previous version.
- **Cause.** The rule waited only for the newest version's sessions.
- **Fix.** It also makes the [lookup across versions](period-lock-across-versions.md).
- **Cost.** That of the lookup: the announcement waits for 5 neighbors while the node lacks sessions of other versions.
- **Test.** `test_lost_disk_after_an_amendment_repeats_no_input_and_no_announcement` in `tests/alliance/test_periods_across_versions.py`.
- **First script.** It sends 1,200 cancellations in sequence, and each now waits for its slot, so it takes over 29 minutes. A copy that sends them in parallel passes.
