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
