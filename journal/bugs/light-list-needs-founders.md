# One absent founder stopped a light member's commands

- **Found by** a model that tested the clients (YC4). It was a regression: 0.5.0 did not ask earlier gateways.
- **How it showed.** After turnover, 3 of a light member's first gateways were still members. With one of them off, and 11 of 12 nodes running, `session list` and every command with a short ID answered 503, also for a session of the newest version. A withdrawal was impossible.
- **Cause.** Every search without a full ID needed 3 answers from each earlier group of gateways. Such a group only shrinks.
- **Fix.** A search by ID ignores those groups' errors once it has a match. A list continues without a group that has under 3 answers, with a warning.
- **Second find (YC5).** If all gateways had joined later, none had the earlier roster, and every list failed for good. The member now also asks 16 other nodes for it, and otherwise lists with the same warning. If no node has that roster, the warning is permanent, even for a member that it did not list. `test_new_light_member_lists_sessions_if_its_gateways_lack_the_earlier_roster` failed before.
- **Rejected.** Ignoring every error of an earlier group lets two cheaters hide a session with a false `first_version`. So under 5 answers that differ are still an error for a list.
- **Cost.** While a group is absent, a very short prefix that also matches one of its sessions selects the newer session instead of being ambiguous. A Python program sees the warning only in its log.
- **Tests.** `test_absent_earlier_gateways_*` in `tests/light/test_listing.py`; 4 of their 6 cases failed before.
