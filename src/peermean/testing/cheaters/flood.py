"""Sends its neighbors tiny, large and invalid frames as fast as it can, and is otherwise honest.

Defense: the transport's rate limit per peer. The simulator has none, so this strategy needs node processes.
"""

from peermean.protocol.core.frames import Finished, OutcomeReply, encode
from peermean.protocol.engine.engine import Engine

INTERVAL_SECONDS = 0.02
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
        host.call_later(INTERVAL_SECONDS, self._flood_neighbors)
