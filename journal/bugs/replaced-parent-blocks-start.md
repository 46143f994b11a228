# Nodes did not start with a decision that 0.3.0 had stored

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

**Found by** a model that retested [the parents of outbound-only members](outbound-only-guest-excluded.md), on 20 processes. No release has the bug.

**Symptom.** Under 0.3.0, an amendment gave an outbound-only member an address while a session was open. With 4 neighbors down, it was counted as a guest. After the upgrade, all 16 nodes with that decision exited at their start: "the parent of a guest is not its neighbor".

**Cause.** That fix made the guest ID of a replaced parent invalid, assuming that no honest member could have used it. But links follow the newest roster version, so a member can reach holders that the session's version calls unreachable. A start decodes the last decision.

**Fix.** Such an ID is valid again. Holders refuse to serve it, so it gets no new certificate, and a cheater still has `degree` neighborhoods to choose from. It costs nothing.

**Tests.** The last two of `tests/protocol/test_outbound_only_guests.py`.
