"""At the opening, sends shares of a sum that is too high. The coalition's shares lie on one polynomial.

Defense: a replica accepts only 36 shares on one polynomial, be it as shares or as their digests.
"""

from peermean.protocol.summation.frames import SHARE_KINDS, Payload
from peermean.testing.cheaters._summation import BIAS, BiasingCheater


class CheatingEngine(BiasingCheater):
    def choose_bias(self, peer: int, payload: Payload) -> int:
        return BIAS if payload.key.kind in SHARE_KINDS else 0
