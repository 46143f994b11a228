"""Which sessions of a manifest are summed as one vector, a *bundle*, and by which groups.

A frame or a filter costs far more than its contents, so a bundle costs little more than one session. But it
needs the shares and layouts of all its sessions. So a manifest can *split*: each session is then also summed
alone. Both sums have the same summands and positions, so the second one reveals nothing further.

A member splits after a timeout, or once too many holders await a repair. It tells its subscribers, which
follow.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from peermean.crypto.field import ELEMENT_SIZE
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.parameters import GROUPS_PER_SHARD, READ_QUORUM, SHARE_COUNT
from peermean.membership.roster import FAULT_BOUND
from peermean.membership.shards import ShardAssignment
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.services import Services
from peermean.protocol.summation.exchange import BatchTimer

MAX_BUNDLE_BYTES = 2**19
"""A replica receives up to 30 times its bundle."""
PREFERRED_BUNDLE_BYTES = 2**16
MIN_SESSIONS_PER_GROUP = 4
"""The sessions of one group share their frames, but also its members' uplinks."""
INDEXES_PER_UPLOAD = 4
"""The uploads of a holder grow with its share indexes, from this many on."""
SPLIT_STALL_COUNT = 4
"""The stall timeouts after which a manifest splits. A member that lacks a session waits for only one."""
_BUNDLE_SUFFIX = b"+"


class DecidedSession(NamedTuple):
    session: AdmittedSession
    reporters: frozenset[int]
    """The holders that were running at the close, according to the proposers of its snapshots."""


class Manifest:
    """The sessions that one slot opens."""

    def __init__(self, services: Services, slot_number: int, session_count: int) -> None:
        self.slot_number = slot_number
        self.sessions: list[DecidedSession | None] = [None] * session_count
        """One that is finished or not yet open is None."""
        self.started_at_seconds = services.clock.get_seconds()
        self.split_at_seconds = math.inf
        self._clock = services.clock
        self._sizes = [0] * session_count
        """The bytes of each session's vector."""
        self._has_bundles = False
        roster = services.roster
        self._indexes_per_member = SHARE_COUNT * len(roster.shard_assignment.shards) / roster.member_count
        self._preferred_bundle_count = roster.protocol.preferred_bundle_count

    def add_session(self, index: int, item: DecidedSession) -> None:
        self.sessions[index], self._sizes[index] = item, ELEMENT_SIZE * item.session.layout.length

    def remove_session(self, session_id: bytes) -> None:
        self.sessions = [
            None if item and item.session.session_id == session_id else item for item in self.sessions
        ]

    def take_bundles(self) -> list[range]:
        """Return the session indexes of each bundle, once all sessions are added. It schedules the split."""
        now_seconds, stall_seconds = self._clock.get_seconds(), self.create_timer().get_stall_seconds()
        if self._has_bundles or not all(self.sessions):
            self.split_at_seconds = min(self.split_at_seconds, now_seconds + stall_seconds)
            return []
        self._has_bundles, self.split_at_seconds = True, now_seconds + SPLIT_STALL_COUNT * stall_seconds
        return partition_sessions(self._sizes, self._indexes_per_member, self._preferred_bundle_count)

    def create_timer(self) -> BatchTimer:
        upload_factor = max(self._indexes_per_member / INDEXES_PER_UPLOAD, 1)
        reporters = frozenset[int]().union(*{item.reporters for item in self.sessions if item})
        return BatchTimer(self._clock, self.slot_number, upload_factor * sum(self._sizes), reporters)

    def select_replica_group(self, first_index: int) -> int:
        """Return the first candidate for the bundle that starts with the session at `first_index`."""
        sessions_per_group = max(math.ceil(len(self.sessions) / GROUPS_PER_SHARD), MIN_SESSIONS_PER_GROUP)
        return (self.slot_number + first_index // sessions_per_group) % GROUPS_PER_SHARD


@dataclass
class StallReports:
    """The senders of each kind of `BundleStall` for one bundle."""

    split_peers: set[int] = field(default_factory=set)
    incomplete_holders: set[int] = field(default_factory=set)

    def is_conclusive(self, assignment: ShardAssignment) -> bool:
        """Return whether an honest member has split, or a shard lacks a read quorum of shares."""
        return any(
            len(self.split_peers.intersection(group)) > FAULT_BOUND for group in assignment.groups
        ) or any(
            SHARE_COUNT - shard.count_share_indexes(self.incomplete_holders) < READ_QUORUM
            for shard in assignment.shards
        )


def get_bundle_id(session_ids: Sequence[bytes]) -> bytes:
    """Frames name a bundle by its first session, so a member can buffer those that precede the manifest."""
    return session_ids[0] + (_BUNDLE_SUFFIX if len(session_ids) > 1 else b"")


def list_possible_bundle_ids(session_id: bytes) -> tuple[bytes, bytes]:
    """Return the ID of the session alone, and that of a longer bundle that starts with it."""
    return session_id, session_id + _BUNDLE_SUFFIX


def is_single_session(bundle_id: bytes) -> bool:
    return len(bundle_id) == DIGEST_SIZE


def partition_sessions(sizes: Sequence[int], indexes_per_member: float, preferred_count: int) -> list[range]:
    """Return the indexes of each bundle's sessions, whose vectors have `sizes` bytes.

    If members hold several share indexes, the groups have common links. Up to 8 smaller bundles then add few
    frames, and use all uplinks.
    """
    load_factor = max(indexes_per_member, 1)
    bundle_count = min(
        math.ceil(load_factor * sum(sizes) / PREFERRED_BUNDLE_BYTES),
        round(load_factor * preferred_count),
        GROUPS_PER_SHARD,
    )
    bundles: list[range] = []
    bundle_bytes = math.inf
    for index, size in enumerate(sizes):
        if bundle_bytes * bundle_count < sum(sizes) and bundle_bytes + size <= MAX_BUNDLE_BYTES:
            bundle_bytes += size
            bundles[-1] = range(bundles[-1].start, index + 1)
        else:
            bundles.append(range(index, index + 1))
            bundle_bytes = size
    return bundles
