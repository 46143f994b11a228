"""Contributes its submitted input, then adds a small bias to every share, state and total that it sends.

Defense: the replicas locate its shares, and the filter discards its copy of each state.
"""

from peermean.testing.cheaters._summation import BiasingCheater


class CheatingEngine(BiasingCheater):
    pass
