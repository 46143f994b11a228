# One absent member delayed the recovery from lost disks

Models that tested 0.5.0 and its fixes found these (K51, VC4 and WA3). The first author of the slot skips listed the third.

| Symptom | Cause | Fix |
|---|---|---|
| A lost session stayed `delayed` while any full member was absent (K51) | Every refusal awaited all confirmations, in case a joint restore had forked the chain | An abstention says whether its loss is bounded. If bounded ones suffice, a quorum refuses the session after 15 s |
| A node that had confirmed a gap and stopped was awaited again (VC4) | An admitted session needed a second confirmation, as lost | The gap's confirmation covers it, with the same 15 s |
| With 4 of 12 disks lost in a slot and one member absent, no session ran | 7 could vote, and 4 notices are too few for a skip | Everybody signs a notice once the slot has stalled for 120 s with over `B` notices |
| A closed session was not refused while an older one was open (WA3) | A notice covers all earlier slots, and a stale holder abstains only at each close | A table that will abstain at its close no longer limits the notice |
| The test for WA3 got a manifest with 32 shares, which stalled for good | An empty disk returned while its neighbors still served the admission's slot. It took their replay for a slot after its loss, and so reported without its shares | A replaced disk observes a slot only once it has caught up with 5 neighbors |

**Why a quorum suffices.** The chain decides a refusal in place of the manifest, so only a fork can give the session a result too. A loss is bounded if the disk was empty or a marked backup, and its witnesses were not restored.
Such a member abstains in every slot that it has joined, which is `OLD_DISK_ABSTAINS` of `tests/model/slot_model.py`. The timeout has no part in that. It lets the present members note the loss for their alerts.
A skip is safe at any threshold, and `skip_model.py` does not bound who signs. The threshold only keeps cheaters from forcing one.

**Rejected.** Dropping the confirmations altogether would remove a mechanism. But file copies of different ages show as old disks without a skip, and an absent node's result would then be refused.

**Tests.** `tests/faults/test_lost_sessions.py`, `tests/faults/test_slot_skips.py` and `tests/protocol/amendments/test_joint_restores.py`.

**Costs and limits.**

- A member that has lost its disk and is absent at the refusal gets no `not_counted` alert. If it is the organizer, its node does not announce the session again.
- A loss through file copies or snapshots still awaits every member.
- With at most `B` lost disks, a slot still waits for the absent members. Those notices could all be false, and cheaters could then turn every outage into a gap that needs all members. They can now do that with one lost disk in the slot and an outage of 120 s.
- The older open session of WA3 can report that its shard takes no input, although the stale holders still acknowledge inputs.
