"""Contributes its submitted input, then uses another bias for each receiver of a share or a state.

Defense: as for `drift`.
"""

from peermean.protocol.summation.frames import Payload
from peermean.testing.cheaters._summation import BiasingCheater


class CheatingEngine(BiasingCheater):
    def choose_bias(self, peer: int, payload: Payload) -> int:
        return 1 + peer
