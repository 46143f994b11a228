"""Routing of reports and votes to a collector over neighbor links, without a connection per voter.

A relay can drop a message, which the collector repairs by polling, but it cannot forge one: source and
destination authenticate it with their pairwise key.
"""

import hmac

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.identity import Identity
from peermean.protocol.clock import LogicalClock
from peermean.protocol.frames import Relayed, encode
from peermean.protocol.host import Host
from peermean.protocol.step import ProtocolViolationError
from peermean.roster import Roster

MAX_HOPS = 12
MAX_RELAYED_BYTES = 65_536
AUTHENTICATOR_SIZE = 16


class Relay:
    def __init__(self, roster: Roster, identity: Identity, host: Host, clock: LogicalClock) -> None:
        self._roster = roster
        self._identity = identity
        self._own_index = roster.get_index(identity.name)
        self._host = host
        self._clock = clock

    def send(self, session_id: bytes, destination: int, body: bytes) -> None:
        authenticator = self._compute_authenticator(session_id, self._own_index, destination, body)
        frame = Relayed(session_id, self._own_index, destination, MAX_HOPS, authenticator, msgspec.Raw(body))
        self._forward_frame(frame, previous_hop=None)

    def handle_frame(self, peer: int, frame: Relayed) -> bool:
        """Forward `frame`, or return True if it is an authentic message for this member."""
        members = range(self._roster.member_count)
        if frame.source not in members or frame.destination not in members:
            raise ProtocolViolationError("relayed frame names a member outside the roster")
        if frame.remaining_hops > MAX_HOPS or len(frame.body) > MAX_RELAYED_BYTES:
            raise ProtocolViolationError("relayed frame exceeds the hop or size limit")
        if frame.destination != self._own_index:
            if frame.remaining_hops > 0:
                self._forward_frame(
                    msgspec.structs.replace(frame, remaining_hops=frame.remaining_hops - 1), peer
                )
            return False
        expected = self._compute_authenticator(
            frame.session_id, frame.source, frame.destination, bytes(frame.body)
        )
        if not hmac.compare_digest(expected, frame.authenticator):
            raise ProtocolViolationError("relayed frame has a wrong authenticator")
        return True

    def _compute_authenticator(self, session_id: bytes, source: int, destination: int, body: bytes) -> bytes:
        other = destination if source == self._own_index else source
        key = self._identity.get_shared_key(self._roster.members[other].exchange_key)
        return compute_digest("relay", key, session_id, source, destination, body)[:AUTHENTICATOR_SIZE]

    def _forward_frame(self, frame: Relayed, previous_hop: int | None) -> None:
        neighbors = self._roster.neighbors[self._own_index]
        if frame.destination in neighbors:
            if not self._clock.peers[frame.destination].is_down:
                self._host.send_frame(frame.destination, encode(frame))
            return
        peers = self._clock.peers
        distances = self._roster.get_distances(frame.destination).data
        candidates = [
            (peers[neighbor].is_suspected, distances[neighbor], neighbor)
            for neighbor in neighbors
            if neighbor != previous_hop and not peers[neighbor].is_down
        ]
        if candidates:
            self._host.send_frame(min(candidates)[2], encode(frame))
