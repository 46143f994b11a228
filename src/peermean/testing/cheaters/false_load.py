"""Tells one neighbor that it is overloaded, which slows that victim's clock, and withholds its masks from it.

The victim waits far longer than usual, and so do the members that wait for the victim. A distant coordinator
sees no load, and could omit them all.

Defense: a member believes load reports only for a bounded time, and the coordinator keeps waiting for members
that say that they are still dealing.
"""

from msgspec.structs import replace

from peermean.protocol.core.frames import Direct, ProbeFrame, decode_frame, encode
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.liveness.failure_detector import MAX_LOAD_LEVEL
from peermean.protocol.phases.contribution.messages import MaskOffer
from peermean.testing.cheaters._frames import InterceptingEngine


class CheatingEngine(InterceptingEngine):
    def send_frame(self, peer: int, frame: bytes) -> None:
        if peer == self._neighbors[0]:
            decoded = decode_frame(frame)
            if isinstance(decoded, Direct) and isinstance(decode_message(decoded.body), MaskOffer):
                return
            if isinstance(decoded, ProbeFrame):
                frame = encode(replace(decoded, load_level=MAX_LOAD_LEVEL))
        super().send_frame(peer, frame)
