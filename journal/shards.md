# Selecting shards

Inputs that are shared at submission need sets of 64 share indexes with at most 16 cheating. The only assumption is 2 cheaters per neighborhood, so a shard is 8 neighborhoods.
`membership/shard_selection.py` chooses them, and `python -m benchmarks.shards` computes the figures below: 12 graphs per row, and 4,000 random sets of absent members per graph.

| Members | Outbound-only | Batches that finish, 25% absent | Acknowledgements, 25% absent | Batches, 30% absent | Fewest keys for one shard; for all | Most outbound-only indexes in a shard |
|---|---|---|---|---|---|---|
| 9 | 0 or 1 | 100% | 100% | 100% | 3; 3 | 7 |
| 12 | 0 | 100% | 100% | 100% | 3; 4 | |
| 12 | 3 | 100% | 83% | 100% | 3; 3 | 8 |
| 20 | 0 | 100% | 99.97% | 100% | 4; 5 | |
| 20 | 5 | 100% | 86% | 99.8% | 3; 4 | 6 |
| 40 | 0 | 100% | 98.7% | 100% | 7; 9 | |
| 40 | 10 | 100% | 89% | 99.8% | 6; 6 | 4 |
| 200 | 0 | 100% | 89% | 99.5% | 17; 33 | |
| 200 | 50 | 99.99% | 89% | 99.5% | 15; 22 | 1 |
| 1,000 | 0 | 99.87% | 85% | 96.8% | 17; 102 | |
| 1,000 | 250 | 99.85% | 85% | 96.7% | 17; 86 | 0 |
| 4,000 | 0 | 99.2% | 85% | 85% | 17; 425 | |

These count quorums only, with every present member honest. The keys for all shards are a greedy upper bound. 45 random colluders among 900 hold a certificate or 17 indexes with a chance of at most 1.4e-5.
The selection takes 16 ms at 1,000 members and 0.66 s at 10,000.

## Decisions

- **Outbound-only members count as one holder.** They cannot reach each other. Groups chosen without regard to them would give them about 16 indexes, which leaves an outbound-only dealer 48 for a write quorum of 45.
  They are never neighbors of each other, so their own neighborhoods are free of them, and large rosters need none as a holder. The cost is concentration: 22 instead of 33 keys expose 200 members.
- **The first issuer holds no share of the home shard,** where the neighborhood allows it. Otherwise 17 keys instead of 18 would expose the member.
  With that rule alone, one member issued for up to 5 others, and [the replay](wire-format.md) showed it to be the busiest sender. Now none issues for more than 2, and 7 of 1,000 members have a holder as their issuer.
- **Members are spread evenly over all pairs of shards.** A fixed mask shard per home shard would shorten the close's lists, but 34 keys would expose a sixth of the members instead of 1 in 15.
- **An amendment replaces a broken group by the best candidate,** and prefers the old members only among equals. The first plan was to repair each group around its old center, to avoid new draws.
  That saves little: a group with one new member gains its sixth colluder with about 3/4 of the chance of a whole new draw, and repaired groups drift toward overlap and outbound-only holders.
  225 replacements among 900 members, one at a time, changed 208 groups and left the shards disjoint. So over such a year, the chance that 5% random colluders ever hold a certificate is about 7e-5.
- **The shard count has hysteresis.** Otherwise one member that joins and leaves at 720 would move a fifth of the members each time, and every move adds exposure.
- **The roster document carries the assignment** in [format 2](roster-proposals.md#format-2), because `update_shards` depends on the previous version, which a later member may lack.
  A roster of format 1 derives its shards from its own ID.

## Open

- A quarter absent leaves 15% of the submissions of a large roster `pending`, since a write quorum tolerates 19 absent indexes. A pending version normally counts at the close.
