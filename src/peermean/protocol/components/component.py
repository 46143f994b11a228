"""The contract between a `Runtime` and a long-lived part of its engine."""

from collections.abc import Callable, Mapping
from typing import Any

from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.services import Services

FrameHandler = Callable[[int, Any], None]
FrameHandlers = Mapping[type[BaseFrame], FrameHandler]


class Component:
    """Subclasses override the events that they need. They do no I/O except through `services.host`."""

    def __init__(self, services: Services) -> None:
        self.services = services

    @property
    def is_active(self) -> bool:
        """Whether the component awaits a peer, and therefore needs the clock's short rounds."""
        return False

    def get_frame_handlers(self) -> FrameHandlers:
        """Return the method for each frame type of this component, called as `handler(peer, frame)`."""
        return {}

    def start(self) -> None:
        """Resume the stored work. The engine has opened the unfinished sessions before."""

    def handle_round(self) -> None:
        """React to a round of the clock: every 0.1 s while any component is active, otherwise every 1 s."""

    def handle_link_loss(self, peer: int) -> None:
        """React to the possible loss of frames to or from `peer`, or to its restart."""

    def handle_peer_change(self, peer: int) -> None:
        """React to a change of `services.failure_detector.peers[peer]`."""

    def handle_disk_check(self) -> None:
        """React to a possible change of the rollback detector's `is_ready` or `lost_slot_number`."""
