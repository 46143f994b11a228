"""Drifts in only one kind of value, which depends on the session and the receiver.

Defense: as for `drift`. No check depends on what a member did before.
"""

from peermean.protocol.summation.frames import Kind, Payload
from peermean.testing.cheaters._summation import BIAS, BiasingCheater


class CheatingEngine(BiasingCheater):
    def choose_bias(self, peer: int, payload: Payload) -> int:
        return BIAS if payload.key.kind == (payload.session_id[0] + peer) % len(Kind) else 0
