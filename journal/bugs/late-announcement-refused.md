# A late intact node's results were refused

- **Found by** a model that tested [the slot skips](../slot-skips.md) before their release: VC5.
- **Symptom.** After a joint restore, an intact node on a slow uplink reported 10 sessions as `done`, and the others certified a refusal of 9.
- **Cause.** A confirmation listed only the signer's unconsumed sessions. The intact node had finished those 10, and the others had never heard of them, so all signed the same list.
  The signature overtook the announcements, and a sealed chain with a confirmed gap refuses every session that arrives later. The model missed it, because its members always had the announcement.
- **Fix.** The statement covers the announcement counts too. So every signer knows each session that any signer knows, and the lists agree only once the results have spread.
- **Rejected.** Never refusing a session that no confirmation has named needs a second round of confirmations after the first is decided.
- **Tests.** `test_result_is_not_refused_if_its_announcement_arrives_after_the_intact_members_confirmation`, and the rule `CONFIRMATION_COVERS_THE_ANNOUNCEMENT_COUNTS` of `tests/model/engine/skip_model.py`.
  The first version of that test passed without the fix: the intact member still offered the decision of its only forgotten session.
- **Cost.** The earlier sessions also wait for the forgotten announcements. The counts do not distinguish the sessions of a fork, which [needed another fix](reused-sequence-refused.md).
