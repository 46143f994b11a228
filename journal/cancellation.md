# Cancelling a session, and asking for its turnout

**Superseded in part:** [chain.md](chain.md) has the mechanism of a cancellation.

## Problem

An organizer that announced wrong lanes could only close the session, which opened its sums. A delayed session kept its members'
locks on the period. The organizer is a competitor and may sign both a close and a cancellation, for different members.

## Options

They were compared by argument; only the last was built.

| Option | Verdict |
|---|---|
| Members obey a signed cancellation | Some release their locks while a quorum opens the session: two answers, and two sums over the same data |
| A separate quorum certificate, exclusive with a manifest vote | Safe, but a split vote leaves neither with a quorum, for good |
| The cancellation is part of the instance's composition | Needs a valid manifest, which a session that is delayed by absence lacks. If a refusal is decided instead, members with different compositions sign different results |
| A decided refusal carries the signed cancellations | Chosen. The certified result depends on the decision alone, and needs only a quorum |

A member that knows a cancellation still contributes. Otherwise an organizer could remove chosen members from a sum by sending
it to them alone. It withholds its vote instead, which affects only liveness.

The cost is one instance for the other sessions of the batch, once per cancelled session.

A deadline was not built. It would matter only if the organizer itself is gone, and it would make clocks part of a vote's validity.

## Turnout

| Option | Verdict |
|---|---|
| A notice per submission | Work in every session, whether or not anybody looks |
| Counts per neighborhood, or up a tree | Neighbors learn the bits too, and the counts can be solved for single members |
| Randomized response | With a quarter of the bits flipped, the standard error for 16 members is 3.5, and a fixed flip still shows when a member submits |
| The organizer asks up to 100 members on demand | Chosen. It reveals one bit that the result publishes anyway, but earlier |

On 130 node processes of one busy host, with 78 submissions, a first request took 0.17 s and a second 0.02 s.
