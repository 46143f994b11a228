# Two running copies of a node

## Problem

Operators start a copy of a node's directory by accident. The transport admits one process per peer, but only while that one answers, and different peers can admit different copies.
The [disk check](rollback.md) read the witnesses' counters, and then stored one that was 10^6 higher. With every frame delivered to both copies, the simulator showed two flaws:

| Schedule | Result |
|---|---|
| Both start together, and choose the same counter | Two dealings in 4 of 4 runs |
| Random delays and two cheating witnesses per group, so that one copy can also act between the other's read and its store | Two votes in 4 of 40 runs |

Two dealings have different pads, but the same received masks. One entry can use a mask that the other discloses.

## Options

| Option | Verdict |
|---|---|
| A witness accepts one record per slot or vote | Two sets of 5 among 8 may share only the two cheaters. Sets of 6 would lower the tolerated absence for every action |
| A witness serves the process that asked last | Three honest witnesses can have seen each copy last, and the cheaters serve both |
| The check is a Paxos prepare: it carries an ordered, unique epoch, and a witness that answers refuses lower ones | Chosen |

A start now needs one round trip and one commit before it may act, instead of two of each. The step of 10^6, the second counter and the higher threshold for a first record are gone.
A process that a copy has fenced, but that finds no record of that copy, continues without a restart.

## Wrong guesses

- *One epoch per witness group suffices.* Each copy could then win another group, and a vote needs only one. Found on paper.
- *Acknowledgements can outlive an epoch, because counters only grow.* A model's review got two votes from four acknowledgements of one epoch and one of a later one.
- *The member's key suffices to authenticate an epoch.* The same review had a witness show the engines of two roster versions each other's epochs, which forced 99 checks with 100 frames.

## What remains

- A witness that loses its disk forgets the epoch. The review got two votes from two copies, two cheaters and one such witness.
- A clone of a process's memory shares its epoch and its reserved view. Witnessing each prepare vote with its value would put a round on the critical path, and would need 6 witnesses.
- A withdrawal is witnessed by the neighbors only. An earlier copy that still has its substitutes can deal the withdrawn input as a guest. Waiting for all groups would refuse withdrawals after most restarts in an outage.

## A start of everybody

A vote needs `W` of `n` witnesses and a check `R`, with `W + R > 1.25 n`, because a quarter may cheat. So both thresholds are near 62.5%, and 70% are present. Only large groups concentrate enough.
The table has the absent share with which 95% of the sessions of 1,000 members have a quorum of voters, computed for independent groups.

| Witnesses | After a start of everybody | Otherwise | Frames per vote |
|---|---|---|---|
| The neighbors, or one of two substitute groups (kept) | 15% | 33% | 8 |
| One substitute group | 17% | 31% | 8 |
| The neighbors only | 20% | 26% | 8 |
| 14 of the same 22 members, checked at 15 | 24% | 27% | 22 |
| 41 of all 64 within two hops, checked at 42 | 28% | 29% | 64 |

Each gain is paid for in the commoner case, an outage without a restart. Two further designs were rejected:

- **Skip the substitutes' check if the neighbors hold a promise not to use them.** A crash leaves no such promise, so only planned starts gain, and only up to 20%.
- **Vote after a partial check.** Two decisions would still need over a quarter of all members to cheat or to have a missed rollback. That is remote at 1,000 members, but at 12 it is two cheaters and two disks, and it weakens the stated model.
