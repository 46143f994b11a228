# A light member's list omitted sessions, and misdated them

- **Found by** models that tested the nodes (TB9, TB11) and reviewed the light members (K83, K92).

| Fault | Cause | Fix |
|---|---|---|
| Pages omitted sessions | One cursor went to gateways with different orders of arrival | Each gateway is paged by its own cursors, from its newest session. The store keeps which sessions the earlier pages returned |
| Two gateways hid a session if under 5 answered | A session needs 3 claims, but a list only 3 answers | Under 5 answers must agree on the sessions, or the command answers 503 |
| Gateways that joined later hid older sessions | The poll ended at 5 answers | While those differ, the others get half a second |
| `min_period_hours` rejected a valid input | The first fetch counted as the announcement | The gateways report each session's age, and the third largest counts |
| After a replaced key, the list omitted counted inputs | It used only the store | An incomplete store fetches up to 50 outcomes per list |
| `alliance status` called every node unreachable | Nodes refuse a light member's probes | The command refuses a light member |

- **Rejected.** One order for all gateways needs a common time of announcement, which no session has. The consuming slot changes when a session ends.
- **Cost.** Page n fetches n pages. A cursor works only in its directory, with its filters, and only the latest 16 do. With 4 gateways down, one cheater can block a list.
- **Tests.** `tests/light/test_listing.py`, `tests/light/test_light_reports.py`.
