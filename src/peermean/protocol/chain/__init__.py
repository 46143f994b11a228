"""One totally ordered chain of slots. Each slot decides one manifest, which may open a batch of sessions.

No session is opened twice, and none gets two results:

1. A slot has one decision (`consensus.voter`). After a disk loss, a member abstains from every slot in which
   it may have voted (`liveness.rollback_detector`).
2. Each decision contains the checkpoint that follows it. A member votes in slot k only when it has the
   decision of slot k - 1, and prepares only the record that `rules` derive from that checkpoint. A prepare
   certificate has an honest signer, so by induction every checkpoint follows from the one before.
3. The rules open or refuse only a session that is not consumed, and the next checkpoint consumes it.
4. A member reveals seeds and signs a result only for a session that a decision opens or refuses.

Closes, proposals, clocks and fetched outcomes therefore affect only when a session runs and who is counted.
"""
