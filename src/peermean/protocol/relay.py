"""Routing of reports and votes to a collector over neighbor links, without a connection per voter.

A relay cannot forge a message: source and destination authenticate it with their pairwise key. If a relay
stops, the previous hop routes its recent frames again. If it drops them, the collector polls their sources.
"""

import hmac
import itertools
from collections import deque

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.identity import Identity
from peermean.protocol.clock import LogicalClock
from peermean.protocol.frames import Relayed, encode
from peermean.protocol.host import Host
from peermean.protocol.step import PeerMemory, ProtocolViolationError
from peermean.roster import Roster

MAX_HOPS = 12
MAX_RELAYED_BYTES = 65_536
AUTHENTICATOR_SIZE = 16
RETENTION_ROUNDS = 2
MAX_RETAINED_FRAMES_PER_NEIGHBOR = 2048
MAX_RETAINED_FRAME_BYTES = 4096
KEYS_PER_IDLE_ROUND = 256

_relayed_decoder = msgspec.msgpack.Decoder(Relayed)


class Relay:
    def __init__(
        self, roster: Roster, identity: Identity, host: Host, clock: LogicalClock, memory: PeerMemory
    ) -> None:
        self._roster = roster
        self._identity = identity
        self._own_index = roster.get_index(identity.name)
        self._host = host
        self._clock = clock
        self._memory = memory
        self._recent_frames: dict[int, deque[tuple[int, bytes]]] = {
            neighbor: deque(maxlen=MAX_RETAINED_FRAMES_PER_NEIGHBOR)
            for neighbor in roster.neighbors[self._own_index]
        }
        """Per neighbor: the frames that it may not have forwarded yet, each with the round of its sending."""
        self._members_without_key = iter(roster.members)

    def send(self, session_id: bytes, destination: int, body: bytes) -> None:
        authenticator = self._compute_authenticator(session_id, self._own_index, destination, body)
        frame = Relayed(session_id, self._own_index, destination, MAX_HOPS, authenticator, msgspec.Raw(body))
        self._forward_frame(frame, excluded_hop=None)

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

    def handle_round(self) -> None:
        """Route the recent frames of suspected neighbors again, and forget those of live ones."""
        for neighbor, frames in self._recent_frames.items():
            if not frames:
                continue
            state = self._clock.peers[neighbor]
            if state.is_suspected:
                while frames:
                    self._forward_frame(_relayed_decoder.decode(frames.popleft()[1]), neighbor)
            elif not state.missed_round_count:
                while frames and frames[0][0] < self._clock.round_count - RETENTION_ROUNDS:
                    frames.popleft()

    def derive_keys(self) -> None:
        """Derive a batch of pairwise keys, which would otherwise delay this member's first collection."""
        for member in itertools.islice(self._members_without_key, KEYS_PER_IDLE_ROUND):
            self._identity.get_shared_key(member.exchange_key)

    def _compute_authenticator(self, session_id: bytes, source: int, destination: int, body: bytes) -> bytes:
        other = destination if source == self._own_index else source
        key = self._identity.get_shared_key(self._roster.members[other].exchange_key)
        return compute_digest("relay", key, session_id, source, destination, body)[:AUTHENTICATOR_SIZE]

    def _forward_frame(self, frame: Relayed, excluded_hop: int | None) -> None:
        peers, data = self._clock.peers, encode(frame)
        if frame.destination in self._recent_frames:
            if peers[frame.destination].is_connected:
                self._host.send_frame(frame.destination, data)
            return
        distances = self._roster.get_distances(frame.destination).data
        fallback = None
        for neighbor in sorted(self._recent_frames, key=distances.__getitem__):
            if neighbor == excluded_hop or peers[neighbor].is_down:
                continue
            if not peers[neighbor].is_suspected and not self._memory.is_unreliable(neighbor):
                if len(data) <= MAX_RETAINED_FRAME_BYTES:
                    self._recent_frames[neighbor].append((self._clock.round_count, data))
                self._host.send_frame(neighbor, data)
                return
            fallback = neighbor if fallback is None else fallback
        if fallback is not None:
            self._host.send_frame(fallback, data)
