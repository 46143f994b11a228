# The privacy rule and how many members may be absent

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [sharing.md](sharing.md). Before that, this rule had come to apply only to the root of the closure in [absence-design.md](absence-design.md).

## Problem

A coalition learns the sum of any set of honest members that no secret mask connects to the other honest members. The
coordinator chooses the entries and may belong to the coalition, so voters need a rule that excludes such a set for every
placement of up to F cheaters per neighborhood.

## The rule

H is the simple graph on the members with an entry, with an edge where at least one of the two masks is used and comes from the
dealing of its issuer's entry. The rule is lambda_2(H) > F, plus the tolerance of the eigenvalue estimate, 0.02.

If the honest members of H form components A and B, the vector that is 1/|A| on A, -1/|B| on B and zero elsewhere is
orthogonal to the constant vector. Its only nonzero edge differences are on edges to cheaters, at most F per vertex, so its
Rayleigh quotient is at most F.

The starting design used the bipartite graph of users and issuers. With one dealing per member, user and issuer are one vertex.
The graph is half as large, and an edge survives if either mask does.

## Tolerated absence

`python benchmarks/absence_tolerance.py` at commit a40baf7: 1,000 members, 20 random graphs per cell, absent members chosen at random, all
masks between present members used. Each cell is the number of graphs with a valid manifest, without / with pruning.

| Absent | Degree 8 | Degree 9 | Degree 10 |
|---|---|---|---|
| 8% | 20 / 20 | 20 / 20 | 20 / 20 |
| 10% | 19 / 20 | 20 / 20 | 20 / 20 |
| 12% | 12 / 20 | 20 / 20 | 20 / 20 |
| 14% | 0 / 5 | 19 / 20 | 20 / 20 |
| 16% | 0 / 0 | 14 / 20 | 20 / 20 |
| 20% | | 4 / 20 | 20 / 20 |
| 22% | | 0 / 18 | 19 / 20 |
| 24% | | 0 / 0 | 15 / 20 |
| 28% | | | 1 / 20 |
| 30% | | | 0 / 12 |
| 32% | | | 0 / 0 |
| A greedy maximal coalition, silent (16%, 13%, 11%) | 1 / 1 | 20 / 20 | 20 / 20 |
| The same, and 5% of the others | 0 / 0 | 19 / 20 | 20 / 20 |

The rule tolerates about **12% at degree 8, 20% at degree 9 and 28% at degree 10**. At those shares the coordinator omits
0.9, 1.5 and 4.8 members on average. Losing one of eight machines while 5% are paused needs degree 9.

These figures are for the rule alone. A present member also needs 5 present neighbors to get an entry, and one that has fewer
counts as absent here, so the share of machines that may be down is somewhat lower.

## Pruning

Near the limit, lambda_2 is set by a few weakly connected vertices rather than by the bulk of the spectrum. Every variant first
removes the vertices of degree at most F. Degree 8; each cell is valid manifests out of 20 (mean members omitted).

| Removed per round | 12% absent | 13% | 14% | CPU at 14% |
|---|---|---|---|---|
| Nothing more | 11 (0) | 2 (0) | 0 | 9 ms |
| One vertex of the smallest degree, 24 rounds | 20 (1.8) | 16 (4.8) | 2 (11.5) | 118 ms |
| All vertices of the smallest degree, 24 rounds | 20 (2.1) | 15 (5.9) | 2 (12.5) | 87 ms |
| The largest Fiedler component, 8 rounds | 20 (1.1) | 19 (2.6) | 2 (4.5) | 67 ms |
| **The largest Fiedler component, 24 rounds** | 20 (1.1) | 20 (3.2) | 8 (11.0) | 220 ms |
| The largest Fiedler component, 96 rounds | 20 (1.1) | 20 (3.2) | 9 (12.6) | 531 ms |

The Fiedler vector omits a third fewer honest members than the degree does, and succeeds more often. 128 steps of power
iteration are accurate enough to find the vertex, so no sparse eigensolver is imported. More than 24 rounds gain almost nothing,
because each removal also lowers the bulk, and five coordinators pay for them before a refusal.
