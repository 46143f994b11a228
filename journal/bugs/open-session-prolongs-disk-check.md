# An open session keeps a node with a lost disk from withdrawing

- **Found by** a model that tested joint restores on node processes (YA5).
- **Symptom.** A node and two of its neighbors lost their disks, and a third neighbor was off. The node answered 503 to every request until an older session ended, which then counted the input that its owner had tried to withdraw. Nothing named the absent neighbor.
- **Cause.** 5 direct answers and 2 `LOST` leave the disk check to rule 4 of `rollback_detector`. That waited for every admitted session, so that a timeout takes no registers from an intact holder. A holder whose loss is proven has none to keep, and abstains at their close anyway.
- **Fix.** With a proven loss, the check awaits only the slots that are undecided or have consumed an unfinished session. The bound and the abstentions are unchanged. The 503 and `warnings` name the neighbors without an answer.
- **Model.** No model had rule 4. `inconclusive_check_model.py` has no second vote and no forgotten answer with the new rule, and no progress with the old one. Like the rule, it assumes that the neighbors know every slot that has begun.
- **Test.** `test_open_session_does_not_prolong_the_check_of_an_exposed_disk` and `test_open_disk_check_names_the_absent_neighbor`. On 12 node processes, the node was ready at 150 s, a new session counted it, and the older one did not. The withdrawal answered "pending", because only 8 holders were left in that session.
- **Cost.** The node also abstains as a holder in the sessions that were admitted in its first 120 s, even if the neighbor returns later.
- **Not tried: requests without the check,** as on a light member. The registers would order them. But the bound also tells which open sessions may count a lost input, and the period locks and the exposure budget depend on that.
- **Open.** The node still waits 120 s, and for a session that has stalled after its manifest. An intact node with two emptied and two absent neighbors waits as before (`tests/open_bugs/test_absent_witnesses.py`).

## A substitute group discarded registers (YK2)

- **Found by** a model that reviewed this fix, in the simulator and on 24 node processes.
- **Symptom.** A holder started on an old file copy, while one of its substitutes had lost its disk and two were off. It joined a new session and acknowledged its inputs. After 120 s it abstained in that session, although its registers were intact.
- **Cause.** The neighbors and the wide group had passed the reduced check, so the holder acted while the substitutes' check was open. That group proved the same loss, and ended its check with a bound that included the new session.
- **Fix.** Only the neighbors' proof shortens the wait. `entry.stale_sessions`, on which the argument rests, follows only their verdict too.
- **Test.** `test_timeout_of_a_substitute_group_keeps_the_registers_of_a_later_session`. The model has one group, so it could not show this.
- **Cost.** If another group's check is inconclusive, a node with an empty disk does not vote until the older sessions end or a witness returns, as before the first fix.

## A session of the first 120 s stays unwritable (YK1)

- **Found by** the same review, in the simulator and twice on 12 node processes. It is open.
- **Symptom.** Three neighboring nodes lose their disks, a common neighbor is off, and a session is announced 25 s after their start. The neighbor returns at 150 s. With all 12 nodes ready, every submission to that session answers 503 "pending", and its status tells the organizer to announce it again. The pending inputs were counted at the close. If the neighbor returns at 60 s, or without the first fix, all answer 200.
- **Cause.** The bound is fixed at the timeout, so the three holders abstain in that session, and the other nine are no write quorum.
- **Why the fix stays.** Without it, that session is as unwritable while the neighbor is off, and the three owners cannot withdraw from any session.
- **Not built.** Awaiting the sessions that are not stale would bring YA5 back whenever one is announced in those 120 s. Fixing the bound at the proof, as rule 3 does, would avoid both. But it leaves the neighbors seconds instead of minutes to learn of a slot in which the lost disk has voted.
- **Test.** An expected failure in `tests/open_bugs/test_absent_witnesses.py`.
