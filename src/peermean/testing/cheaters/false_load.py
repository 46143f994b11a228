"""Pretends to be overloaded: it answers one neighbor's probes late, and withholds its masks from that victim.

If the victim stretched its timeouts, a distant coordinator that sees no load could omit it.

Defense: timeouts follow the answers of F + 1 neighbors, so F slow ones change only when they are suspected.
"""

from functools import partial

from peermean.protocol.core.frames import Direct, ProbeReply, decode_frame
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.phases.contribution.messages import MaskOffer
from peermean.testing.cheaters._frames import InterceptingEngine


class CheatingEngine(InterceptingEngine):
    def send_frame(self, peer: int, frame: bytes) -> None:
        decoded = decode_frame(frame) if peer == self._neighbors[0] else None
        if isinstance(decoded, ProbeReply):
            self.real_host.call_later(IDLE_ROUND_SECONDS, partial(super().send_frame, peer, frame))
        elif not (isinstance(decoded, Direct) and isinstance(decode_message(decoded.body), MaskOffer)):
            super().send_frame(peer, frame)
