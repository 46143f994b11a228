"""Changes one element by one, and only in the states of the Laplacian steps and in the totals.

Defense: the filter demands 6 equal copies, so it leaves no band for a small error.
"""

from peermean.protocol.summation.frames import Kind, Payload
from peermean.testing.cheaters._summation import BiasingCheater


class CheatingEngine(BiasingCheater):
    biased_positions = slice(0, 1)

    def choose_bias(self, peer: int, payload: Payload) -> int:
        return int(payload.key.kind in (Kind.STATE, Kind.TOTALS))
