# An outbound-only member with 4 absent neighbors was excluded

**Superseded** by [sharing at submission](../two-designs.md). Commit `a2646b78` has the code and the tests of this entry.

**Found by** a model that tested the core, on 28 processes of which 7 were outbound-only.

**Symptom.** The member was "online, but had no certified contribution" in every session.

**Cause.** A guest needs 5 live holders around one parent, and cannot reach those that are outbound-only too. With a quarter outbound-only, about 4 in 10 of its neighbors can never be its parent.

**Fix.** Each such neighbor is replaced as a parent by another outbound-only member, whose neighbors accept connections. The roster determines the choice.
Holders still share a neighbor, so at most `F` cheat, and a cheater still has `degree` neighborhoods to choose from. The check before a correction's acknowledgement asks the new holders too.
A replaced parent [stays valid in stored decisions](replaced-parent-blocks-start.md).

Of 6,000 random sets of a quarter absent, these left some live outbound-only member without holders (computed, including sets without a quorum):

| Members | 16 | 20 | 28 | 40 | 100 |
|---|---|---|---|---|---|
| Before | 176 | 222 | 341 | 513 | 1,021 |
| Replaced parents (chosen) | 45 | 16 | 6 | 8 | 8 |
| Four further parents | 9 | 6 | 2 | 1 | 5 |

Further parents would widen a cheater's search for three accomplices, and each is one more group that a correction awaits.
A relay was not built: it carries 64 KB without retransmission, and a dealing has up to several megabytes.

**Measured.** In 300 simulated sessions of 20 to 40 members with up to a quarter absent, about half of them with outbound-only members, 13 excluded a live member before, and none now. The same 4 stayed delayed.
That run includes the fixes for [the privacy rule](privacy-rule-omits-live-members.md) and [pauses in turn](overlapping-pauses-excluded.md).

**Cost.** After a start, an outbound-only member's corrections need answers from more members, about as many as those of other members. Protocol 4 allows other guest IDs than protocol 3.

**Open.** The table's second row remains: `test_outbound_only_member_is_counted_with_a_quarter_absent` is expected to fail.

**Tests.** `tests/protocol/test_outbound_only_guests.py`.
