"""What a consensus instance decides on: how its values are built, decoded and validated."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Generic, TypeVar

from peermean.protocol.core.quorum import QuorumCertificate
from peermean.protocol.core.step import Callback

Value = TypeVar("Value")


class Subject(ABC, Generic[Value]):
    role: str
    """The name of the instance. It separates its messages, signatures, storage and leaders from others."""
    proposal_timeout_share = 1.0
    """The share of `VIEW_ROUND_TRIPS` that a leader has for its proposal."""

    @abstractmethod
    def decode_value(self, data: bytes) -> Value:
        """Decode `data` with cheap checks only, or raise ProtocolViolationError. It may precede `start`."""

    @abstractmethod
    def build_proposal(self, view: int, propose: Callable[[bytes | None], None]) -> None:
        """As the leader of `view`, call `propose` now or later with an encoded value, or None to skip it."""

    @abstractmethod
    def validate_value(self, value: Value, view: int, leader: int, on_valid: Callback) -> None:
        """Call `on_valid`, now or later, if this member may vote for `value`.

        Raise ProtocolViolationError if no honest leader would have proposed it in `view`.
        """

    def handle_view(self, view: int, leader: int) -> None:
        """React to a new view. Work on an earlier `build_proposal` or `validate_value` is now obsolete."""
        return

    def verify_evidence(self, value: Value, certificate: QuorumCertificate, evidence: bytes) -> bool:
        """Return whether a prepare certificate of `value` may have `evidence`; see `Certificate`."""
        return not evidence
