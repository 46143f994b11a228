"""An organizer's cancellations, as the manifest agreement of one instance sees them.

A cancellation takes effect only when the instance decides a refusal that carries it. An instance has one
decision, so a session is either opened or cancelled, whatever its organizer signs and whoever receives it.
"""

from peermean.crypto.signatures import verify_signature
from peermean.protocol.core.frames import Close
from peermean.protocol.core.step import ProtocolViolationError


class Cancellations:
    """`organizer_keys` maps each session of the instance that has opened no pass to its organizer's key."""

    def __init__(self, organizer_keys: dict[bytes, bytes]) -> None:
        self._organizer_keys = organizer_keys
        self._known: dict[bytes, Close] = {}

    def add_cancellation(self, cancellation: Close) -> None:
        """The caller has verified the signature."""
        if cancellation.session_id in self._organizer_keys:
            self._known[cancellation.session_id] = cancellation

    def list_known(self) -> tuple[Close, ...]:
        return tuple(self._known[session_id] for session_id in sorted(self._known))

    def check_proposed(self, cancellations: tuple[Close, ...]) -> bool:
        """Return whether all name cancellable sessions. Raise ProtocolViolationError for a forged one."""
        session_ids = [cancellation.session_id for cancellation in cancellations]
        if session_ids != sorted(set(session_ids)):
            raise ProtocolViolationError("the cancellations are unsorted or repeated")
        if not self._organizer_keys.keys() >= set(session_ids):
            return False
        for cancellation in cancellations:
            if not cancellation.is_cancellation or not verify_signature(
                self._organizer_keys[cancellation.session_id],
                cancellation.compute_statement(),
                cancellation.signature,
            ):
                raise ProtocolViolationError("a proposed cancellation is not signed by the organizer")
        return True
