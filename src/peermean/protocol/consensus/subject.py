"""What a consensus instance decides on: how its values are built, decoded and validated."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Generic, TypeVar

from peermean.protocol.core.quorum import MemberMask, QuorumCertificate
from peermean.protocol.core.step import Callback

Value = TypeVar("Value")


class Subject(ABC, Generic[Value]):
    """The defaults suit a value that every voter can validate completely, so that it needs no coverage."""

    role: str
    """The name of the instance. It separates its messages, signatures, storage and leaders from others."""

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

    def may_delay_proposal(self) -> bool:
        """Return whether an honest leader may now wait beyond the view timeout. It must become False."""
        return False

    def count_awaited_vertices(self, value: Value, signers: MemberMask) -> int:
        """Count the vertices that `signers` leave uncovered and that further votes are likely to cover."""
        return 0

    def build_evidence(self, value: Value, certificate: QuorumCertificate) -> bytes:
        """As the leader, return what verifiers need for the vertices that `certificate` leaves uncovered."""
        return b""

    def verify_evidence(self, value: Value, certificate: QuorumCertificate, evidence: bytes) -> bool:
        """Return whether the signers of `certificate` and `evidence` together prove that `value` is valid."""
        return not evidence
