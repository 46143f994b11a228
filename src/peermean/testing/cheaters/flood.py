"""Sends its neighbors tiny, large and invalid frames while a session runs, and is otherwise honest.

Defense: the transport's rate limit per peer. The simulator has none, so this strategy needs node processes.
"""

from functools import partial

import msgspec

from peermean.protocol.core.frames import Direct, Finished, OutcomeReply, encode
from peermean.testing.cheaters._engine import BaseCheater, OptimisticOwnerApi, record_attack

INTERVAL_SECONDS = 0.02
LINGER_INTERVAL_COUNT = 100
"""The flood outlasts the last activity by this many intervals."""
INVALID_MESSAGE_COUNT = 100
"""Per interval and slot or result run."""
FRAMES = (
    *[encode(Finished(bytes(32)))] * 1000,
    *[b"invalid"] * 10,
    encode(OutcomeReply(bytes(32), bytes(2**20))),
)
"""What each neighbor gets per interval: 50,000 frames and 50 MB a second."""


class CheatingEngine(BaseCheater):
    owner_class = OptimisticOwnerApi

    def start(self) -> None:
        super().start()
        self._flood_neighbors(0)

    def _flood_neighbors(self, remaining_count: int) -> None:
        host = self.services.host
        remaining_count = LINGER_INTERVAL_COUNT if self.is_active else max(remaining_count - 1, 0)
        for neighbor in self._neighbors if remaining_count else ():
            record_attack(self.services)
            for frame in FRAMES:
                host.send_frame(neighbor, frame)
            for instance_id in self.router.endpoints:
                invalid = encode(Direct(instance_id, msgspec.Raw(encode("invalid"))))
                for _ in range(INVALID_MESSAGE_COUNT):
                    host.send_frame(neighbor, invalid)
        host.call_later(INTERVAL_SECONDS, partial(self._flood_neighbors, remaining_count))
