# The privacy rule omitted the same live members from every session

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

**Found by** a model that tested the core, on 28 processes with 7 down.

**Symptom.** Two adjacent members with 5 or more live neighbors were "omitted for the privacy rule".

**Cause.** Each used 3 masks, so neither dealt as a guest. One of those was the other's, but the rule needs 3 edges to *earlier* entries. Only the coordinator can see that.

**Fix.** Once per view, the coordinator tells the members whose entries its plan omits, and waits for their guest entries until a new deadline. This also covers a guest whose issuers are omitted. The privacy rule is unchanged.
A member follows the request only if its entry lacks the masks of over `F` holders, so cheaters alone cannot make it a guest.

**Not built.** Every member with exactly 3 masks could deal as a guest. That uses up spare masks needlessly, and misses three adjacent members with 4 masks each.

**Measured.** In 24 simulated sets of a quarter absent that were chosen to leave members with too few masks, at 28 to 40 members, all live ones were counted.

**Cost.** One message type. If the member finds no parent, or cheats, the batch waits for one further deadline, at most 40 round trips.

**Tests.** `tests/protocol/test_rejected_entries.py`.
