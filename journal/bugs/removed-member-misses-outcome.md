# A removed member never got its last outcome

- **Found by** a model that tested rosters.
- **Symptom.** A suspended member that paused at its last session's close stayed `delayed` for good.
- **Cause.** The others disconnected it as soon as they had the outcome themselves.
- **Fix.** Its neighbors admit it until its inventory shows that it has caught up, for at most 7 days after that session.
- **Cost.** A removed member that lies about its inventory keeps those links for the 7 days, and gets no input or later result over them.
- **Tests.** `test_removed_member_that_was_away_at_the_close_gets_the_outcome` in `tests/alliance/test_superseded_versions.py`; `tests/node/test_roster_transition.py`.
