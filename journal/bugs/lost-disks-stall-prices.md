# Disks that were lost during a solve stalled the linked prices

- **Found by** a model that tested 0.5.0 (K47).
- **Symptom.** With 5 of 12 disks lost in turn during a solve of 60 s, the session stayed `delayed` for good.
- **Cause.** The witnesses' record named only the slot. Every member had voted for the manifest, so each lost disk abstained from the prices too, although none had been proposed.
- **Fix.** The record has a second slot number for votes on prices, and a member reserves a view only once it has a proposal.
  Until then an empty disk is one that the witnesses accept, which `tests/model/slot_model.py` covers as a restart from its initial backup. The earlier rule remains for a released record, for restored witnesses and for an inconclusive check.
- **Open.** Over 3/8 of the members can still lose their disks after a vote on prices of that slot or a later one. Reading the others' locks cannot replace theirs: they and the cheaters are a quorum.
  The witnesses would have to store each lock with its value.
- **Test.** `tests/faults/test_lost_price_votes.py`. The open case is in `tests/open_bugs/test_progress.py`.
- **Cost.** The first vote on linked prices waits for one commit and one round trip to the witnesses, which used to overlap with the solve. A record has two more integers.
