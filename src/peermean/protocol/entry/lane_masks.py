"""The lane masks of each held shard: who deals them and when, and the certified ones.

A shard needs three from one group, of which one is then honest. The first three dealers begin at once. A
holder that lacks three asks other holders for theirs, and deals itself after a time that grows with its
position in that order, and with the time that the first lane mask took. Lane masks have no register, so a
freeze does not affect them.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.parameters import ROW_COUNT
from peermean.decoding import ProtocolViolationError
from peermean.membership.shards import Shard
from peermean.protocol.core.timeouts import (
    DOWN_ROUND_TRIPS,
    IDLE_ROUND_SECONDS,
    INPUT_CALL_SECONDS,
    MIN_ROUND_TRIP_SECONDS,
    STALL_ROUND_TRIPS,
    VIEW_ROUND_TRIPS,
)
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.entry.context import MAX_BATCH_LENGTH, EntryContext
from peermean.protocol.entry.debouncer import MAX_HOLD_SECONDS, Debouncer
from peermean.protocol.entry.distribution import Distributions
from peermean.protocol.entry.expected_summands import LANE_MASK_COUNT as LANE_MASK_COUNT
from peermean.protocol.entry.expected_summands import select_lane_masks
from peermean.protocol.entry.frames import MAX_IDS_PER_FRAME, LaneMaskNotice, LaneMaskQuery, Signature
from peermean.protocol.entry.header import LaneMask, Scope, verify_lane_mask_certificate
from peermean.protocol.entry.lane_dealing import LaneDealing
from peermean.protocol.entry.load import EntryLoad
from peermean.protocol.entry.store import SharingStore

TURN_ROUND_TRIPS = STALL_ROUND_TRIPS
"""Between the starts of two further dealers."""
LOAD_FACTOR = 3
"""A dealer that replaces no absent one also waits for this multiple of the time of its own latest entry."""
MIN_LONG_UPLOAD_SECONDS = TURN_ROUND_TRIPS * MIN_ROUND_TRIP_SECONDS
QUERIED_HOLDER_COUNT = 2
MAX_YIELD_SECONDS = 3 * INPUT_CALL_SECONDS
"""In all, until this holder has every lane mask. It allows for a call and its retries."""


@dataclass
class _ShardState:
    holders: list[int]
    """Distinct, in the order in which they deal."""
    backoff: Backoff
    incomplete_sessions: dict[bytes, float]
    """Those without a selection, each with the round trip count by which its first dealers have begun."""
    first_mask_round_trips: dict[bytes, float] = field(default_factory=dict)
    """Per session, the time from its opening to its first lane mask. It shows how slow the uplinks are."""
    query_count: int = 0
    dealing: LaneDealing | None = None
    is_probing: bool = False
    """Whether the next dealing waits for the holders' answers to its probes."""


def list_dealer_orders(shards: Iterable[Shard]) -> list[list[int]]:
    """Return each shard's holders, beginning with its first group. Shards that overlap share the dealings."""
    dealing_counts, orders = Counter[int](), []
    for shard in shards:
        group = sorted(shard.groups[0], key=dealing_counts.__getitem__)
        dealing_counts.update(group[:LANE_MASK_COUNT])
        orders.append(list(dict.fromkeys((*group, *shard.share_indexes))))
    return orders


class LaneMasks:
    dealing_class = LaneDealing

    def __init__(
        self,
        context: EntryContext,
        distributions: Distributions,
        is_frozen: Callable[[bytes], bool],
        load: EntryLoad,
    ) -> None:
        services, assignment = context.services, context.roster.shard_assignment
        self.listeners: list[Callable[[bytes, int], None]] = []
        """Called with the session ID and the shard index once `find_selection` succeeds for them."""
        self._context = context
        self._services = services
        self._distributions = distributions
        self._is_frozen = is_frozen
        self._load = load
        self._store = SharingStore(services.host, "lane-masks", LaneMask, bool)
        self._masks: defaultdict[tuple[bytes, int], dict[int, LaneMask]] = defaultdict(dict)
        """By session and shard, and then by dealer."""
        dealer_orders = list_dealer_orders(assignment.shards)
        self._shards = {
            index: _ShardState(dealer_orders[index], self._create_backoff(), {})
            for index in assignment.list_held_shard_indexes(services.own_index)
        }
        self._debouncer = Debouncer(services.clock, DOWN_ROUND_TRIPS)
        self._min_round_trip_seconds = services.clock.round_trip_seconds
        """Since the latest admission."""
        self._yielded_seconds = 0.0
        self._previous_round_trips = 0.0
        """The clock's count in the previous round."""
        self._answered_queries: set[tuple[int, int]] = set()
        """The peer and the shard of each query of this round."""

    @property
    def is_active(self) -> bool:
        dealings = filter(None, (state.dealing for state in self._shards.values()))
        return self._debouncer.is_holding or any(
            dealing.backoff.elapsed_round_trips < VIEW_ROUND_TRIPS for dealing in dealings
        )

    def find_selection(self, session_id: bytes, shard_index: int) -> tuple[LaneMask, ...] | None:
        """Return the lane masks of three members of one group, if this holder knows as many."""
        groups = self._context.roster.shard_assignment.shards[shard_index].groups
        return select_lane_masks(groups, self._masks.get((session_id, shard_index), {}))

    def find_incomplete_sessions(self) -> set[bytes]:
        return {key for state in self._shards.values() for key in state.incomplete_sessions}

    def open_session(self, session_id: bytes) -> None:
        clock = self._services.clock
        self._min_round_trip_seconds = clock.round_trip_seconds
        self._debouncer.record_arrival(self._debouncer.has_recent_arrival and bool(self._shards))
        hold_round_trips = MAX_HOLD_SECONDS / clock.round_trip_seconds if self._debouncer.is_holding else 0.0
        for state in self._shards.values():
            if not state.incomplete_sessions:
                state.backoff = self._create_backoff()
            state.incomplete_sessions[session_id] = clock.count_round_trips() + hold_round_trips
        for sharing_id in self._store.list_sharings(session_id):
            if lane_mask := self._store.read_record(sharing_id):
                self._index_mask(session_id, lane_mask)
        self._services.host.call_later(0.0, self._begin_dealings)

    def finish_session(self, session_id: bytes) -> None:
        self._store.delete_session(session_id)
        for shard_index, state in self._shards.items():
            self._masks.pop((session_id, shard_index), None)
            state.incomplete_sessions.pop(session_id, None)
            state.first_mask_round_trips.pop(session_id, None)
            if state.dealing and session_id in state.dealing.header.scope.session_ids:
                self._end_dealing(state)

    def handle_round(self) -> None:
        self._answered_queries.clear()
        self._debouncer.handle_round()
        self._postpone_turns()
        for shard_index, state in self._shards.items():
            if state.dealing and state.incomplete_sessions.keys().isdisjoint(
                state.dealing.header.scope.session_ids
            ):
                self._end_dealing(state)
            elif state.dealing:
                state.dealing.handle_round()
            if state.incomplete_sessions and state.backoff.consume_expiry():
                self._query_holders(shard_index, state)
        self._begin_dealings()

    def handle_signature(self, verifier: int, frame: Signature) -> None:
        for state in self._shards.values():
            if state.dealing and (lane_mask := state.dealing.add_signature(verifier, frame)):
                self._add_mask(lane_mask)
                self._end_dealing(state)
                self._services.multicast_frame(state.holders, LaneMaskNotice(lane_mask))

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
        state = self._shards[shard_index]
        if session_id not in state.incomplete_sessions:
            return
        elapsed = self._services.clock.count_round_trips() - state.incomplete_sessions[session_id]
        state.first_mask_round_trips.setdefault(session_id, max(elapsed, 0))
        if self.find_selection(session_id, shard_index):
            del state.incomplete_sessions[session_id]
            for listener in self.listeners:
                listener(session_id, shard_index)

    def _begin_dealings(self) -> None:
        """Serve the shard with the oldest session first. An endless series of admissions holds no backlog."""
        if not any(state.incomplete_sessions for state in self._shards.values()) or self._yields_to_entries():
            return
        clock, limit = self._services.clock, math.inf
        if self._debouncer.is_holding:
            limit = clock.count_round_trips() - MAX_HOLD_SECONDS / clock.round_trip_seconds
        for start, shard_index in sorted((self._find_earliest_start(index), index) for index in self._shards):
            state = self._shards[shard_index]
            if start >= limit or state.dealing or state.is_probing or self._is_uploading():
                continue
            if scope := self._create_due_scope(shard_index):
                state.is_probing = True
                shards = [self._context.get_shard(scope, role) for role in scope.roles]
                length = ROW_COUNT * sum(scope.aligned_lengths)
                self._context.probes.call_when_probed(shards, length, partial(self._deal_mask, shard_index))

    def _find_earliest_start(self, shard_index: int) -> float:
        """Return the least value of `incomplete_sessions` among those without a mask of this holder."""
        own_index, starts = self._services.own_index, self._shards[shard_index].incomplete_sessions
        undealt_ids = (key for key in starts if own_index not in self._masks[key, shard_index])
        return min(map(starts.__getitem__, undealt_ids), default=math.inf)

    def _deal_mask(self, shard_index: int) -> None:
        state = self._shards[shard_index]
        state.is_probing = False
        if not self._is_uploading() and (scope := self._create_due_scope(shard_index)):
            state.dealing = self.dealing_class(self._context, self._distributions, scope)
            self._services.counters["entry_dealt_lane_masks"] += 1
            self._services.clock.set_active(True)

    def _create_due_scope(self, shard_index: int) -> Scope | None:
        own_index, state = self._services.own_index, self._shards[shard_index]
        due_ids = self._list_due_sessions(state) if state.incomplete_sessions else []
        due_ids = [key for key in due_ids if own_index not in self._masks[key, shard_index]]
        if session_ids := self._context.select_batch(due_ids, MAX_BATCH_LENGTH // ROW_COUNT):
            scope = self._context.create_scope(session_ids, own_index, 1, shard_index)
            if all(self._context.has_prekeys(scope, role) for role in scope.roles):
                return scope
        return None

    def _list_due_sessions(self, state: _ShardState) -> list[bytes]:
        """Each further dealer also allows for one upload: as slow as the first one, or else the slowest."""
        dealers = [holder for holder in state.holders if holder not in self._context.fraudulent_dealers]
        if self._services.own_index not in dealers:
            return []
        turn = dealers.index(self._services.own_index) - LANE_MASK_COUNT + 1
        if turn <= 0:
            return list(state.incomplete_sessions)
        now, watch_peer = self._services.clock.count_round_trips(), self._services.failure_detector.watch_peer
        waits = {
            key: now - opened_at - (turn + 1) * TURN_ROUND_TRIPS
            for key, opened_at in state.incomplete_sessions.items()
        }
        if max(waits.values()) < 0:
            return []
        # A long upload delays a dealer's answers to probes, so one that has dealt a mask counts as present.
        present = {dealer for key in waits for index in self._shards for dealer in self._masks[key, index]}
        down_count = sum(
            watch_peer(item).is_down for item in dealers[:LANE_MASK_COUNT] if item not in present
        )
        is_anybody_dealing = down_count < LANE_MASK_COUNT
        load_seconds = LOAD_FACTOR * self._load.queue_seconds if turn > down_count else 0.0
        load = load_seconds / self._services.clock.round_trip_seconds
        # The waits have accumulated at the earlier round trips, which the uploads themselves lengthen.
        self._min_round_trip_seconds = min(
            self._min_round_trip_seconds, self._services.clock.round_trip_seconds
        )
        scale = self._services.clock.round_trip_seconds / self._min_round_trip_seconds
        max_upload = is_anybody_dealing * len(self._shards) * scale * self._estimate_upload_round_trips(waits)
        return [
            key
            for key, wait in waits.items()
            if wait
            >= load
            + turn
            * min(max_upload, max(len(self._shards), 2) * state.first_mask_round_trips.get(key, max_upload))
        ]

    def _yields_to_entries(self) -> bool:
        """Return whether the lane masks are paced, or would occupy for long an uplink that entries need.

        They would make its calls time out, and then each retry. Only the close needs them. Any session's
        close ends the wait, because in a series the entries never end, and the other closes follow.
        """
        session_ids = self.find_incomplete_sessions()
        if (self._context.has_backlog or self._load.is_pausing) and self._load.may_wait(session_ids):
            return True
        idle_seconds = self._services.clock.get_seconds() - self._context.long_entry_at_seconds
        if idle_seconds > IDLE_ROUND_SECONDS or self._yielded_seconds > MAX_YIELD_SECONDS:
            return False
        if any(map(self._is_frozen, session_ids.union(key for key, _ in self._masks))):
            return False
        return self._is_long(self._context.upload_time_share * self._estimate_upload_round_trips(session_ids))

    def _postpone_turns(self) -> None:
        """While this holder yields, the earlier dealers probably do too."""
        clock = self._services.clock
        elapsed = clock.count_round_trips() - self._previous_round_trips
        self._previous_round_trips += elapsed
        if not any(state.incomplete_sessions for state in self._shards.values()):
            self._yielded_seconds = 0.0
        elif self._yields_to_entries():
            self._yielded_seconds += elapsed * clock.round_trip_seconds
            for state in self._shards.values():
                for session_id in state.incomplete_sessions:
                    state.incomplete_sessions[session_id] += elapsed

    def _is_uploading(self) -> bool:
        """Return whether a long dealing may still fill the uplink. Its evidence would wait behind another.

        The estimate counts twice, because other frames share the uplink.
        """
        for dealing in filter(None, (state.dealing for state in self._shards.values())):
            upload_round_trips = self._estimate_upload_round_trips(dealing.header.scope.session_ids)
            is_long = self._is_long(upload_round_trips)
            if is_long and dealing.backoff.elapsed_round_trips < 2 * upload_round_trips + TURN_ROUND_TRIPS:
                return True
        return False

    def _is_long(self, upload_round_trips: float) -> bool:
        """Compare seconds, because the uploads themselves lengthen the round trip."""
        return upload_round_trips * self._services.clock.round_trip_seconds > MIN_LONG_UPLOAD_SECONDS

    def _estimate_upload_round_trips(self, session_ids: Iterable[bytes]) -> float:
        length = (1 + ROW_COUNT) * sum(map(self._context.get_aligned_length, session_ids))
        return self._context.estimate_upload_round_trips(length)

    def _end_dealing(self, state: _ShardState) -> None:
        if state.dealing is not None:
            state.dealing.release_secrets()
        state.dealing = None
        self._services.host.call_later(0.0, self._begin_dealings)

    def _query_holders(self, shard_index: int, state: _ShardState) -> None:
        query = LaneMaskQuery(shard_index, tuple(state.incomplete_sessions)[:MAX_IDS_PER_FRAME])
        for _ in range(QUERIED_HOLDER_COUNT):
            state.query_count += 1
            position = state.holders.index(self._services.own_index) + state.query_count
            self._services.send_frame(state.holders[position % len(state.holders)], query)

    def _create_backoff(self) -> Backoff:
        return Backoff(self._services.clock, STALL_ROUND_TRIPS / 2)
