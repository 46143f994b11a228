"""Every member confirms that a lost session is undecided, before a slot may refuse it.

Members that were restored together can have forgotten a result, and the votes that decided its manifest.
Their quorum would then refuse a session whose result an absent member has published, and a second session
of the period could reveal an input. No rule tells a late member from a lost one, so none may be missing.
Otherwise the session stays delayed, and its organizer decides whether to cancel it.

A member signs the digest of all sessions that are lost and undecided in its view, and floods the signatures
on that digest. Nothing is stored. A member that has a result offers it by the ordinary catch-up.
"""

import itertools
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.decoding import ProtocolViolationError
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.services import Services


class LossSignatures(BaseFrame, tag=236, frozen=True):
    statement: bytes
    signatures: dict[int, bytes]
    """By member."""
    is_first: bool
    """Whether the sender asks for all signatures, because it has dropped those on another statement."""


@dataclass
class _NeighborState:
    sent_count: int = 0
    """The neighbor has this many of the signatures, in the order of their arrival."""
    is_first_frame_due: bool = True
    is_muted: bool = False
    """Whether it has sent an invalid signature since the last exchange."""


class LossConfirmations(Component):
    """`list_lost_ids` returns the lost sessions that the head may consume."""

    def __init__(
        self, services: Services, list_lost_ids: Callable[[], Iterable[bytes]], on_confirmed: Callback
    ) -> None:
        super().__init__(services)
        self._list_lost_ids = list_lost_ids
        self._on_confirmed = on_confirmed
        self._exchange_at_seconds = -math.inf
        self._set_sessions([])

    def get_frame_handlers(self) -> FrameHandlers:
        return {LossSignatures: self._handle_signatures}

    def is_confirmed(self, session_id: bytes) -> bool:
        return session_id in self._session_ids and len(self._signatures) == self.services.roster.member_count

    def list_missing_members(self, session_id: bytes) -> list[int]:
        """Return the members whose confirmation the session awaits, which is none unless it is lost."""
        members = range(self.services.roster.member_count) if session_id in self._session_ids else ()
        return [member for member in members if member not in self._signatures]

    def describe_delay(self, missing_members: list[int]) -> str:
        return (
            "too many holders have lost or restored their disks, so it cannot finish. It is refused once "
            "every node has confirmed that it has no result; that is missing from "
            f"{format_member_names(self.services.roster, missing_members)}. Start those nodes. Its organizer "
            "should cancel it only if no member has ever seen its result, because a second result for the "
            "period can reveal an input"
        )

    def handle_link_loss(self, peer: int) -> None:
        if peer in self._neighbors:
            self._neighbors[peer] = _NeighborState()

    def handle_peer_change(self, peer: int) -> None:
        if self.services.failure_detector.peers[peer].is_down:
            self.handle_link_loss(peer)

    def handle_round(self) -> None:
        if (now_seconds := self.services.host.get_monotonic_seconds()) < self._exchange_at_seconds:
            return
        self._exchange_at_seconds = now_seconds + IDLE_ROUND_SECONDS / 2
        if (session_ids := sorted(self._list_lost_ids())) != self._session_ids:
            self._set_sessions(session_ids)
        for neighbor, state in self._neighbors.items():
            state.is_muted = False
            link = self.services.failure_detector.peers[neighbor]
            if state.sent_count < len(self._signatures) and link.is_connected and not link.is_down:
                signatures = dict(itertools.islice(self._signatures.items(), state.sent_count, None))
                frame = LossSignatures(self._statement, signatures, state.is_first_frame_due)
                self.services.send_frame(neighbor, frame)
                state.sent_count, state.is_first_frame_due = len(self._signatures), False

    def _set_sessions(self, session_ids: list[bytes]) -> None:
        services = self.services
        self._session_ids = session_ids
        self._statement = compute_digest("lost sessions", services.roster.roster_id, *session_ids)
        self._signatures: dict[int, bytes] = {}
        self._neighbors = {neighbor: _NeighborState() for neighbor in services.neighbors}
        if session_ids:
            self._signatures[services.own_index] = services.identity.sign(self._statement)

    def _handle_signatures(self, peer: int, frame: LossSignatures) -> None:
        if (state := self._neighbors.get(peer)) is None:
            raise ProtocolViolationError(f"member {peer} forwards loss confirmations but is not a neighbor")
        if frame.statement != self._statement or not self._session_ids or state.is_muted:
            return
        if frame.is_first:
            state.sent_count = 0
        members = self.services.roster.members
        signatures = {key: item for key, item in frame.signatures.items() if key not in self._signatures}
        for member, signature in signatures.items():
            if member not in range(len(members)) or not verify_signature(
                members[member].signing_key, self._statement, signature
            ):
                state.is_muted = True
                raise ProtocolViolationError(f"the loss confirmation of member {member} is not signed by it")
        self._signatures |= signatures
        if signatures and len(self._signatures) == len(members):
            self._on_confirmed()
