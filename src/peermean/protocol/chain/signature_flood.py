"""Floods the members' signatures on one statement, which each member derives from its own state."""

import itertools
import math
from abc import ABC, abstractmethod
from collections.abc import Mapping
from dataclasses import dataclass

from peermean.decoding import ProtocolViolationError, UnknownKeyError
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.services import Services


class SignatureFrame(BaseFrame, frozen=True):
    statement: bytes
    signatures: dict[int, bytes]
    """By member."""
    is_first: bool
    """Whether the sender asks for all signatures, because it has dropped some under another statement."""


@dataclass
class NeighborState:
    sent_count: int = 0
    """The neighbor has this many of the signatures, in the order of their arrival."""
    latest_statement: bytes | None = None
    """That of its latest frame."""
    is_request_due: bool = False
    """Whether this member may have dropped signatures on `latest_statement`."""
    is_muted: bool = False
    """Whether it has sent an invalid signature since the last exchange."""


class SignatureFlood(Component, ABC):
    """Nothing is stored. One exchange per idle round bounds the traffic that a cheater can cause."""

    frame_class: type[SignatureFrame]

    def __init__(self, services: Services) -> None:
        super().__init__(services)
        self._statement = b""
        self._signatures: dict[int, bytes] = {}
        self._neighbors = {neighbor: NeighborState() for neighbor in services.neighbors}
        self._exchange_at_seconds = -math.inf

    @abstractmethod
    def _update_statement(self) -> None:
        """Call `_set_statement`, and `_sign_statement` if it holds for this member."""

    @abstractmethod
    def _handle_new_signatures(self) -> None: ...

    def get_frame_handlers(self) -> FrameHandlers:
        return {self.frame_class: self._handle_signatures}

    def handle_link_loss(self, peer: int) -> None:
        if peer in self._neighbors:
            self._neighbors[peer].sent_count = 0

    def handle_peer_change(self, peer: int) -> None:
        if self.services.failure_detector.peers[peer].is_down:
            self.handle_link_loss(peer)

    def handle_round(self) -> None:
        if (now_seconds := self.services.host.get_monotonic_seconds()) < self._exchange_at_seconds:
            return
        self._exchange_at_seconds = now_seconds + IDLE_ROUND_SECONDS / 2
        self._update_statement()
        for neighbor, state in self._neighbors.items():
            state.is_muted = False
            link = self.services.failure_detector.peers[neighbor]
            if link.is_connected and not link.is_down:
                self._send_signatures(neighbor, state)

    def _send_signatures(self, neighbor: int, state: NeighborState) -> None:
        is_first, state.is_request_due = state.is_request_due, False
        if is_first or state.sent_count < len(self._signatures):
            signatures = dict(itertools.islice(self._signatures.items(), state.sent_count, None))
            self.services.send_frame(neighbor, self.frame_class(self._statement, signatures, is_first))
            state.sent_count = len(self._signatures)

    def _set_statement(self, statement: bytes) -> None:
        if statement != self._statement:
            for state in self._neighbors.values():
                state.sent_count, state.is_request_due = 0, state.latest_statement == statement
            self._statement, self._signatures = statement, {}

    def _sign_statement(self) -> None:
        if self.services.own_index not in self._signatures:
            self._signatures[self.services.own_index] = self.services.identity.sign(self._statement)
            self._handle_new_signatures()

    def _get_neighbor_state(self, peer: int) -> NeighborState:
        if peer not in self._neighbors:
            raise ProtocolViolationError(f"member {peer} forwards signatures but is not a neighbor")
        return self._neighbors[peer]

    def _verify_signatures(
        self, state: NeighborState, statement: bytes, signatures: Mapping[int, bytes]
    ) -> None:
        """A member that has replaced its key signs with the later one."""
        roster, lineage = self.services.roster, self.services.lineage
        for member, signature in signatures.items():
            if member not in range(roster.member_count) or not lineage.verify_any_key(
                roster, member, statement, signature
            ):
                state.is_muted = True
                raise UnknownKeyError(f"the statement of member {member} is not signed by it")

    def _handle_signatures(self, peer: int, frame: SignatureFrame) -> None:
        state = self._get_neighbor_state(peer)
        state.latest_statement = frame.statement
        if frame.statement == self._statement and not state.is_muted:
            if frame.is_first:
                state.sent_count = 0
            signatures = {key: item for key, item in frame.signatures.items() if key not in self._signatures}
            self._verify_signatures(state, self._statement, signatures)
            self._signatures |= signatures
            if signatures:
                self._handle_new_signatures()
