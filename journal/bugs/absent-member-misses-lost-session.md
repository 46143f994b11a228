# A member that returned on an empty disk was not told of a lost session

- **Found by** the author of [the 15 s refusal](absent-member-delays-recovery.md). A model that tested lost disks showed it for the organizer (YA2).
- **Symptom.** The session was refused while the member was off. On an empty disk it got no `not_counted`. An organizer also did not announce the session again, and nothing told it so.
- **Cause.** Both needed this disk's confirmation of the loss, which proves that no earlier disk saw the refusal.
- **Fix.** A node that has lost state and caught up raises the alert for each earlier lost session whose period has no result and no input of its own. If it is the organizer and the period has no later session, the alert says to announce it again.
- **Open.** The announcement is not automatic (`tests/open_bugs/test_unreplaced_sessions.py`). A fetched refusal does not show whether the organizer had closed the session, or when it ended. An empty disk would repeat closed and long-past sessions, and the other nodes would resubmit to them. That was not built.
- **Test.** `tests/node/test_lost_session_alerts.py`, on 12 node processes. It fails without the fix.
- **Cost.** After each lost disk, an old lost session whose period never got a result raises the alert for 24 hours, also if the member had no input.

**A false alert (YG2).** A model that reviewed the fix emptied the disk of a member whose input to the open replacement was committed. The node asked for that input again until the result, because only `has_input` ended the alert.
A `committed` input now ends it too, and a node without a request of its own awaits a `pending` one. The same test covers it.
