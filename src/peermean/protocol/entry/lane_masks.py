"""The lane masks of each held shard: the certified ones, and this holder's own dealings.

`lane_dealers` says whose turn it is. A holder deals one lane mask at a time, for all sessions that are due.
It first finishes the uploads of entries, which somebody awaits, whereas only the close needs a lane mask.
A holder that lacks three asks other holders for theirs. Lane masks have no register, so a freeze does not
affect them.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.parameters import ROW_COUNT
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.timeouts import (
    DOWN_ROUND_TRIPS,
    IDLE_ROUND_SECONDS,
    MIN_ROUND_TRIP_SECONDS,
    STALL_ROUND_TRIPS,
    VIEW_ROUND_TRIPS,
)
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.entry.context import MAX_BATCH_LENGTH, EntryContext
from peermean.protocol.entry.debouncer import MAX_HOLD_SECONDS, Debouncer
from peermean.protocol.entry.distribution import Distributions
from peermean.protocol.entry.expected_summands import select_lane_masks
from peermean.protocol.entry.frames import MAX_IDS_PER_FRAME, LaneMaskNotice, LaneMaskQuery, Signature
from peermean.protocol.entry.header import LaneMask, Scope, verify_lane_mask_certificate
from peermean.protocol.entry.lane_dealers import (
    MIN_SPREAD_LENGTH,
    DealerOrder,
    DealerSchedule,
    list_dealer_orders,
)
from peermean.protocol.entry.lane_dealing import LaneDealing
from peermean.protocol.entry.store import SharingStore

QUERIED_HOLDER_COUNT = 2
ENTRY_GAP_ROUND_TRIPS = STALL_ROUND_TRIPS
"""From an entry's last receipt to the first share of its owner's next one."""
FIRST_BATCH_LENGTH = 2**14
"""In elements, each of which uploads 240 bytes. Later batches follow the measured rate."""
BATCH_SECONDS = 1.5 * IDLE_ROUND_SECONDS
"""The intended duration of a dealing. An entry that needs this member's uplink can wait as long."""
MAX_DEALING_ROUND_TRIPS = 2 * VIEW_ROUND_TRIPS
"""A longer dealing has probably waited for an outage to end."""
MAX_YIELD_SECONDS = 30 * IDLE_ROUND_SECONDS
"""From a session's admission. Entries that never end would otherwise postpone its lane masks to the close."""


@dataclass
class _ShardState:
    orders: list[DealerOrder]
    backoff: Backoff
    schedules: dict[bytes, DealerSchedule] = field(default_factory=dict)
    """For each session without a selection, the oldest first."""
    query_count: int = 0


class LaneMasks:
    dealing_class = LaneDealing

    def __init__(
        self, context: EntryContext, distributions: Distributions, is_frozen: Callable[[bytes], bool]
    ) -> None:
        services = context.services
        self.listeners: list[Callable[[bytes, int], None]] = []
        """Called with the session ID and the shard index once `find_selection` succeeds for them."""
        self._context = context
        self._services = services
        self._distributions = distributions
        self._is_frozen = is_frozen
        self._store = SharingStore(services.host, "lane-masks", LaneMask, bool)
        self._masks: defaultdict[tuple[bytes, int], dict[int, LaneMask]] = defaultdict(dict)
        """By session and shard, and then by dealer."""
        dealer_orders = list_dealer_orders(context.roster)
        self._shards = {
            index: _ShardState(dealer_orders[index], self._create_backoff())
            for index in context.roster.shard_assignment.list_held_shard_indexes(services.own_index)
        }
        self._opened_at_seconds: dict[bytes, float] = {}
        self._debouncer = Debouncer(services.clock, DOWN_ROUND_TRIPS)
        self._dealing: LaneDealing | None = None
        self._max_batch_length = FIRST_BATCH_LENGTH
        self._is_probing = False
        """Whether the next dealing waits for the holders' answers to its probes."""
        self._idle_round_trips = 0.0
        """The time of the schedules. It stands still while this holder could not begin a dealing."""
        self._previous_round_trips = 0.0
        """The clock's count at the last update of that time."""
        self._entry_at_round_trips = -math.inf
        """When this member last uploaded the shares of an entry, as its owner or its issuer."""
        self._answered_queries: set[tuple[int, int]] = set()
        """The peer and the shard of each query of this round."""

    @property
    def is_active(self) -> bool:
        is_dealing = (
            self._dealing is not None and self._dealing.backoff.elapsed_round_trips < VIEW_ROUND_TRIPS
        )
        return self._debouncer.is_holding or is_dealing

    def find_selection(self, session_id: bytes, shard_index: int) -> tuple[LaneMask, ...] | None:
        """Return the lane masks of three members of one group, if this holder knows as many."""
        groups = self._context.roster.shard_assignment.shards[shard_index].groups
        return select_lane_masks(groups, self._masks.get((session_id, shard_index), {}))

    def list_masks(self, session_id: bytes, shard_index: int) -> list[LaneMask]:
        """Return each dealer's first certified lane mask."""
        return list(self._masks.get((session_id, shard_index), {}).values())

    def find_incomplete_sessions(self) -> set[bytes]:
        return {key for state in self._shards.values() for key in state.schedules}

    def open_session(self, session_id: bytes) -> None:
        if not self._shards:
            return
        self._update_idle_time()
        self._debouncer.record_arrival(self._debouncer.has_recent_arrival)
        self._opened_at_seconds[session_id] = self._services.clock.get_seconds()
        session = self._context.sessions[session_id]
        for state in self._shards.values():
            if not state.schedules:
                state.backoff = self._create_backoff()
            is_spread = len(state.orders) > 1 and session.layout.length >= MIN_SPREAD_LENGTH
            order = state.orders[is_spread * session.rotation % len(state.orders)]
            predecessors = order[: order.index(self._services.own_index)]
            state.schedules[session_id] = DealerSchedule(predecessors, self._idle_round_trips)
        for sharing_id in self._store.list_sharings(session_id):
            if lane_mask := self._store.read_record(sharing_id):
                self._index_mask(session_id, lane_mask)
        self._services.host.call_later(0.0, self._begin_dealing)

    def finish_session(self, session_id: bytes) -> None:
        self._store.delete_session(session_id)
        self._opened_at_seconds.pop(session_id, None)
        for shard_index, state in self._shards.items():
            self._masks.pop((session_id, shard_index), None)
            state.schedules.pop(session_id, None)
        if self._dealing and session_id in self._dealing.header.scope.session_ids:
            self._end_dealing()

    def handle_round(self) -> None:
        self._answered_queries.clear()
        self._update_idle_time()
        self._debouncer.handle_round()
        if self._dealing:
            scope = self._dealing.header.scope
            schedules = self._shards[scope.get_verifier_shard_index(self._context.roster)].schedules
            if schedules.keys().isdisjoint(scope.session_ids):
                self._end_dealing()
            else:
                self._dealing.handle_round()
        for shard_index, state in self._shards.items():
            if state.schedules and state.backoff.consume_expiry():
                self._query_holders(shard_index, state)
        self._begin_dealing()

    def handle_signature(self, verifier: int, frame: Signature) -> None:
        if self._dealing and (lane_mask := self._dealing.add_signature(verifier, frame)):
            self._add_mask(lane_mask)
            self._record_dealing_time(self._dealing)
            self._end_dealing()
            holders = self._context.get_verifier_shard(lane_mask.header.scope).share_indexes
            self._services.multicast_frame(holders, LaneMaskNotice(lane_mask))

    def handle_notice(self, peer: int, notice: LaneMaskNotice) -> None:
        if notice.lane_mask.header.scope.masked_shard_index not in self._shards:
            raise ProtocolViolationError("the recipient does not hold the shard of the lane mask")
        verify_lane_mask_certificate(self._context.roster, notice.lane_mask)
        self._add_mask(notice.lane_mask)

    def handle_query(self, peer: int, query: LaneMaskQuery) -> None:
        if query.shard_index not in self._shards or len(query.session_ids) > MAX_IDS_PER_FRAME:
            raise ProtocolViolationError(
                f"a query must name a held shard and at most {MAX_IDS_PER_FRAME} sessions"
            )
        if (peer, query.shard_index) not in self._answered_queries:
            self._answered_queries.add((peer, query.shard_index))
            known = (self._masks.get((key, query.shard_index), {}) for key in query.session_ids)
            distinct = {mask.header.digest: mask for masks in known for mask in masks.values()}
            for lane_mask in distinct.values():
                self._services.send_frame(peer, LaneMaskNotice(lane_mask))

    def _add_mask(self, lane_mask: LaneMask) -> None:
        """Keep a dealer's first lane mask for each open session."""
        scope = lane_mask.header.scope
        shard_index = scope.get_verifier_shard_index(self._context.roster)
        session_ids = [
            key
            for key in scope.session_ids
            if key in self._context.sessions and scope.owner not in self._masks[key, shard_index]
        ]
        if session_ids:
            parts = dict.fromkeys(session_ids, True)
            self._store.write_sharing(Role.PACKED_LANE_MASK, lane_mask, parts)
        for session_id in session_ids:
            self._index_mask(session_id, lane_mask)

    def _index_mask(self, session_id: bytes, lane_mask: LaneMask) -> None:
        scope = lane_mask.header.scope
        shard_index = scope.get_verifier_shard_index(self._context.roster)
        self._masks[session_id, shard_index][scope.owner] = lane_mask
        schedules = self._shards[shard_index].schedules
        if session_id not in schedules:
            return
        self._update_idle_time()
        schedules[session_id].record_mask(scope.owner, self._idle_round_trips)
        if self.find_selection(session_id, shard_index):
            del schedules[session_id]
            for listener in self.listeners:
                listener(session_id, shard_index)

    def _update_idle_time(self) -> None:
        now = self._services.clock.count_round_trips()
        if self._is_idle():
            self._idle_round_trips += now - self._previous_round_trips
        self._previous_round_trips = now
        if any(
            not item.header.scope.is_lane_mask and not item.is_complete
            for item in self._distributions.values()
        ):
            self._entry_at_round_trips = now

    def _is_idle(self) -> bool:
        """Return whether this holder lacks lane masks, and could begin a dealing."""
        session_ids = self.find_incomplete_sessions()
        if self._dealing or self._is_probing or not session_ids:
            return False
        age_seconds = self._services.clock.get_seconds() - min(
            map(self._opened_at_seconds.__getitem__, session_ids)
        )
        if self._debouncer.is_holding and age_seconds < MAX_HOLD_SECONDS:
            return False
        return (
            self._previous_round_trips - self._entry_at_round_trips >= ENTRY_GAP_ROUND_TRIPS
            or age_seconds > MAX_YIELD_SECONDS
            or any(map(self._is_frozen, session_ids))
        )

    def _begin_dealing(self) -> None:
        """Serve the shard with the oldest due session first."""
        scopes = list(filter(None, map(self._create_due_scope, self._shards))) if self._is_idle() else []
        if scopes:
            scope = min(
                scopes, key=lambda item: min(map(self._opened_at_seconds.__getitem__, item.session_ids))
            )
            self._is_probing = True
            self._context.probes.call_when_probed(
                [self._context.get_shard(scope, role) for role in scope.roles],
                ROW_COUNT * sum(scope.aligned_lengths),
                partial(self._deal_mask, scope.get_verifier_shard_index(self._context.roster)),
            )

    def _deal_mask(self, shard_index: int) -> None:
        self._is_probing = False
        if scope := self._create_due_scope(shard_index):
            self._dealing = self.dealing_class(self._context, self._distributions, scope)
            self._services.counters["entry_dealt_lane_masks"] += 1
            self._services.clock.set_active(True)

    def _create_due_scope(self, shard_index: int) -> Scope | None:
        own_index = self._services.own_index
        due_ids = [
            key
            for key in self._shards[shard_index].schedules
            if own_index not in self._masks[key, shard_index] and self._is_due(key, shard_index)
        ]
        if session_ids := self._context.select_batch(due_ids, self._max_batch_length):
            scope = self._context.create_scope(session_ids, own_index, 1, shard_index)
            if all(self._context.has_prekeys(scope, role) for role in scope.roles):
                return scope
        return None

    def _is_due(self, session_id: bytes, shard_index: int) -> bool:
        """An upload can delay a dealer's answer to a probe, so its mask for any shard shows that it runs."""
        fraudulent, schedule = (
            self._context.fraudulent_dealers,
            self._shards[shard_index].schedules[session_id],
        )
        finished = {dealer for index in self._shards for dealer in self._masks[session_id, index]}
        return self._services.own_index not in fraudulent and schedule.is_due(
            self._idle_round_trips, finished, fraudulent, self._services.failure_detector
        )

    def _record_dealing_time(self, dealing: LaneDealing) -> None:
        """A short dealing understates the rate, so only a slow one shortens the next."""
        for state in self._shards.values():
            for schedule in state.schedules.values():
                schedule.own_round_trips = min(dealing.backoff.elapsed_round_trips, MAX_DEALING_ROUND_TRIPS)
        seconds = max(dealing.backoff.elapsed_seconds, MIN_ROUND_TRIP_SECONDS)
        length = round(sum(dealing.header.scope.aligned_lengths) * BATCH_SECONDS / seconds)
        min_length = FIRST_BATCH_LENGTH if seconds > BATCH_SECONDS else self._max_batch_length
        self._max_batch_length = min(max(length, min_length), MAX_BATCH_LENGTH // ROW_COUNT)

    def _end_dealing(self) -> None:
        self._update_idle_time()
        if self._dealing is not None:
            self._dealing.release_secrets()
        self._dealing = None
        self._services.host.call_later(0.0, self._begin_dealing)

    def _query_holders(self, shard_index: int, state: _ShardState) -> None:
        query = LaneMaskQuery(shard_index, tuple(state.schedules)[:MAX_IDS_PER_FRAME])
        holders = state.orders[0]
        for _ in range(QUERIED_HOLDER_COUNT):
            state.query_count += 1
            position = holders.index(self._services.own_index) + state.query_count
            self._services.send_frame(holders[position % len(holders)], query)

    def _create_backoff(self) -> Backoff:
        return Backoff(self._services.clock, STALL_ROUND_TRIPS / 2)
