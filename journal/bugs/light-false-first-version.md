# Two gateways could hide a session by claiming to be new

- **Found by** a model that tested a light member against two cheating nodes (WH4). With 4 gateways answering, `session list` was empty and exited with 0.
- **Cause.** A difference between few lists is excused below the gateways' `first_version`, because [earlier gateways](light-sessions-after-growth.md) are asked next. A claim beyond the newest version excused every session, and a false `has_older` stopped the further polls.
- **Fix.** A claim counts at most as the version whose gateways are polled. Among under 5 lists, nothing is excused if one has older sessions.
- **Cost.** A page of a long list fails while under 5 gateways answer and new nodes among them lack one of its sessions.
- **Test.** `test_two_gateways_hide_no_session_with_a_false_first_version`.
