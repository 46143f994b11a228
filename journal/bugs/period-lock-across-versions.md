# A member was counted twice after an amendment and a lost disk

- **Found by** a model that tested rosters.
- **Symptom.** The node was ready under the newest version while it still fetched the previous one's sessions, and took a second input for a period.
- **Cause.** Readiness and the period check covered one version.
- **Fix.** While a node may lack sessions of another version, `node/period_lookup.py` asks its neighbors of every version which sessions of the period count it, and restores those locks. It believes 3 neighbors of one version.
- **Rejected.** Waiting for each old version to be ready stalls for good once 3 of its neighbors have left.
- **Cost.** One round trip per submission for such a node, and for one that lacks version 1. It answers 503 with [too few replies](new-member-needs-five-neighbors.md). If no reachable neighbor knows the session, only the
  later fetch of that version restores the lock. There is one new peer request.
- **Test.** `test_lost_disk_after_an_amendment_repeats_no_input_and_no_announcement` in `tests/alliance/test_periods_across_versions.py`.
