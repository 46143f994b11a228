# Roster changes over the network

## Problem

At 900 members, adding or expelling one took 563 approval files and 900 installations. An association changes a quarter of its members a year,
so at 10,000 carriers the roster changes several times a day. Sending the same files over the network would not have been enough:

- An approval signed the whole draft of version N + 1. Any other change that came first voided all approvals, and people take days to give them.
- A member approved one draft per version, so two drafts with half of the approvals each blocked the roster until operators overrode that.
- Three named seed signers had to be present.
- Each version was a whole file: 4.3 MB with 1,000 full and 9,000 light members.

The options were compared by argument. Only the chosen design was built and measured.

## What an approval signs

| Option | Verdict |
|---|---|
| The draft, with rounds and locks to resolve a split | A consensus whose voters are people. Every overtaken draft starts again |
| The draft, and a node signs each rebased draft for its operator | Keeps the approvals, but two approved changes still split the automatic signatures |
| The set of changes; the chain orders the approved sets | Chosen. A member may approve any number, so nothing splits |

An approved set of changes is then no proof of a version, since two of them can apply in either order. The proof is the chain's commit certificate.
Its value holds the amendment, so the same bytes are the delta (`membership/decisions.py`).

The first plan was to check only whether the changes still apply. That lets a cheater undo an expulsion: two members propose to add X, both proposals
are approved, one applies, X is expelled, and the other now applies again. So the roster lists the proposals of the last 60 days with their *subjects*, and a proposal
is void once a later version than its base has changed one of its subjects. The kinds of subjects are separate, and a member's own rotation has only its new keys. Otherwise a member
could void its expulsion with a new key, the board could with a suspension, and a thief could void the replacement of a stolen key.

## The board

| Option | Verdict |
|---|---|
| The board's signatures authorize the entry, and voters check the veto period and the vetoes | Validity then depends on each voter's clock and on the vetoes that it has seen. A value that some voters refuse delays the sessions of its slot |
| The chain records the board's approval, each veto and the end | Three kinds of entries, and a clock in the chain |
| A node signs the ordinary approval for its operator when its own veto period has ended | Chosen. Every amendment has a quorum's approvals, and its validity needs no clock |

A member's own new key uses the same mechanism without a period. What a delegated proposal may contain is checked when it applies, so concurrent ones cannot exceed a limit together.

One veto would let a single cheater return the alliance to 563 approvals, so the default is 3. A limit per month would only slow a board that admits its own nodes, so the
allowance is cumulative until a quorum renews it. At 5%, an alliance that replaces a quarter of its members renews it ten times a year. [Security](../docs/security.md) has the risk.

## The seed

A new member's neighbors must be unknown until its keys are fixed. The commit certificate cannot be the seed, because its collector can try subsets of the votes.
A threshold signature would need a key generation per version. So the previous version fixes 16 sets of three members with a common neighbor, which sign only an approved proposal.
With a quarter absent, all 16 are incomplete with a chance of 0.00016. Set `k` waits `20 k` round trips, so normally one graph can result. A coordinator that delays the slot
can choose among up to 16. With 5% colluders, one of the sets is wholly theirs in 0.16% of the versions, and they can then predict its graph. The roster's ID covers the seed, so that [nobody can choose the sets](roster-review.md).

## Spreading

Neighbors push what is new, and compare inventories after a link loss and every 30 s. A member without proposals sends nothing.

- **Checking each approval's BLS signature** would cost 1.4 ms each, or 1.4 s per node and proposal. Checking only sums is unsound for gossip: a neighbor adds a point to one
  signature and subtracts it from another, and both are then stored as valid. So each approval also has an Ed25519 signature, and only the quorum's sum gets a pairing.
- **A cheater can give its valid vote to some members only,** so that only those see a quorum. The certificate is therefore forwarded too, and ends the forwarding of approvals.
- **Pulling** by bitmaps would send each approval once instead of up to 7 times. People approve one at a time, and then a bitmap costs more than the approval.
- **Flooding** is bounded by a quota per proposer. A withdrawn proposal counts until it expires, because replacing proposals would otherwise be an unbounded stream.

## Format 2

- The member ID is a digest of the name. A counter would need every version since the founding, which a later member lacks.
- The document stores the shards, which the ID covers and each signer derives again.
- A light member has 8 random bytes from the seed of the version that admitted it, and its placement derives from those by rendezvous hashing. Stored placements
  would have to be renumbered in each version that moves a full member's index.
- The limit on outbound-only members applies only to a change that increases their number. The graph keeps up to a third of the members apart.

## Joining

The API is private, and the peer port admits only known certificates. An invitation therefore holds the seed of one-time keys, which the inviter's node admits for one request
and one reply (`network/guests.py`). An open port for join requests would have accepted anybody's bytes. The first record that arrives uses the invitation up.

## Measurements

[Performance](../docs/performance.md#roster-changes) has the current figures: a delta is 900 times smaller than the roster, and a year takes 27 MB instead of 1.6 GB.
In the simulator, with links of up to 5 ms, all of 1,000 members had the amendment 0.4 s after the last approval.
On 20 node processes, 20 approved proposals for light members applied at 0.19 to 0.24 s each (three runs). With 3 of 24 nodes down, 16 mixed ones took 2 s each,
probably because the first set of seed signers was often incomplete.

Loading a history was worse than expected. Each version kept its table of vote keys, so a version took 1.8 MB; keeping 16 tables made that 0.65 MB.
The 0.12 s per version has no single cause: a third is the graph and the shards, and the rest is passes over 10,000 records.

## Open

- A node loads every version at its start. It should start from the last whole file before its oldest unfinished session.
- Each proposal is a version of its own, and costs every member traffic in proportion to the roster. Many joins on one day should share a proposal.
- An invitation names its inviter's key and address, so it ends with a change of either.
