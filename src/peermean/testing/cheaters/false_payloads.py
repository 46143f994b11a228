"""As a replica, confirms the true digest of each value, and then sends a biased payload.

Defense: a receiver hashes the payload, and fetches it from another member with the accepted digest.
"""

from peermean.protocol.summation.frames import SHARE_KINDS, Payload, ValueDigest
from peermean.testing.cheaters._summation import BIAS, BiasingCheater


class CheatingEngine(BiasingCheater):
    def choose_bias(self, peer: int, payload: Payload) -> int:
        return 0 if payload.key.kind in SHARE_KINDS else BIAS

    def alter_digest(self, peer: int, item: ValueDigest) -> ValueDigest:
        return item
