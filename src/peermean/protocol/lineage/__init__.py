"""The roster versions of one member, and what links their chains (journal/amendments.md).

A chain decides each amendment in a slot. One that keeps the voters, their graph and the policy *continues*
the chain. Any other *seals* it, and starts the next one. A sealed chain takes no new session, and still ends
those that it has, with its own shards, voters and witnesses. So no session ever has two deciding chains.

**No member is counted twice for a topic and period.** Let S1 belong to an earlier chain than S2.

1. The seal lists every session that its chain may still admit. So S1 is in each `ChainSummary` from the
   seal on: as pending, or with the members that it has counted.
2. A voter for the manifest of S2 has a summary of every earlier chain. It drops the counted members, and
   waits while S1 is pending. An outdated summary therefore only delays its vote.
3. It stops waiting if the chain of S1 has decided a `Deferral` of S1 behind S2. From then on a voter for
   the manifest of S1 waits for the end of S2, and drops the members that S2 has counted. A later slot may
   replace the deferral with the bitmap of those members.

A member derives a summary from its own copy of that chain, or takes one that F + 1 neighbors offer.

**An offline amendment** is a file whose predecessor chain decides no seal. After `SEAL_TIMEOUT_SECONDS` a
member summarizes that chain as it knows it, and admits no further session there that a later chain could
have overlooked. That is sound if the quorums of the two chains share an honest member with an intact disk.
"""
