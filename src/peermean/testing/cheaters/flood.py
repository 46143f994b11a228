"""Sends its neighbors tiny, large and invalid frames as fast as it can, and is otherwise honest.

Defense: the transport's rate limit per peer. The simulator has none, so this strategy needs node processes.
"""

import msgspec

from peermean.protocol.core.frames import Direct, Finished, OutcomeReply, encode
from peermean.protocol.engine.engine import Engine

INTERVAL_SECONDS = 0.02
INVALID_MESSAGE_COUNT = 100
"""Per interval and running instance."""
FRAMES = (
    *[encode(Finished(bytes(32)))] * 1000,
    *[b"invalid"] * 10,
    encode(OutcomeReply(bytes(32), bytes(2**20))),
)
"""What each neighbor gets per interval: 50,000 frames and 50 MB a second."""


class CheatingEngine(Engine):
    def start(self) -> None:
        super().start()
        self._flood_neighbors()

    def _flood_neighbors(self) -> None:
        host = self.services.host
        for neighbor in self._neighbors:
            for frame in FRAMES:
                host.send_frame(neighbor, frame)
            for instance in self.pool.instances.values():
                invalid = encode(Direct(instance.context.instance_id, msgspec.Raw(encode("invalid"))))
                for _ in range(INVALID_MESSAGE_COUNT):
                    host.send_frame(neighbor, invalid)
        host.call_later(INTERVAL_SECONDS, self._flood_neighbors)
