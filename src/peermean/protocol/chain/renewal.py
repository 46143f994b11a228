"""Floods an organizer's request for a new chain, whose sessions have the current light members.

A chain's sessions have the light members of its first version. Their changes continue the chain all the same,
and the next announcement waits for one *renewal*: a version without changes, which seals it. So any number of
joins and departures between two announcements costs one engine. A request needs no signature, since members
ignore it unless the light members have changed, or the chain has a gap (`slot_skips`).
"""

from collections.abc import Callable

from peermean.decoding import ProtocolViolationError
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.step import Callback
from peermean.protocol.services import Services


class RenewalRequest(BaseFrame, tag=186, frozen=True):
    pass


class RenewalRequests(Component):
    """Calls `on_request` at the first request. Each member repeats it in every round until the seal."""

    def __init__(self, services: Services, on_request: Callback) -> None:
        super().__init__(services)
        self.is_requested = False
        self.needs_renewal: Callable[[], bool] = bool
        """The chain replaces it."""
        self.needed_at: float | None = None
        """The Unix time since which this process knows that `needs_renewal` is true."""
        self._on_request = on_request

    def get_frame_handlers(self) -> FrameHandlers:
        return {RenewalRequest: self._handle_request}

    def request_renewal(self) -> None:
        if not self.is_requested and self.needs_renewal():
            self.is_requested = True
            self.handle_round()
            self._on_request()

    def update_needed_time(self) -> None:
        if self.needed_at is None and self.needs_renewal():
            self.needed_at = self.services.host.get_unix_seconds()

    def handle_round(self) -> None:
        if self.is_requested and self.needs_renewal():
            self.services.multicast_frame(self.services.neighbors, RenewalRequest())

    def _handle_request(self, peer: int, request: RenewalRequest) -> None:
        if peer not in self.services.neighbors:
            raise ProtocolViolationError(f"member {peer} requests a renewal but is not a neighbor")
        self.request_renewal()
