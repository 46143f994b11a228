"""Sends no frame. Its node still serves the HTTP API, but never learns of a session."""

from peermean.protocol.engine.dealing_owner_api import DealingOwnerApi
from peermean.testing.cheaters._frames import InterceptingEngine


class _OwnerApi(DealingOwnerApi):
    @property
    def is_ready(self) -> bool:
        """The disk check needs answers from the neighbors, which this member never requests."""
        return True


class CheatingEngine(InterceptingEngine):
    owner_class = _OwnerApi

    def send_frame(self, peer: int, frame: bytes) -> None:
        pass
