"""One totally ordered chain of slots (journal/sharded-engine.md). A session passes through two of them:

1. *Admission* fixes its histories, and so its layout. From then on `entry` shares and registers inputs.
2. After the close, each shard certifies a snapshot of its registers, which `pool` brings to the coordinator.
3. The *manifest* names one snapshot per shard, from which `rules` derive who is counted.
4. `summation` opens the totals, and `result_run` agrees on prices and certifies the outcome.

A cancellation replaces the manifest. No session is opened twice, and none gets two results:

1. A slot has one decision (`consensus.voter`). After a disk loss, a member abstains from every slot in which
   it may have voted (`liveness.rollback_detector`).
2. Each decision contains the checkpoint that follows it. A member votes in slot k only when it has the
   decision of slot k - 1, and prepares only the value that `rules` derive from that checkpoint. A prepare
   certificate has an honest signer, so by induction every checkpoint follows from the one before.
3. The rules open or refuse only a session that is not consumed, and the next checkpoint consumes it.
4. A member sends shares of a sum and signs a result only for a session that a decision opens or refuses.

Closes, proposals, clocks and fetched outcomes therefore affect only when a session runs. Furthermore:

- No coordinator can omit an input. A manifest needs a certified snapshot of every shard, and each of those
  has every committed version or a later one. The coordinator chooses only among such snapshots.
- No member is counted twice for a topic and period without its consent; see `counted_members`, and
  `lineage` for the chains of other roster versions.
"""
