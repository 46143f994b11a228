# A standing input of 0.4.0 ignored its corrected file without a warning

- **Found by** a model that tested the clients ([WC10](standing-stops-following.md)).
- **Symptom.** After the upgrade, an open exact session kept its input when the file changed, and the node said nothing.
- **Cause.** That release's lock does not say whether a rule made the input, so it counts as manual.
- **Change.** The node's status has a warning for each such input in a topic with a rule, until the session closes or the owner sends a request.
- **Open.** The input still does not follow the file (`tests/open_bugs/test_standing_upgrade.py`). Taking it for automatic would let the file replace a manual input.
- **Tests.** The last ones in `tests/node/test_standing_replacements.py` and `tests/upgrade/test_version4_sessions.py`.
- **Cost.** A manual input of that release has the warning too. Each pass reads the lock of every open session with a rule.
