# After the alliance had grown, a member with a replaced key was counted twice

- **Found by** a model that tested the operator's tools.
- **Symptom.** Six of its neighbors had joined after the period. Its input was accepted, even after `fetch-earlier` had stored the first result.
- **Cause.** The [lookup](period-lock-across-versions.md) asked only the neighbors of running versions, and took their ignorance for a denial.
- **Fix.** `node/earlier_versions.py` fetches the earlier rosters once, by their pinned IDs, and keeps the member's neighbors in each. The lookup asks those too, and reads the fetched results. A node sends a roster to a member that it or an earlier version lists, whatever `share_earlier_results` is.
- **Follow-up.** A model that retested it was counted twice after a suspension, whose version the member could not fetch, and while its earlier neighbors were paused. Five of each earlier version must now reply, or all if three or four remain.
- **Verified reports.** A model that reviewed this was counted twice with only two earlier neighbors left. The lookup now fetches a reported outcome and verifies its certificate, topic and period, so one report suffices. A member gets the outcomes of its own versions whatever `share_earlier_results` is.
- **The last two.** If under 3 earlier neighbors remained, none had to answer, because both could cheat, and the period was unlocked while they were down. A first input now awaits them if the chain lacks that version's summary, since nothing else then prevents a second count. They can block that member until they are suspended. `tests/alliance/test_last_earlier_neighbors.py` has the case.
- **Cost.** One download per earlier version, for which the first submission can wait 15 s. Such a member answers 503 while those earlier neighbors are down, until they return or are suspended.
- **Test.** The tests of replaced keys in `tests/alliance/test_periods_across_versions.py`, and `tests/node/test_period_lookup.py`.
