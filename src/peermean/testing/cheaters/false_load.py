"""Pretends to be overloaded: it answers its neighbors' probes late, and withholds its masks from them.

A neighbor that stretched its timeouts would wait longer for its issuer.
Defense: timeouts follow the answers of F + 1 neighbors, so F slow ones change only when they are suspected.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

from peermean.protocol.core.frames import BaseFrame, ProbeReply
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.entry.frames import MaskOffer
from peermean.testing.cheaters._engine import InterceptingCheater, record_attack


class CheatingEngine(InterceptingCheater):
    def send_frame(self, peer: int, frame: BaseFrame, send: Callable[[Any], None]) -> None:
        if isinstance(frame, MaskOffer):
            record_attack(self.services)
        elif isinstance(frame, ProbeReply) and peer in self.services.neighbors:
            self.services.host.call_later(IDLE_ROUND_SECONDS, partial(send, frame))
        else:
            send(frame)
