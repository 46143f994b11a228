# Broadcast, votes and catch-up

**Superseded in part:** the auditor is gone, and under [chain.md](chain.md) every node applies `closes_at`.

## Problem

Every session has 4 collections at a leader (reports, two votes, audit rows and audit votes) and 7 broadcasts, three of them 12 to 40 KB. With
direct links, 40 sessions have 80 leaders, each with 1,000 TLS handshakes of 2.2 ms.

## Decisions

- **Broadcast** runs over standing links. Messages up to 1 KB are flooded. Larger ones follow the shortest-path tree from
  their origin, and the other neighbors get the digest, so a member receives one copy and no parent can withhold it.
  Flooding the manifest would have cost 7 x 39 KB per node.
- **Collection** is relayed hop by hop toward the leader, with a pairwise MAC. Relays do not aggregate: BLS aggregates with
  overlapping signers cannot be merged, and a lying aggregator would void its whole subtree. A relay that drops a message
  costs a timeout, after which the leader polls the missing members over direct links. The measurement against direct links is in
  [speed.md](speed.md).
- **Both cover two edges per hop,** since members keep links to their neighbors' neighbors. [speed-agreement.md](speed-agreement.md)
  has the gain.
- **Announcements form a numbered log per organizer.** The same pull serves new sessions and a member with an empty disk. The
  coordinator order derives from the number and not from the specification, so an organizer cannot search for a favorable one,
  except by announcing public dummy sessions.
- **Delivery is at least once.** A session keeps its outgoing frames and resends them after a link loss. No step has retransmission
  logic of its own, and a restart is just a link loss at every peer.
- **Only the organizer's clock closes a session.** If every node acted on `closes_at`, a skewed node would start alone and be excluded.

## The audit needs no view change

Only the true sum can be certified, so several auditors may run at once. The next one starts when the earlier ones are down,
have sent no candidate for 3 ticks, or are 16 idle ticks late. Members answer all of them. A direct-sum audit skips the row reports, because the auditor has every value.
