"""From a final manifest to the same totals on every member. See journal/summation.md.

The sessions of a manifest form a few *bundles*, each of which is summed as one vector; see `bundles`.
The manifest determines every value of a bundle, and a `Key` names each:

1. `SUM_SHARE`: a holder's input shares minus its mask shares plus its lane-mask shares.
2. `STATE`: in round 0, a shard's masked sum, from 36 shares on one polynomial. 20 of them arrive whole, and
   the others as digests. Each further round is a Laplacian step on the Hamming graph of the shards. In the
   last state the neighbors' masks have canceled.
3. `MASK_SHARE`: a share of the sum of all lane masks, at the positions of one stage. Each holder of the
   lane-mask shard derives those from the earlier stages. No frame names a position.
4. `MASKS`: that sum, from 36 shares, of which 17 arrive whole.
5. `UNMASKED`: the last state at the positions of one stage, minus its masks.
6. `TOTALS`: the unmasked values of all stages.

One group per shard, the bundle's *replicas*, computes these values. The manifest lists the holders that had
reported at the close, and groups with 6 of those come first. Every other member subscribes to the values, and
its neighbor filter accepts 6 equal copies from one group. If a group fails, it asks the next one. It computes
the value itself when its own group is next, or when none is left. Computing a value requires only earlier
ones, and a member waits only for groups before its own, so no wait is cyclic.

Nothing is stored: after a restart, the same subscriptions give the same values.
"""
