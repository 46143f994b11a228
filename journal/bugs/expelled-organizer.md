# An expelled organizer kept collecting inputs

- **Found by** a model that tested rosters.
- **Symptom.** An expelled organizer that did not install the amendment kept announcing under the old version and policy, got standing submissions, and read the results. A neighbor's lost disk let it back in.
- **Cause.** A superseded version stopped only the node's own announcements. Any session kept the version open, and the flag that closed it was lost with the disk.
- **Fix.** `node/roster_transition.py` judges each input by the newest installed roster, and limits the sessions that keep removed members connected. The limit of 7 days counts from the earlier of the
  stored time and the roster file's time, so a lost store does not renew it.
- **Rejected.** Refusing such announcements would stall a slot that nodes without the amendment compose. Refusing all input to a version with a removed member would end every open session at each suspension.
  A remaining organizer's late session therefore takes the owner's own input for 7 days, but no standing submission.
- **Cost.** An open session gets no further inputs after its organizer's removal or a stricter policy, and must be announced again. Removed members are excluded from a removed organizer's session that closes after the 7 days.
- **Tests.** `tests/node/test_roster_transition.py`; the expelled organizer and the newest policy in `tests/alliance/test_superseded_versions.py`.
- **First script.** Its variant with a lost disk now stops early, because the expelled organizer's announcement gets 503. A copy that accepts this answer passes.
