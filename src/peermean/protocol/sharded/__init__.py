"""The engine that shares each input at its submission (journal/sharded-engine.md).

A session passes through two slots of the chain:

1. *Admission* fixes its histories, and so its layout. From then on `entry` shares and registers inputs.
2. After the close, each shard certifies a snapshot of its registers, which `pool` floods to all members.
3. The *manifest* names one snapshot per shard, from which `rules` derive who is counted.
4. `summation` opens the totals, and `result_run` agrees on prices and certifies the outcome.

A cancellation replaces the manifest. The safety argument of `chain` holds for these slots too, and adds:

- No coordinator can omit an input. A manifest needs a certified snapshot of every shard, and each of those
  has every committed version or a later one. The coordinator chooses only among such snapshots.
- No member is counted twice for a topic and period without its consent; see `counted_members`, and
  `lineage` for the chains of other roster versions.
"""
