"""Sends no frame. Its node still serves the HTTP API, but never learns of a session."""

from peermean.protocol.core.frames import BaseFrame
from peermean.testing.cheaters._engine import InterceptingCheater, OptimisticOwnerApi


class _OwnerApi(OptimisticOwnerApi):
    @property
    def is_ready(self) -> bool:
        """The disk check needs answers from the neighbors, which this member never requests."""
        return True


class CheatingEngine(InterceptingCheater):
    owner_class = _OwnerApi

    def alter_frame(self, peer: int, frame: BaseFrame) -> None:
        return None
