"""The outbox, the relay and gossip, one member at a time, with the frames that it sends recorded."""

from types import SimpleNamespace

import pytest
from blake3 import blake3
from msgspec import Raw
from msgspec.structs import replace

from peermean.network.limits import TransportLimits
from peermean.network.rate_limiter import RateLimiter
from peermean.protocol.core.frames import (
    Gossip,
    GossipOffer,
    GossipRequest,
    LazyFrame,
    Relayed,
    RouteUpdate,
    decode_frame,
    encode,
)
from peermean.protocol.core.host import DeferrableFrame
from peermean.protocol.core.quorum import QuorumCertificate
from peermean.protocol.core.slots import MAX_SESSION_COUNT
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS
from peermean.protocol.delivery import gossip
from peermean.protocol.delivery.outbox import Outbox
from peermean.protocol.delivery.relay import MAX_HOPS, MAX_RELAYED_BYTES, Relay
from peermean.protocol.instance.certificate import ResultAnnouncement, ResultCertificate
from peermean.protocol.liveness.failure_detector import PeerState
from peermean.testing.simulator import create_members

MEMBER_COUNT = 200
IDENTITIES, ROSTER = create_members(MEMBER_COUNT, 8, 0)
SESSION_ID = bytes(32)
NEIGHBORS = ROSTER.neighbors[0]
DISTANT_MEMBER = int(ROSTER.get_distances(0).argmax())
LARGE_MESSAGE = bytes(2 * gossip.MAX_BACKUP_COPY_BYTES)
LARGE_BODY = encode(LARGE_MESSAGE)
LARGE_DIGEST = blake3(LARGE_BODY).digest()


class RecordingMember:
    """The host, the clock and the session context of one member."""

    def __init__(self, index):
        self.roster, self.instance_id, self.own_index = ROSTER, SESSION_ID, index
        self.neighbors = ROSTER.neighbors[index]
        self.peers = {neighbor: PeerState(is_connected=True) for neighbor in self.neighbors}
        self.sent, self.timers, self.watched_peers = [], [], []
        self.round_trip_count = self.now_seconds = 0
        detector = self.failure_detector = SimpleNamespace(
            peers=self.peers, watch_peer=self.watched_peers.append
        )
        detector.list_down_neighbors = lambda: [peer for peer in self.neighbors if self.peers[peer].is_down]
        self.outbox = Outbox(self, detector)
        self.relay = Relay(ROSTER, IDENTITIES[index], self, self, detector)
        self.broadcaster = gossip.Broadcaster(self, self.outbox)

    def send_frame(self, peer, frame):
        self.sent.append((peer, frame))

    def get_monotonic_seconds(self):
        return self.now_seconds

    def count_round_trips(self):
        return self.round_trip_count

    def is_suspected(self, peer):
        return self.peers[peer].is_suspected

    def call_after_round_trips(self, round_trip_count, callback):
        self.timers.append(callback)

    def pop_frames(self):
        sent, self.sent = self.sent, []
        return [(peer, decode_frame(frame)) for peer, frame in sent]


@pytest.fixture
def member():
    return RecordingMember(0)


def test_outbox_holds_frames_while_the_peer_is_down(member):
    peer = NEIGHBORS[0]
    member.peers[peer].is_down = True
    member.outbox.send(peer, b"first")
    assert (member.sent, member.outbox.list_waiting_peers()) == ([], [peer])
    member.peers[peer].is_down = False
    member.outbox.send(peer, b"second")
    assert member.sent == [(peer, b"first"), (peer, b"second")]
    assert member.outbox.list_waiting_peers() == []


def test_outbox_resends_sent_and_retained_frames_to_their_recipients_only(member):
    peer = NEIGHBORS[0]
    member.outbox.send(NEIGHBORS[1], b"other")
    member.outbox.retain(peer, b"retained")
    member.outbox.send(peer, b"sent")
    member.outbox.rewind(peer)
    member.outbox.flush(peer)
    assert [frame for _, frame in member.sent] == [b"other", b"sent", b"retained", b"sent"]


@pytest.mark.parametrize("size", [1, 5000])
def test_outbox_resends_a_lazy_frame_with_the_same_encoding(member, size):
    peer, expected = NEIGHBORS[0], b"prefix" + encode(bytes(size))
    frames = []
    member.send_frame = lambda _peer, frame: frames.append(frame)
    assert member.outbox.multicast((peer,), LazyFrame(b"prefix", bytes(size))) == len(expected)
    member.outbox.rewind(peer)
    member.outbox.flush(peer)
    assert frames == [expected, expected]


def trace_route(hop, frame):
    """Return the members that `frame` passes through, from `hop` to its destination."""
    route = [0, hop]
    while not (receiver := RecordingMember(hop)).relay.handle_frame(route[-2], frame):
        [(hop, frame)] = receiver.pop_frames()
        route.append(hop)
    assert (hop, frame.source, bytes(frame.body)) == (frame.destination, 0, encode("vote"))
    return route[1:]


def test_relay_covers_two_edges_per_hop(member):
    for destination in range(1, MEMBER_COUNT):
        member.relay.send(SESSION_ID, destination, encode("vote"))
        assert len(trace_route(*member.pop_frames()[0])) == (ROSTER.get_distances(0)[destination] + 1) // 2


def test_relay_routes_around_an_unusable_neighbor_and_advises_the_others(member):
    member.relay.send(SESSION_ID, ROSTER.get_distances(0).tolist().index(3), encode("vote"))
    [(first_hop, _)] = member.pop_frames()
    assert member.watched_peers == [first_hop]
    member.peers[first_hop].is_suspected = member.peers[first_hop].is_down = True
    member.relay.handle_round()
    member.relay.handle_round()
    resent, *update = member.pop_frames()
    assert first_hop not in trace_route(*resent)
    assert update == [
        (neighbor, RouteUpdate((first_hop,))) for neighbor in NEIGHBORS if neighbor != first_hop
    ]


@pytest.mark.parametrize(
    ("round_count", "resend_count"), [(STALL_ROUND_TRIPS, 1), (STALL_ROUND_TRIPS + 1, 0)]
)
def test_relay_routes_recent_frames_again_once_on_advice(member, round_count, resend_count):
    member.relay.send(SESSION_ID, DISTANT_MEMBER, encode("vote"))
    [(first_hop, _)] = member.pop_frames()
    member.round_trip_count = round_count
    member.relay.handle_round()
    for unusable_members in [(first_hop,), (), (first_hop,)]:
        for neighbor in NEIGHBORS:
            member.relay.handle_route_update(neighbor, RouteUpdate(unusable_members))
    assert [first_hop in trace_route(*resent) for resent in member.pop_frames()] == [False] * resend_count


@pytest.mark.parametrize(
    "changes", [{}, {"body": Raw(encode("other"))}, {"source": NEIGHBORS[0]}, {"instance_id": b"\1" * 32}]
)
def test_destination_drops_a_changed_frame_without_blaming_the_relay(member, changes):
    member.relay.send(SESSION_ID, DISTANT_MEMBER, encode("vote"))
    [(hop, frame)] = member.pop_frames()
    assert RecordingMember(DISTANT_MEMBER).relay.handle_frame(hop, replace(frame, **changes)) == (not changes)


@pytest.mark.parametrize("destination", [NEIGHBORS[0], DISTANT_MEMBER])
@pytest.mark.parametrize(("source", "id_size"), [(0, 32), (NEIGHBORS[1], 32), (NEIGHBORS[1], 2**17)])
def test_relayed_flood_neither_throttles_the_relay_nor_blocks_its_own_frames(
    member, destination, source, id_size
):
    rate_limiter = RateLimiter(TransportLimits())
    frame = Relayed(bytes(id_size), source, destination, MAX_HOPS, b"", Raw(encode(None)))
    for _ in range(15_000):
        member.now_seconds += 1 / TransportLimits().peer_frames_per_second
        member.relay.handle_frame(NEIGHBORS[1], frame)
        if member.sent:
            assert not rate_limiter.charge_peer(
                "relay", False, 2, len(member.sent.pop()[1]), member.now_seconds
            )
    member.relay.send(SESSION_ID, destination, encode("vote"))
    assert len(member.pop_frames()) == 1


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"source": -1}, "outside the roster"),
        ({"remaining_hops": MAX_HOPS + 1}, "limit"),
        ({"body": Raw(encode(bytes(MAX_RELAYED_BYTES)))}, "limit"),
    ],
)
def test_relay_rejects_a_changed_frame(member, changes, message):
    member.relay.send(SESSION_ID, DISTANT_MEMBER, encode("vote"))
    [(hop, frame)] = member.pop_frames()
    with pytest.raises(ProtocolViolationError, match=message):
        RecordingMember(DISTANT_MEMBER).relay.handle_frame(hop, replace(frame, **changes))


def test_relay_drops_a_frame_without_remaining_hops(member):
    member.relay.send(SESSION_ID, DISTANT_MEMBER, encode("vote"))
    [(hop, frame)] = member.pop_frames()
    receiver = RecordingMember(hop)
    assert not receiver.relay.handle_frame(0, replace(frame, remaining_hops=0))
    assert receiver.sent == []


@pytest.mark.parametrize("down_distance", [None, 1, 2])
def test_each_member_is_sent_one_copy_of_a_large_message_in_half_the_hops(down_distance):
    distances = ROSTER.get_distances(0).tolist()
    down_member = down_distance and distances.index(down_distance)
    deliveries = [(0, 0, None, None)]
    for hop_count, index, sender, frame in deliveries:
        if index == down_member:
            continue
        assert hop_count <= (distances[index] + 1) // 2 + (down_distance == 2)
        member = RecordingMember(index)
        if down_member in member.peers:
            member.peers[down_member].is_suspected = True
        assert frame is None or member.broadcaster.accept_gossip(sender, frame)
        member.broadcaster.broadcast(LARGE_MESSAGE, origin=0)
        copies = [(peer, frame) for peer, frame in member.pop_frames() if isinstance(frame, Gossip)]
        deliveries.extend((hop_count + 1, peer, index, frame) for peer, frame in copies)
    assert sorted(index for _, index, _, _ in deliveries) == list(range(MEMBER_COUNT))


@pytest.mark.parametrize("silent_distance", [None, 1, 2])
def test_largest_result_certificate_passes_a_silent_member_without_deferrable_frames(silent_distance):
    quorum = QuorumCertificate(bytes(4000 // 8), bytes(96))
    message = ResultAnnouncement(0, ResultCertificate(SESSION_ID, (bytes(32),) * MAX_SESSION_COUNT, quorum))
    reached_members = {ROSTER.get_distances(0).tolist().index(silent_distance)} if silent_distance else set()
    deliveries = [(0, None, None)]
    for index, sender, frame in deliveries:
        if index not in reached_members:
            reached_members.add(index)
            member = RecordingMember(index)
            assert frame is None or member.broadcaster.accept_gossip(sender, decode_frame(frame))
            member.broadcaster.broadcast(message, origin=0)
            assert {sender, *dict(member.sent)} >= set(member.neighbors)
            deliveries += [
                (peer, index, data) for peer, data in member.sent if not isinstance(data, DeferrableFrame)
            ]
    assert len(reached_members) == MEMBER_COUNT
    assert len(deliveries) < 2.5 * MEMBER_COUNT


def test_withheld_message_is_requested_from_each_offerer_until_it_arrives(member):
    origin, *offerers = NEIGHBORS[:4]
    for peer in offerers:
        member.broadcaster.handle_offer(peer, GossipOffer(SESSION_ID, origin, LARGE_DIGEST))
    for peer in offerers[:2]:
        member.timers.pop()()
        assert member.pop_frames() == [(peer, GossipRequest(SESSION_ID, LARGE_DIGEST))]
    frame = Gossip(SESSION_ID, origin, False, Raw(LARGE_BODY))
    assert [member.broadcaster.accept_gossip(peer, frame) for peer in offerers[:2]] == [True, False]
    member.timers.pop()()
    assert (member.sent, member.timers) == ([], [])


def test_repeated_offers_do_not_postpone_the_request_to_another_offerer(member):
    origin, cheater, honest = NEIGHBORS[:3]
    for peer in [cheater] * 100 + [honest]:
        member.broadcaster.handle_offer(peer, GossipOffer(SESSION_ID, origin, LARGE_DIGEST))
    for _ in range(2):
        member.timers.pop()()
    assert [peer for peer, _ in member.pop_frames()] == [cheater, honest]


def test_one_request_is_retained_for_an_offerer_that_never_serves_its_message(member):
    origin, cheater = NEIGHBORS[:2]
    for _ in range(100):
        member.broadcaster.handle_offer(cheater, GossipOffer(SESSION_ID, origin, LARGE_DIGEST))
        while member.timers:
            member.timers.pop()()
    assert len(member.pop_frames()) == 100
    member.outbox.rewind(cheater)
    member.outbox.flush(cheater)
    assert member.pop_frames() == [(cheater, GossipRequest(SESSION_ID, LARGE_DIGEST))]


def test_offer_from_a_non_neighbor_is_rejected(member):
    offer = GossipOffer(SESSION_ID, NEIGHBORS[0], LARGE_DIGEST)
    with pytest.raises(ProtocolViolationError, match="not a neighbor"):
        member.broadcaster.handle_offer(ROSTER.get_distances(0).tolist().index(2), offer)


def test_repeated_request_is_served_once(member):
    member.broadcaster.broadcast(LARGE_MESSAGE, origin=0)
    member.pop_frames()
    for _ in range(3):
        member.broadcaster.handle_request(NEIGHBORS[0], GossipRequest(SESSION_ID, LARGE_DIGEST))
    assert len(member.sent) == 1


def test_gossip_quota_applies_per_neighbor(member):
    frames = [
        Gossip(SESSION_ID, 0, False, Raw(encode(number))) for number in range(gossip.MAX_DIGESTS_PER_PEER + 1)
    ]
    assert all(member.broadcaster.accept_gossip(NEIGHBORS[0], frame) for frame in frames[:-1])
    for peer in (NEIGHBORS[0], DISTANT_MEMBER):
        with pytest.raises(ProtocolViolationError, match="two hops or past the quota"):
            member.broadcaster.accept_gossip(peer, frames[-1])
    assert member.broadcaster.accept_gossip(NEIGHBORS[1], frames[-1])
