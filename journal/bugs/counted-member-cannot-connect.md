# A member whose input counted could not connect

- **Found by** models that tested 0.5.0 (RO4, RO5, RE8, U1, DU3, RO11, RO9, RO10, TC4 to TC6). It could neither withdraw nor read the result. `node/runtime/admission.py` now has the whole rule.

| Member | Cause | Fix |
|---|---|---|
| A suspended light one | Only active ones were admitted | It is admitted while a chain that lists it serves removed members, and keeps its last gateways |
| A removed one, 7 days after its organizer's removal | Only a remaining organizer's session kept it admitted | So does any session that was admitted in time |
| One that was suspended after the session had ended | The 7 days began only at the end of a session under a superseded version | They also begin at the removal |
| One that was absent while all others rotated their keys | It pinned the keys of its own version | It fetches the later versions from the known addresses without a pinned key |
| One that installed a continued version first | Only a chain's first version has an engine | It fetches the predecessors up to that one |
| One that became outbound-only, in an earlier version's session | The session's version decided who needs a tunnel | So does the newest record |
| A suspended node with a standing rule | Only a listed member ran its automation | A suspended one runs its standing rules |
| A light one that became a full one, and was acknowledged in two sessions of a period | The period lookup knew only full members | It answers 409 until the first session has ended |
| A light one that took an abandoned file from one gateway | A file's approvals sufficed | A file needs 3 nodes, as it does at a node |

- **Options for rotated keys.** Listening with the retired certificates fails for a replaced key, and keeps a stolen one useful. A version carries its own proof, so its source needs no authentication. The source still authenticates the requester.
- **Cost.** Whoever controls three of a member's paths and holds an approved, abandoned file can fork that member. A removed organizer's admitted session keeps the removed members connected until it ends, which without a quorum is never.
  A node with at most 2 connected neighbors opens up to 12 connections every 5 to 60 s.
- **Open.** A member that misses the change of every address must install each version by hand. One that changes between light and full cannot withdraw from its open sessions.
- **Tests.** `tests/alliance/test_member_access.py`, `tests/light/test_roster_changes.py`, `test_suspended_member_keeps_its_earlier_sessions_and_gets_no_later_one`, `test_removed_organizer_keeps_a_version_open_only_with_an_admitted_session`.
