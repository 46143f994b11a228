"""Sends closes and cancellations to all members, along the organizer's shortest-path tree.

Every member verifies and forwards each frame. So an organizer signs the closes of a burst as one
`JointClose`, which costs the members as little as a single close.

A close or cancellation under a key that the organizer has replaced may be a thief's. A member takes it only
from F + 1 neighbors, of which an honest one has taken it before the replacement. The organizer signs it again
with its newest key, in case it has reached fewer.
"""

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import MAX_JOINT_CLOSE_COUNT, Close, JointClose, encode
from peermean.protocol.core.host import DeferrableFrame
from peermean.protocol.core.timeouts import MIN_ROUND_TRIP_SECONDS
from peermean.protocol.delivery.broadcast_tree import split_recipients
from peermean.protocol.services import Services
from peermean.protocol.sessions.announcement import sign_close
from peermean.protocol.sessions.registry import Registry, SessionRecord

HOLD_SECONDS = MIN_ROUND_TRIP_SECONDS / 10
"""While an organizer has other open sessions, a close waits this long for their close requests."""


class CloseFlood:
    def __init__(self, services: Services, registry: Registry) -> None:
        self._services = services
        self._registry = registry
        self._held_ids: dict[bytes, None] = {}
        self._attesters: dict[tuple[bytes, bool], set[int]] = {}
        """Per session ID and `is_cancellation`, the neighbors that have sent one under a replaced key."""

    def sign_close(self, unsigned: Close) -> Close:
        services = self._services
        return sign_close(services.lineage.select_writer(services.roster, services.identity)[0], unsigned)

    def is_key_replaced(self, organizer: int, close: Close) -> bool:
        """A denial needs no key of the organizer."""
        services = self._services
        return not close.denial and services.lineage.is_key_replaced(
            services.roster, organizer, close.compute_statement(), close.signature
        )

    def add_attester(self, peer: int, record: SessionRecord, close: Close) -> bool:
        """Record that `peer` has `close` under a replaced key, and return whether an honest neighbor has."""
        attesters = self._attesters.setdefault((record.session_id, close.is_cancellation), set())
        attesters.update({peer}.intersection(self._services.neighbors))
        return len(attesters) > FAULT_BOUND

    def remove_session(self, session_id: bytes) -> None:
        for is_cancellation in False, True:
            self._attesters.pop((session_id, is_cancellation), None)

    def publish_close(self, close: Close) -> None:
        """Send a stored `close` of this member. After a restart, the neighbors' inventories request it."""
        own_index = self._services.own_index
        if close.is_cancellation:
            self.forward_close(close, own_index)
            return
        self._held_ids[close.session_id] = None
        records = self._registry.unfinished.values()
        if len(self._held_ids) == MAX_JOINT_CLOSE_COUNT or not any(
            record.organizer == own_index and record.is_open for record in records
        ):
            self._release_closes()
        elif len(self._held_ids) == 1:
            self._services.host.call_later(HOLD_SECONDS, self._release_closes)

    def forward_close(self, close: Close, organizer: int, sender: int | None = None) -> None:
        services, frame = self._services, encode(close)
        urgent_peers, other_neighbors = split_recipients(services.roster, services.own_index, organizer)
        for peers, data in ((urgent_peers, frame), (other_neighbors, DeferrableFrame(frame))):
            for peer in peers:
                if peer != sender:
                    services.host.send_frame(peer, data)

    def _release_closes(self) -> None:
        if not self._held_ids:
            return
        (first_id, *further_ids), self._held_ids = self._held_ids, {}
        own_index, close = self._services.own_index, Close(first_id)
        if further_ids:
            close = JointClose(first_id, organizer=own_index, further_ids=tuple(further_ids))
        self.forward_close(self.sign_close(close), own_index)
