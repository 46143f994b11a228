# A lost session voided the manual inputs of intact members

- **Found by** the list of known bugs (K3), and a model that tested the operator's tools (OP9).
- **Symptom.** Once holders of 29 indexes of one shard have lost their disks, the session is refused and announced again. Every owner without a standing rule had to submit again. Among 1,000 members, 29 lost disks so voided the inputs of the other 971.
- **Cause.** The inputs were still in their owners' stores, but nothing connected the refused session with its replacement.
- **Fix.** A node submits its stored input to a session of the same organizer, roster version and specification, if the owner's latest request to that period went to a lost session.
  It uses the path of a standing submission. So the copy ranks below the owner's requests, and is not made after a withdrawal or an own loss of state. It is shared anew, so no key lives longer.
- **What remains.** The inputs of members that have lost their own disk, of light members, and of nodes that [could not read their register](resubmission-revives-withdrawal.md) before the refusal. A topic with a standing rule keeps that rule's behavior, which asks the owner.
  From 30% to 45% of the indexes the first session still takes no input. Only holders that rejoin would fix those cases, and [that](../lost-sessions.md#options) was not attempted: it needs an eager and stored recovery of every share, a catch-up of the registers, and revocable abstentions.
- **Test.** `tests/node/test_resubmission.py`, on node processes. `test_acknowledged_inputs_survive_disks_that_are_lost_in_turn` stays open.
- **Cost.** One index lookup per new session. An owner who no longer wants the input to count must withdraw from the replacement. An input that needed `allow_repeat` is not submitted again.
