# A live member with 4 absent neighbors was excluded

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

**Found by** a model that read the documented limits, and showed it on 50 processes.

**Symptom.** The member was "online, but had no certified contribution".

**Cause.** It can only be a guest, and in a first attempt a guest needs the witnesses of a vote. In a small roster it may have no substitute group. A retry needs none, but followed only if over 10% of the members were missing.

**Fix.** The coordinator also proposes a retry if a member has reported, has no entry, and has fewer than 5 neighbors that reported.
No rule for dealings or votes changes. A cheating proposer or coordinator could always force a retry, so it allows no new execution.

**Not chosen.** An overlapping substitute group is sound, but each restarted member would need its answers too before it votes.

**Cost.** Each such batch takes two slots. A cheater with 4 silent neighbors can force that retry, once per batch.

**Tests.** `test_member_with_absent_neighbors_is_counted_in_a_small_roster`.
