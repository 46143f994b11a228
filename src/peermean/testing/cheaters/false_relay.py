"""As the relay of a tunnel, drops, corrupts, repeats or reflects the segments of outbound-only members.

Defense: segments are encrypted for one direction, process and stream, and are numbered. After a timeout, the
sender takes the next relay.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec.structs import replace

from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.delivery.tunnel import Tunneled
from peermean.testing.cheaters._engine import InterceptingCheater, record_attack

MAX_REPLAY_DELAY_SECONDS = 2.0


class CheatingEngine(InterceptingCheater):
    def send_frame(self, peer: int, frame: BaseFrame, send: Callable[[Any], None]) -> None:
        if not isinstance(frame, Tunneled) or frame.source == self.services.own_index:
            send(frame)
            return
        record_attack(self.services)
        match self.random.choice(("drop", "corrupt", "reflect", "replay")):
            case "corrupt":
                send(replace(frame, ciphertext=frame.ciphertext[::-1]))
            case "reflect":
                reflected = replace(frame, source=frame.destination, destination=frame.source)
                self._send_plain(frame.source, reflected)
            case "replay":
                send(frame)
                delay_seconds = self.random.uniform(0, MAX_REPLAY_DELAY_SECONDS)
                self.services.host.call_later(delay_seconds, partial(send, frame))
