"""From a session's close to a certified snapshot of each shard, and from a manifest to the shares to add.

    hop  frame              from, to
    1-2  WitnessStore       holder, its witnesses and back     After the durable freeze.
    3    SnapshotReport     holder, 2 proposers                Twice as many after each timeout.
         ReportRequest      standby proposer, holders          If both first proposers are silent.
    4    SnapshotOffer      proposer, 2 groups                 36 merged reports and 3 lane masks.
    5    SnapshotSignature  signers, proposer                  After the lists are durable.

Any holder may propose or sign, and a shard may certify several snapshots of a session. Each of them has every
committed version or a later one, and the manifest selects one. So proposers need neither views nor locks.

A certificate has the digest of one *version list* per shard: the inputs that the snapshot's own shard adds,
and the masks that each other shard subtracts. A holder derives its lists from what it has stored, and fetches
one only if the digest differs. journal/snapshots.md has the reasons and the limits.
"""
