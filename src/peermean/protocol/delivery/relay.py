"""Routing of reports and votes to a collector over standing links, without a connection per voter.

Those links reach two edges of the graph, so most messages pass through one relay. Neighbors tell each other
which members beyond them are down.

A relay cannot forge a message: source and destination authenticate it with their pairwise key. Each hop
probes the next, and routes its recent frames again if that is suspected. If a relay drops frames, the
collector polls their sources. In a large alliance a relay adds up the votes; see `vote_combiner`.

A relay cannot authenticate what it forwards, yet the next hop charges it to the relay's rate limit. So it
drops other members' frames beyond a quota per hop, or a cheater could have any honest link throttled.
"""

import hmac
import itertools
from collections import defaultdict, deque
from collections.abc import Iterator

import msgspec
import numpy as np

from peermean.crypto.hashing import compute_digest
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import Relayed, RouteUpdate, encode
from peermean.protocol.core.host import DeferrableFrame, Host
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS
from peermean.protocol.delivery.vote_combiner import VoteCombiner
from peermean.protocol.liveness.clock import Clock
from peermean.protocol.liveness.failure_detector import FailureDetector

MAX_HOPS = 8
MAX_RELAYED_BYTES = 65_536
AUTHENTICATOR_SIZE = 16
MAX_RETAINED_FRAME_COUNT = 2048
MAX_RETAINED_FRAME_BYTES = 4096
KEYS_PER_IDLE_ROUND = 256
HOP_FRAMES_PER_SECOND = 500
HOP_BYTES_PER_SECOND = 2**20
HOP_BURST_SECONDS = 4.0
"""The quota per hop is under half of the transport's limit for an unpinned peer."""

_relayed_decoder = msgspec.msgpack.Decoder(Relayed)


class _SentFrame(msgspec.Struct, gc=False):
    sent_at_round_trips: float
    hop: int
    data: bytes


class Relay:
    def __init__(
        self,
        roster: Roster,
        identity: Identity,
        host: Host,
        clock: Clock,
        failure_detector: FailureDetector,
    ) -> None:
        self._roster = roster
        self._identity = identity
        self._own_index = roster.get_index(identity.name)
        self._host = host
        self._failure_detector = failure_detector
        self._clock = clock
        self._neighbors = roster.neighbors[self._own_index]
        self._route_reporters = dict.fromkeys(self._neighbors, self._own_index)
        """Per linked member, neighbors first: the member that knows whether it is usable."""
        for neighbor in self._neighbors:
            for member in roster.neighbors[neighbor]:
                is_dialable = roster.members[member].address or roster.members[self._own_index].address
                if member != self._own_index and is_dialable:
                    self._route_reporters.setdefault(member, neighbor)
        self._linked_members = np.array(list(self._route_reporters))
        self._route_updates = dict.fromkeys((self._own_index, *self._neighbors), RouteUpdate(()))
        self._recent_frames: deque[_SentFrame] = deque(maxlen=MAX_RETAINED_FRAME_COUNT)
        self._members_without_key = iter(roster.members)
        self._refill_times: defaultdict[int, float] = defaultdict(float)
        """Per hop, the monotonic time at which its quota is whole again."""
        self._combiner = VoteCombiner(roster, self._own_index, host, self.send)

    def send(self, instance_id: bytes, destination: int, body: bytes) -> None:
        authenticator = self._compute_authenticator(instance_id, self._own_index, destination, body)
        frame = Relayed(instance_id, self._own_index, destination, MAX_HOPS, authenticator, msgspec.Raw(body))
        self._forward_frame(frame, excluded_hop=None)

    def handle_frame(self, peer: int, frame: Relayed) -> bool:
        """Forward `frame`, or return True if it is an authentic message for this member."""
        members = range(self._roster.member_count)
        if frame.source not in members or frame.destination not in members:
            raise ProtocolViolationError("relayed frame names a member outside the roster")
        if frame.remaining_hops > MAX_HOPS or len(frame.body) > MAX_RELAYED_BYTES:
            raise ProtocolViolationError("relayed frame exceeds the hop or size limit")
        if frame.destination != self._own_index:
            if frame.source != self._own_index:  # That source would be exempt from the quota.
                self._relay_frame(frame, peer)
            return False
        expected = self._compute_authenticator(
            frame.instance_id, frame.source, frame.destination, bytes(frame.body)
        )
        return hmac.compare_digest(expected, frame.authenticator)  # A mismatch is no violation of `peer`.

    def handle_route_update(self, peer: int, update: RouteUpdate) -> None:
        if peer not in self._neighbors or len(update.unusable_members) > len(self._neighbors):
            raise ProtocolViolationError("route update from a non-neighbor or past the size limit")
        self._apply_route_update(peer, update)

    def send_route_update(self, neighbor: int) -> None:
        self._host.send_frame(neighbor, DeferrableFrame(encode(self._route_updates[self._own_index])))

    def handle_round(self) -> None:
        frames = self._recent_frames
        cutoff_round_trips = self._clock.count_round_trips() - STALL_ROUND_TRIPS
        while frames and frames[0].sent_at_round_trips < cutoff_round_trips:
            frames.popleft()
        update = RouteUpdate(tuple(self._failure_detector.list_down_neighbors()))
        if update != self._route_updates[self._own_index]:
            self._apply_route_update(self._own_index, update)
            for neighbor in self._neighbors:
                if neighbor not in update.unusable_members:
                    self.send_route_update(neighbor)

    def reroute_frames(self, failed_hops: set[int]) -> None:
        """Route again, once, what was recently sent to `failed_hops`."""
        for sent in [sent for sent in self._recent_frames if sent.hop in failed_hops]:
            frame, failed_hop = _relayed_decoder.decode(sent.data), sent.hop
            sent.hop = self._own_index
            self._relay_frame(frame, failed_hop)

    def derive_keys(self) -> None:
        """Derive a batch of pairwise keys, which would otherwise delay this member's first collection."""
        for member in itertools.islice(self._members_without_key, KEYS_PER_IDLE_ROUND):
            self._identity.get_shared_key(member.exchange_key)

    def _compute_authenticator(self, instance_id: bytes, source: int, destination: int, body: bytes) -> bytes:
        other = destination if source == self._own_index else source
        key = self._identity.get_shared_key(self._roster.members[other].exchange_key)
        return compute_digest("relay", key, instance_id, source, destination, body)[:AUTHENTICATOR_SIZE]

    def _apply_route_update(self, reporter: int, update: RouteUpdate) -> None:
        """Record `update`, and route again what was recently sent to the members that it newly names."""
        named_members = set(update.unusable_members).difference(
            self._route_updates[reporter].unusable_members
        )
        failed_hops = {member for member in named_members if self._route_reporters.get(member) == reporter}
        self._route_updates[reporter] = update
        self.reroute_frames(failed_hops)

    def _is_usable(self, member: int) -> bool:
        reporter, peers = self._route_reporters[member], self._failure_detector.peers
        if member in peers and peers[member].is_suspected:
            return False
        if reporter == self._own_index:
            return True
        return not peers[reporter].is_down and member not in self._route_updates[reporter].unusable_members

    def _relay_frame(self, frame: Relayed, excluded_hop: int) -> None:
        if frame.remaining_hops > 0:
            frame = msgspec.structs.replace(frame, remaining_hops=frame.remaining_hops - 1)
            self._forward_frame(frame, excluded_hop)

    def _forward_frame(self, frame: Relayed, excluded_hop: int | None) -> None:
        if frame.destination in self._route_reporters:
            if not self._combiner.hold_vote(frame):
                self._send_within_quota(frame.source, frame.destination, encode(frame))
            return
        data = encode(frame)
        for hop in self._iterate_hops(frame.destination):
            if hop != excluded_hop and self._is_usable(hop):
                if self._send_within_quota(frame.source, hop, data) and len(data) <= MAX_RETAINED_FRAME_BYTES:
                    self._recent_frames.append(_SentFrame(self._clock.count_round_trips(), hop, data))
                self._failure_detector.watch_peer(hop)
                return

    def _iterate_hops(self, destination: int) -> Iterator[int]:
        if (hop := self._combiner.find_next_hop(destination)) is not None and hop in self._route_reporters:
            yield hop
        hop_counts = (self._roster.get_distances(destination)[self._linked_members] + 1) // 2
        yield from self._linked_members[hop_counts.argsort(kind="stable")].tolist()

    def _send_within_quota(self, source: int, hop: int, data: bytes) -> bool:
        if source != self._own_index:
            now_seconds = self._host.get_monotonic_seconds()
            cost_seconds = 1 / HOP_FRAMES_PER_SECOND + len(data) / HOP_BYTES_PER_SECOND
            refill_time = max(self._refill_times[hop], now_seconds) + cost_seconds
            if refill_time > now_seconds + HOP_BURST_SECONDS:
                return False
            self._refill_times[hop] = refill_time
        self._host.send_frame(hop, data)
        return True
