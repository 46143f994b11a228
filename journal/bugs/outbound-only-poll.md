# An outbound-only organizer could not end a session that an upgrade had interrupted

- **Found by** a model that reviewed the upgrade.
- **Symptom.** With a second outbound-only member, the session stayed `delayed` although everyone had upgraded.
- **Cause.** The organizer asked each member for its denial over a direct link.
- **Fix.** That member's neighbors forward the query and the answer. An unsigned one counts only from three of them.
- **Cost.** One field in each of two frames.
- **Test.** `tests/upgrade/test_outbound_only_poll.py`.
