"""At the opening, sends shares of a sum that is too high. The coalition's shares lie on one polynomial.

Defense: a replica accepts only 36 shares on one polynomial, and locates the others on private fingerprints.
"""

from peermean.protocol.summation.frames import Payload
from peermean.testing.cheaters._summation import BIAS, SHARE_KINDS, BiasingCheater


class CheatingEngine(BiasingCheater):
    def choose_bias(self, peer: int, payload: Payload) -> int:
        return BIAS if payload.key.kind in SHARE_KINDS else 0
