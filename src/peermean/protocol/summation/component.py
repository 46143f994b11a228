"""The summation's interface to the engine, and the routing of its frames to the sessions."""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import cached_property, partial

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import ELEMENT_SIZE
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.parameters import GROUPS_PER_SHARD, ROW_COUNT, SHARE_COUNT
from peermean.decoding import ProtocolViolationError
from peermean.membership.shards import LANE_MASK_SHARD_INDEX
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.timeouts import INVENTORY_INTERVAL_SECONDS, MAX_LAG_SECONDS
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import SharingId
from peermean.protocol.services import Services
from peermean.protocol.summation.exchange import FLUSH_PRIORITY, JOB_PRIORITY, BatchTimer, Exchange
from peermean.protocol.summation.frames import (
    SHARE_KINDS,
    Key,
    Kind,
    Payload,
    Subscription,
    SummationPayloads,
    SummationUpdate,
    ValueDigest,
)
from peermean.protocol.summation.publisher import Publisher
from peermean.protocol.summation.receiver import SessionContext
from peermean.protocol.summation.session_sum import SessionSum
from peermean.protocol.summation.topology import Topology, list_standing_peers
from peermean.statistics.vector.component import PassTotals

MAX_STAGE_LEAD = 8
"""A subscription that is further ahead of this member's stage is dropped. Its sender repeats it."""
SHARE_PRIORITY = FLUSH_PRIORITY - 1
"""A holder's digests and its subscriptions go to the same peers, and so share their frames."""
POLL_PRIORITY = 2**62
"""After the work on the manifest."""
MIN_SESSIONS_PER_GROUP = 4
"""The sessions of one group share their frames, but also its members' uplinks."""
INDEXES_PER_UPLOAD = 4
"""The uploads of a holder grow with its share indexes, from this many on."""


@dataclass
class _SessionRecord:
    publisher: Publisher
    summands: dict[Key, Sequence[SharingId]] = field(default_factory=dict)
    """The sharings in each of this member's shares. They never change: two sums reveal their difference."""
    early_digests: dict[tuple[Key, int], ValueDigest] = field(default_factory=dict)
    """By key and sender: those of the sum shares that arrived before the manifest."""
    early_shares: dict[tuple[Key, int], tuple[int, Payload]] = field(default_factory=dict)
    """Likewise, by key and share index, with their senders."""
    source_positions: NDArray[np.intp] | None = None
    retry_at_seconds: float = 0.0


class SummationComponent(Component):
    """Calls `on_totals(session_id, totals)` once per started session, and serves peers until it finishes."""

    def __init__(
        self, services: Services, entry: EntryComponent, on_totals: Callable[[bytes, PassTotals], None]
    ) -> None:
        super().__init__(services)
        self._entry = entry
        self._on_totals = on_totals
        self._exchange = Exchange(services)
        self._records: dict[bytes, _SessionRecord] = {}
        self._summations: dict[bytes, SessionSum] = {}
        self._lost_peers: set[int] = set()
        self._is_poll_queued = False
        self._idle_since_seconds = math.inf
        """The start of the current round, unless a payload has arrived in it."""

    @cached_property
    def topology(self) -> Topology:
        return Topology(self.services.roster.shard_assignment, self.services.own_index)

    @cached_property
    def _standing_peers(self) -> list[int]:
        peers = list_standing_peers(self.services.roster.shard_assignment, self.services.own_index)
        return sorted(filter(self.services.can_reach, peers))

    @property
    def is_active(self) -> bool:
        return any(summation.list_receivers() for summation in self._summations.values())

    def get_frame_handlers(self) -> FrameHandlers:
        return {SummationUpdate: self._handle_update, SummationPayloads: self._handle_payloads}

    def open_session(self, session: AdmittedSession) -> None:
        if session.session_id not in self._records:
            self._records[session.session_id] = _SessionRecord(Publisher(self._exchange, session.session_id))
            if LANE_MASK_SHARD_INDEX in self.topology.held_shard_indexes:
                self._get_source_positions(session)  # It needs them for every session of a manifest.

    def poll_sources(self) -> None:
        """Call it before a manifest. By then, the links are open and the absent sources are known."""
        if not self._is_poll_queued:
            self._is_poll_queued = True
            self.services.job_queue.add_job(POLL_PRIORITY, self._poll_standing_peers)

    def finish_session(self, session_id: bytes) -> None:
        self._records.pop(session_id, None)
        self._summations.pop(session_id, None)
        if not self._summations:
            self._exchange.clear_records()

    def start_sessions(self, slot_number: int, sessions: Sequence[AdmittedSession | None]) -> None:
        """Sum the open `sessions` of a final manifest. One that is finished or not yet open is None.

        Every member must give the same count and indexes, because they select each session's replica group.
        """
        clock = self.services.clock
        length = sum(session.layout.length for session in sessions if session)
        roster = self.services.roster
        indexes_per_member = SHARE_COUNT * len(roster.shard_assignment.shards) / roster.member_count
        upload_factor = max(indexes_per_member / INDEXES_PER_UPLOAD, 1)
        timer = BatchTimer(clock, slot_number, upload_factor * ELEMENT_SIZE * length)
        self._exchange.start_slot(timer)
        sessions_per_group = max(math.ceil(len(sessions) / GROUPS_PER_SHARD), MIN_SESSIONS_PER_GROUP)
        for index, session in enumerate(sessions):
            if session is None or session.session_id in self._summations:
                continue
            session_id, record = session.session_id, self._records[session.session_id]
            group_index = (slot_number + index // sessions_per_group) % GROUPS_PER_SHARD
            summation = self._summations[session_id] = SessionSum(
                SessionContext(session_id, self._exchange, self.topology, timer, group_index),
                session.layout,
                session.light_input_count,
                partial(self._get_source_positions, session),
                record.publisher,
                partial(self._queue_totals, session_id),
            )
            record.publisher.resend_interval_seconds = 2 * timer.get_stall_seconds()
            record.retry_at_seconds = clock.get_seconds() + record.publisher.resend_interval_seconds
            summation.start()
            for key in record.summands:
                self._queue_shares(session_id, key)
            if record.early_digests or record.early_shares:
                self._queue_job(session_id, partial(self._add_early_shares, session_id))
        clock.set_active(True)

    def add_summands(self, session_id: bytes, shard_index: int, sharing_ids: Sequence[SharingId]) -> None:
        """Open the sum of the manifest's inputs, masks and packed lane masks in a held shard."""
        self._set_summands(session_id, Key(Kind.SUM_SHARE, block=shard_index), sharing_ids)

    def add_lane_masks(self, session_id: bytes, sharing_ids: Sequence[SharingId]) -> None:
        """Open the sum of the manifest's unpacked lane masks, at the positions that the stages select."""
        self._set_summands(session_id, Key(Kind.MASK_SHARE), sharing_ids)

    def describe_delay(self, session_id: bytes) -> str | None:
        summation = self._summations.get(session_id)
        if summation is None or summation.context.timer.get_elapsed_seconds() < MAX_LAG_SECONDS:
            return None
        return summation.describe_wait()

    def handle_link_loss(self, peer: int) -> None:
        self._lost_peers.add(peer)
        self._exchange.handle_link_loss(peer)
        for session_id in self._summations:
            self._records[session_id].publisher.handle_link_loss(peer)

    def handle_round(self) -> None:
        lost_peers, self._lost_peers = self._lost_peers, set()
        now_seconds = self.services.clock.get_seconds()
        self._update_timers(now_seconds)
        for peer in sorted(lost_peers):
            self._exchange.repeat_poll(peer)
        awaited_peers: defaultdict[BatchTimer, set[int]] = defaultdict(set)
        for session_id, summation in self._summations.items():
            record = self._records[session_id]
            is_stalled = now_seconds >= record.retry_at_seconds
            if is_stalled:
                backoff_seconds = min(
                    summation.context.timer.get_elapsed_seconds(), INVENTORY_INTERVAL_SECONDS
                )
                record.retry_at_seconds = now_seconds + backoff_seconds
            for receiver in summation.list_receivers():
                if is_stalled:
                    receiver.repeat_subscriptions()
                    receiver.subscribe_to_all()
                elif lost_peers:
                    receiver.repeat_subscriptions(lost_peers)
                awaited_peers[summation.context.timer].update(receiver.list_awaited_peers())
                receiver.update_sources()
        for timer, peers in awaited_peers.items():
            self._exchange.poll_awaited_peers(sorted(peers), timer)

    def _update_timers(self, now_seconds: float) -> None:
        """The idle time keeps one timeout from lengthening the next: it is no sign of slow links."""
        for timer in {summation.context.timer for summation in self._summations.values()}:
            if self.topology.held_shard_indexes:
                idle_since_seconds = max(self._idle_since_seconds, timer.started_at_seconds)
                timer.idle_seconds += max(now_seconds - idle_since_seconds, 0)
            self._exchange.update_late_peers(timer)
        self._idle_since_seconds = now_seconds

    def _poll_standing_peers(self) -> None:
        self._is_poll_queued = False
        self._exchange.poll_peers(self._standing_peers, MAX_LAG_SECONDS)

    def _get_source_positions(self, session: AdmittedSession) -> NDArray[np.intp]:
        """Return each aligned element's position in the layout's vector."""
        record = self._records[session.session_id]
        if record.source_positions is None:
            record.source_positions = BatchCircuit([session.layout.circuit]).list_source_positions(0)
        return record.source_positions

    def _add_early_shares(self, session_id: bytes) -> None:
        """A share with an element beyond the field must not drop the others."""
        record, summation = self._records[session_id], self._summations[session_id]
        digests, shares = record.early_digests, record.early_shares
        record.early_digests, record.early_shares = {}, {}
        for (_, peer), item in digests.items():
            summation.add_digest(peer, item)
        for peer, payload in shares.values():
            try:
                summation.add_payload(peer, payload)
            except ProtocolViolationError as error:
                self.services.counters["protocol_violations"] += 1
                self.services.record_observation(peer, str(error))

    def _queue_job(self, session_id: bytes, job: Callable[[], None], priority: int = JOB_PRIORITY) -> None:
        def run_unless_finished() -> None:
            if session_id in self._summations:
                job()

        self.services.job_queue.add_job(priority, run_unless_finished)

    def _queue_totals(self, session_id: bytes, totals: PassTotals) -> None:
        """Run the engine's work after the frames that other members wait for have left."""
        self._queue_job(session_id, partial(self._on_totals, session_id, totals))

    def _set_summands(self, session_id: bytes, key: Key, sharing_ids: Sequence[SharingId]) -> None:
        record = self._records.get(session_id)
        if record is not None and key not in record.summands:
            record.summands[key] = sharing_ids
            if session_id in self._summations:
                self._queue_shares(session_id, key)

    def _queue_shares(self, session_id: bytes, key: Key) -> None:
        self._queue_job(session_id, partial(self._publish_shares, session_id, key), SHARE_PRIORITY)

    def _publish_shares(self, session_id: bytes, key: Key) -> None:
        sums = self._entry.shares.sums.compute_sum(session_id, self._records[session_id].summands[key])
        if sums is None:
            self.services.counters["summation_missing_shares"] += 1
        elif key.kind is Kind.SUM_SHARE:
            self._summations[session_id].publish_sum_shares(key.block, sums)
        else:
            self._summations[session_id].set_mask_shares(sums)

    def _handle_update(self, peer: int, frame: SummationUpdate) -> None:
        subscribed_ids = {item.session_id for item in frame.subscriptions}
        is_early = bool(subscribed_ids) and subscribed_ids.isdisjoint(self._summations.keys())
        self._exchange.record_update(peer, frame, is_early)
        for subscription in {(item.session_id, item.key): item for item in frame.subscriptions}.values():
            self._handle_subscription(peer, subscription)
        for item in frame.digests:
            key = item.key
            digest_size = DIGEST_SIZE
            if key.kind in SHARE_KINDS:
                digest_size *= len(self.topology.get_share_indexes(key).get(peer, ()))
            if not item.digest or len(item.digest) != digest_size:
                raise ProtocolViolationError(f"a digest has {len(item.digest)} bytes, expected {digest_size}")
            if item.session_id in self._summations:
                self._summations[item.session_id].add_digest(peer, item)
            elif item.session_id in self._records and key.kind is Kind.SUM_SHARE:
                self._records[item.session_id].early_digests[key, peer] = item

    def _handle_subscription(self, peer: int, subscription: Subscription) -> None:
        key, session_id = subscription.key, subscription.session_id
        if not self.topology.is_served(key):
            raise ProtocolViolationError(f"this member is no source of {key}")
        summation = self._summations.get(session_id)
        if session_id in self._records and key.step <= MAX_STAGE_LEAD + (summation.stage if summation else 0):
            self._records[session_id].publisher.add_subscriber(peer, key, subscription.needs_payload)
            if summation is not None:
                summation.handle_subscription(key)

    def _handle_payloads(self, peer: int, frame: SummationPayloads) -> None:
        self._exchange.record_payloads(peer, frame)
        self._idle_since_seconds = math.inf
        for payload in frame.payloads:
            if payload.session_id in self._summations:
                self._summations[payload.session_id].add_payload(peer, payload)
            elif payload.session_id in self._records and payload.key.kind is Kind.SUM_SHARE:
                self._store_early_share(peer, payload)

    def _store_early_share(self, peer: int, payload: Payload) -> None:
        key, session_id = payload.key, payload.session_id
        share_bytes = ELEMENT_SIZE * self._entry.context.get_aligned_length(session_id) // ROW_COUNT
        if (
            not self.topology.is_served(key)
            or payload.share_index not in self.topology.get_share_indexes(key).get(peer, ())
            or len(payload.data) != share_bytes
        ):
            raise ProtocolViolationError("an unsolicited share has a wrong shard, share_index or length")
        self._records[session_id].early_shares[key, payload.share_index] = peer, payload
