"""Sends no frame. Its node still serves the HTTP API, but never learns of a session."""

from peermean.testing.cheaters._frames import InterceptingEngine


class CheatingEngine(InterceptingEngine):
    @property
    def is_ready(self) -> bool:
        """The disk check needs answers from the neighbors, which this member never requests."""
        return True

    def send_frame(self, peer: int, frame: bytes) -> None:
        pass
