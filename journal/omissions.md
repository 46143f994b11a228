# Objections to omissions in every view

**Superseded:** it describes the engine that dealt after the close, which [commit `a2646b78`](two-designs.md) has last. See [snapshots.md](snapshots.md).

The arguments are model-made. Shares are simulated on 10 graphs of 1,000 members at degree 8 by `python -m benchmarks.omitted_share`.

## Problem

The released privacy rule let a coordinator omit about 12% of the members. The closure rule accepts anything down to Q, which is 37%, so voters object to
needless omissions. Cheaters can provoke objections to an honest coordinator: they use a dealing whose certificate they show only to their neighbors.
Objections therefore ended with the third view, and the same cheaters could force the fourth. In a test with 64 members, six of them failed three views,
and the fourth coordinator omitted 18 members (28%).

## Options

| Option | Omitted share | Verdict |
|---|---|---|
| Waiver from the fourth view | 37% | The regression |
| Late views tolerate F omitted neighbors per voter | 34% without accomplices, 35% with 5% cheating | Always live, since no voter has more than F cheating neighbors, but it bounds nearly nothing |
| Late views may only propose a retry, or lack at most 12% | 12% | Not built. With over 12% absent, the cheaters repeat the attack in each retry, and the session never finishes |
| A voter passes on the certificates that it fetched for an objection | As the last row | Cheaters reveal in stages and fail one view per stage. A stage takes about 7 of them at 25% absent |
| Every report carries all proofs | As the last row | Not built. Up to 64 certificates to verify per member, on the common path |
| **After one failed manifest, voters fetch all proofs before they report, and object only for proven entries** | Next table | Chosen |

Whatever a voter may object about in a later view, it held when it reported, and the coordinator asks the neighbors of a user for a missing certificate.
The trigger is a failed manifest, not a view number, because a first attempt with many absent members skips four views without any proposal.

Mean share of the live members that a cheating coordinator omits. The greedy attack picks the victim that costs the fewest new objections.

| Absent | Cheating | Random victims | Greedy | Greedy, if guests cost no vote |
|---|---|---|---|---|
| 0 | 0 | 5.6% | 9.6% | 9.6% |
| 0 | 5% | 6.0% | 10.8% | 10.9% |
| 0 | 15% | 7.0% | 13.6% | 13.7% |
| 10% | 5% | 5.1% | 10.0% | 10.0% |
| 20% | 5% | 2.9% | 9.5% | 11.2% |
| 25% | 5% | 1.0% | 6.9% | 12.5% |

Greedy is not optimal, and ignores that an entry left with F masks is omitted for free. The released 12% was not measured against this attack.

## Other ways around the objections

- **Guests** were omitted for free, and are 11% of the live members at 25% absent. Now the host objects. Its report carries the entry, so an honest coordinator has it.
- **An early proposal** met voters that had attested nothing, in any view. If it lacks over 10% of the members, a voter now waits for its own report. Below that it does not, which keeps the common path as it was.
- **Two certified entries** of one cheater would provoke objections for good, if the coordinator has the one without edges. An objector asks the coordinator for its copy, and votes if that differs.
- **A ring issuer cut off from G[V]** forces an honest coordinator to omit its users. The old waiver covered that by accident, so voters now check it. To fake it, a coordinator must remove all 8 neighbors of the issuer from V, and so all their users.

## Left open

A cheating coordinator can omit the input holders of a session that is just above its minimum. From the fifth attempt on, the shortfall is a final refusal. Cheaters cannot choose coordinators,
and now get about two views per attempt. With 5% cheating, they decide one attempt with a computed probability of 0.1 and five in a row with 1e-5, or the fifth with 0.1 after four outages.
Counting only attempts with a shortfall would remove the second case, but needs that count in the certified progress. The refusal opens nothing.
