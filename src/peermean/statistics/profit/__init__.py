"""Prices that maximize the members' summed profit, although private costs link each member's lanes.

The first pass is an ordinary protected session. It averages the prices that the members prefer, and is the
only one that opens counts. Each later pass is a session of its own, which sums one capped slope per member
and lane. `fleet` has a member's private side, and `search` the public one (journal/linked-costs.md).
"""
