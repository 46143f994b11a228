"""Broadcast over standing links.

A message follows the shortest-path tree from its origin, two levels per hop: a member sends it to its
children and grandchildren, and only the latter continue. A child stands in for a failed grandchild.

All other neighbors get the message if it is small, and otherwise its digest. A member whose copy is late
requests one from a neighbor that offered it, so no member can withhold it. These redundant frames are
deferrable, except that of each member's *backup parent*, its second nearest neighbor to the origin.
"""

from collections import Counter, defaultdict
from functools import partial
from itertools import islice

from blake3 import blake3

from peermean.protocol.core.frames import (
    Gossip,
    GossipOffer,
    GossipRequest,
    LazyFrame,
    encode,
    encode_gossip_prefix,
)
from peermean.protocol.core.host import DeferrableFrame
from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.core.timeouts import OUTAGE_SECONDS, SOURCE_ROUND_TRIPS
from peermean.protocol.delivery.broadcast_tree import list_children, sort_parents
from peermean.protocol.delivery.compression import compress_message
from peermean.protocol.delivery.outbox import Outbox

MAX_FLOODED_BYTES = 1024
MAX_BACKUP_COPY_BYTES = 6144
"""Covers the result certificate of the largest batch, for which a request would add to the tail latency."""
MAX_SHORTCUT_BYTES = 2**20
"""Sending more than this to the grandchildren together takes longer than the hop that it saves."""
MAX_DIGESTS_PER_PEER = 8192
MAX_DIGESTS_PER_TWO_HOP_PEER = 256
MIN_QUOTA_SECONDS = OUTAGE_SECONDS
"""An exhausted quota of at least this age is renewed, because views continue for as long as an outage."""


class Broadcaster:
    def __init__(self, context: Context, outbox: Outbox) -> None:
        self._context = context
        self._outbox = outbox
        self._holders: defaultdict[bytes, set[int]] = defaultdict(set)
        self._seen_digests: set[bytes] = set()
        self._digests_served_to_children: set[bytes] = set()
        self._forwarded_frames: dict[bytes, LazyFrame] = {}
        self._served_requests: set[tuple[int, bytes]] = set()
        self._sent_requests: set[tuple[int, bytes]] = set()
        """By peer and digest. The outbox retains only the first request for a repeated offer."""
        self._missing: dict[bytes, tuple[int, list[int]]] = {}
        """Per offered digest: the peer that is expected to send it, and the other peers that offered it."""
        self._digest_counts: Counter[int] = Counter()
        self._renewed_at_seconds = context.get_monotonic_seconds()
        self._old_frame_count = 0
        """The length of the prefix of `_forwarded_frames` that precedes the current generation."""

    def broadcast(self, message: object, origin: int) -> None:
        message = compress_message(message)
        body = encode(message)
        digest = blake3(body).digest()
        if digest in self._forwarded_frames:
            return
        context = self._context
        self._mark_seen(digest)
        prefix = encode_gossip_prefix(context.instance_id, origin, are_children_served=False)
        self._forwarded_frames[digest] = LazyFrame(prefix, message)
        roster, is_small = context.roster, len(body) <= MAX_FLOODED_BYTES
        children = list_children(roster, context.own_index, origin)
        are_children_served = digest in self._digests_served_to_children
        if are_children_served:
            children = list(filter(context.is_suspected, children))
        grandchildren = [member for child in children for member in list_children(roster, child, origin)]
        if len(grandchildren) * len(body) <= MAX_SHORTCUT_BYTES and (grandchildren or is_small):
            frame = prefix + body
            for member in grandchildren:
                self._outbox.send_once(member, frame)
            prefix = encode_gossip_prefix(context.instance_id, origin, are_children_served=True)
        offer, holders = encode(GossipOffer(context.instance_id, origin, digest)), self._holders[digest]
        receivers = []
        for neighbor in context.neighbors:
            if neighbor in holders:
                # The neighbor has the message, but needs the offer again if it restarts.
                self._outbox.retain(neighbor, offer)
            elif neighbor in children and not are_children_served:
                receivers.append(neighbor)
            elif sort_parents(roster, neighbor, origin)[1] == context.own_index:
                self._outbox.send(neighbor, prefix + body if len(body) <= MAX_BACKUP_COPY_BYTES else offer)
            else:
                self._outbox.send(neighbor, DeferrableFrame(prefix + body if is_small else offer))
        if receivers:
            self._outbox.multicast(tuple(receivers), LazyFrame(prefix, message))

    def accept_gossip(self, peer: int, frame: Gossip) -> bool:
        """Return whether the message in `frame` is new."""
        digest = blake3(memoryview(frame.body)).digest()
        self._record_holder(peer, digest)
        is_new = digest not in self._seen_digests
        if is_new and frame.are_children_served:
            self._digests_served_to_children.add(digest)
        self._mark_seen(digest)
        return is_new

    def handle_offer(self, peer: int, frame: GossipOffer) -> None:
        if peer not in self._context.neighbors:
            raise ProtocolViolationError(f"member {peer} sent a gossip offer but is not a neighbor")
        if not 0 <= frame.origin < self._context.roster.member_count or len(frame.digest) != 32:
            raise ProtocolViolationError("gossip offer with an invalid origin or digest")
        self._record_holder(peer, frame.digest)
        if frame.digest in self._seen_digests:
            return
        if frame.digest in self._missing:
            offerers = self._missing[frame.digest][1]
            if peer not in offerers:
                offerers.append(peer)
            return
        parent = sort_parents(self._context.roster, self._context.own_index, frame.origin)[0]
        self._missing[frame.digest] = (parent, [peer])
        if self._context.is_suspected(parent):
            self._request_message(frame.digest)
        self._schedule_request(frame.digest)

    def handle_request(self, peer: int, frame: GossipRequest) -> None:
        key = (peer, frame.digest)
        if frame.digest in self._forwarded_frames and key not in self._served_requests:
            self._served_requests.add(key)
            self._outbox.send(peer, self._forwarded_frames[frame.digest])

    def handle_peer_change(self) -> None:
        for digest, (expected_sender, _) in list(self._missing.items()):
            if self._context.is_suspected(expected_sender):
                self._request_message(digest)

    def start_generation(self) -> None:
        """Forget the messages that `Outbox.start_generation` discards, so that `broadcast` can repeat one."""
        for digest in list(islice(self._forwarded_frames, self._old_frame_count)):
            del self._forwarded_frames[digest]
            self._holders.pop(digest, None)
            self._seen_digests.discard(digest)
            self._digests_served_to_children.discard(digest)
        self._old_frame_count = len(self._forwarded_frames)
        self._sent_requests.clear()
        self._served_requests = {key for key in self._served_requests if key[1] in self._forwarded_frames}

    def _record_holder(self, peer: int, digest: bytes) -> None:
        if digest not in self._holders:
            if self._digest_counts[peer] >= (quota := self._get_quota(peer)):
                now_seconds = self._context.get_monotonic_seconds()
                if not quota or now_seconds < self._renewed_at_seconds + MIN_QUOTA_SECONDS:
                    raise ProtocolViolationError("gossip from beyond two hops or past the quota")
                self._renew_quotas(now_seconds)
            self._digest_counts[peer] += 1
        self._holders[digest].add(peer)

    def _renew_quotas(self, now_seconds: float) -> None:
        """Forget the digests that the quotas bound. Handlers are idempotent, so a repeat does no harm."""
        self._renewed_at_seconds = now_seconds
        self._digest_counts.clear()
        self._holders.clear()
        self._sent_requests.clear()
        self._digests_served_to_children.clear()
        self._seen_digests = set(self._forwarded_frames)

    def _get_quota(self, peer: int) -> int:
        context = self._context
        if peer in context.neighbors:
            return MAX_DIGESTS_PER_PEER
        return (
            MAX_DIGESTS_PER_TWO_HOP_PEER if context.roster.get_distances(context.own_index)[peer] == 2 else 0
        )

    def _mark_seen(self, digest: bytes) -> None:
        self._seen_digests.add(digest)
        self._missing.pop(digest, None)

    def _schedule_request(self, digest: bytes) -> None:
        self._context.call_after_round_trips(
            SOURCE_ROUND_TRIPS, partial(self._handle_request_timeout, digest)
        )

    def _handle_request_timeout(self, digest: bytes) -> None:
        if digest in self._missing and self._request_message(digest):
            self._schedule_request(digest)
        else:
            self._missing.pop(digest, None)

    def _request_message(self, digest: bytes) -> bool:
        """Request the message from the next peer that offered it. Return whether there was one."""
        offerers = self._missing[digest][1]
        if not offerers:
            return False
        peer = offerers.pop(0)
        self._missing[digest] = (peer, offerers)
        send = self._outbox.send_once if (peer, digest) in self._sent_requests else self._outbox.send
        self._sent_requests.add((peer, digest))
        send(peer, encode(GossipRequest(self._context.instance_id, digest)))
        return True
