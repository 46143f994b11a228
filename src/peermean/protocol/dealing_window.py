"""Flow control for a member's dealings, across its sessions.

A dealing is about 70 vectors. They stay in the outbox, the link buffers and the holders' queues until the
receipts arrive, so only a few dealings are uncertified at a time (journal/speed-memory.md). Holders sign
without regard to their own windows, so members never wait for each other's windows.
"""

from collections.abc import Callable

MAX_UNCERTIFIED_DEALINGS = 8


class DealingWindow:
    """Grants slots to sessions in the order of their requests."""

    def __init__(self) -> None:
        self._granted: set[bytes] = set()
        self._waiting: dict[bytes, Callable[[], None]] = {}

    def request_slot(self, session_id: bytes, on_granted: Callable[[], None]) -> None:
        self._waiting[session_id] = on_granted
        self._grant_slots()

    def release_slot(self, session_id: bytes) -> None:
        """Stop counting `session_id`. If it is still waiting, its `on_granted` is called without a slot."""
        self._granted.discard(session_id)
        if session_id in self._waiting:
            self._waiting.pop(session_id)()
        self._grant_slots()

    def _grant_slots(self) -> None:
        while self._waiting and len(self._granted) < MAX_UNCERTIFIED_DEALINGS:
            session_id = next(iter(self._waiting))
            self._granted.add(session_id)
            self._waiting.pop(session_id)()
