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
from peermean.crypto.sharing.parameters import ROW_COUNT
from peermean.decoding import ProtocolViolationError
from peermean.membership.shards import LANE_MASK_SHARD_INDEX
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.timeouts import INVENTORY_INTERVAL_SECONDS, MAX_LAG_SECONDS
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.running_sums import Shares
from peermean.protocol.services import Services
from peermean.protocol.summation.bundles import (
    MAX_BUNDLE_BYTES,
    SPLIT_STALL_COUNT,
    DecidedSession,
    Manifest,
    StallReports,
    get_bundle_id,
    is_single_session,
    list_possible_bundle_ids,
)
from peermean.protocol.summation.exchange import (
    FLUSH_PRIORITY,
    IDLE_PRIORITY,
    JOB_PRIORITY,
    BatchTimer,
    Exchange,
)
from peermean.protocol.summation.frames import (
    SHARE_KINDS,
    BundleStall,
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
from peermean.protocol.summation.topology import Topology
from peermean.statistics.layout import Layout
from peermean.statistics.vector.component import PassTotals

MAX_STAGE_LEAD = 8
"""A subscription that is further ahead of this member's stage is dropped. Its sender repeats it."""
RETRY_STALL_COUNT = 2
"""The stall timeouts after which a receiver subscribes to every source."""
SHARE_PRIORITY = FLUSH_PRIORITY - 1
"""A holder's digests and its subscriptions go to the same peers, and so share their frames."""
REPAIR_ROUND_TRIPS = 0.25
"""A holder reports its missing shares after this time, in which a repair on fast links ends."""


@dataclass
class _SessionRecord:
    summands: dict[Key, Sequence[SharingId]] = field(default_factory=dict)
    """The sharings in each of this member's shares. They never change: two sums reveal their difference."""
    shares: dict[Key, Shares] = field(default_factory=dict)
    source_positions: NDArray[np.intp] | None = None
    manifest: Manifest | None = None
    summations: list[SessionSum] = field(default_factory=list)
    """That of its bundle, and its own after a split."""
    has_totals: bool = False


@dataclass
class _BundleRecord:
    publisher: Publisher
    early_digests: dict[tuple[Key, int], ValueDigest] = field(default_factory=dict)
    """By key and sender: those of the sum shares that arrived before the manifest."""
    early_shares: dict[tuple[Key, int], tuple[int, Payload]] = field(default_factory=dict)
    """Likewise, by key and share index, with their senders."""
    retry_at_seconds: float = 0.0
    stall_reports: StallReports = field(default_factory=StallReports)
    incomplete_keys: set[Key] = field(default_factory=set)
    """The shares that this member has for only some of the sessions."""
    is_split: bool = False


class SummationComponent(Component):
    """Calls `on_totals(session_id, totals)` once per started session, and serves peers until it finishes."""

    def __init__(
        self, services: Services, entry: EntryComponent, on_totals: Callable[[bytes, PassTotals], None]
    ) -> None:
        super().__init__(services)
        self._entry = entry
        self._on_totals = on_totals
        self._exchange = Exchange(services)
        self._sessions: dict[bytes, _SessionRecord] = {}
        self._manifests: dict[int, Manifest] = {}
        self._records: dict[bytes, _BundleRecord] = {}
        """By bundle ID, for each that an open session can start."""
        self._summations: dict[bytes, SessionSum] = {}
        """By bundle ID."""
        self._lost_peers: set[int] = set()
        self._idle_since_seconds = math.inf
        """The start of the current round, unless a payload has arrived in it."""

    @cached_property
    def topology(self) -> Topology:
        return Topology(self.services.roster.shard_assignment, self.services.own_index)

    @property
    def is_active(self) -> bool:
        if any(record.manifest and not record.has_totals for record in self._sessions.values()):
            return True
        return any(summation.list_receivers() for summation in self._summations.values())

    def get_frame_handlers(self) -> FrameHandlers:
        return {
            SummationUpdate: self._handle_update,
            SummationPayloads: self._handle_payloads,
            BundleStall: self._handle_stall,
        }

    def open_session(self, session: AdmittedSession) -> None:
        if session.session_id not in self._sessions:
            self._sessions[session.session_id] = _SessionRecord()
            for bundle_id in list_possible_bundle_ids(session.session_id):
                self._records[bundle_id] = _BundleRecord(Publisher(self._exchange, bundle_id))
            if LANE_MASK_SHARD_INDEX in self.topology.held_shard_indexes:
                self._get_source_positions(session.session_id, session.layout)  # Every manifest needs them.

    def finish_session(self, session_id: bytes) -> None:
        """A bundle is served until its last session has finished."""
        if (record := self._sessions.pop(session_id, None)) is None:
            return
        for summation in record.summations:
            if self._sessions.keys().isdisjoint(summation.session_ids):
                del self._summations[summation.context.session_id]
                del self._records[summation.context.session_id]
        for bundle_id in list_possible_bundle_ids(session_id):
            if bundle_id not in self._summations:
                self._records.pop(bundle_id, None)
        if manifest := record.manifest:
            manifest.remove_session(session_id)
            if not any(manifest.sessions):
                del self._manifests[manifest.slot_number]
        if not self._summations:
            self._exchange.clear_records()

    def start_sessions(self, slot_number: int, sessions: Sequence[DecidedSession | None]) -> None:
        """Sum the open `sessions` of a final manifest. One that is finished or not yet open is None.

        Every member must give the same count and indexes, because they select the bundles and their groups.
        """
        manifest = self._manifests.get(slot_number) or Manifest(self.services, slot_number, len(sessions))
        self._manifests[slot_number] = manifest
        for index, item in enumerate(sessions):
            if item and (record := self._sessions[item.session.session_id]).manifest is None:
                manifest.add_session(index, item)
                record.manifest = manifest
                for key in record.summands:
                    self._queue_shares(item.session.session_id, key)
        self._start_bundles(manifest, manifest.take_bundles())
        self.services.clock.set_active(True)

    def add_summands(self, session_id: bytes, shard_index: int, sharing_ids: Sequence[SharingId]) -> None:
        """Open the sum of the manifest's inputs, masks and packed lane masks in a held shard."""
        self._set_summands(session_id, Key(Kind.SUM_SHARE, block=shard_index), sharing_ids)

    def add_lane_masks(self, session_id: bytes, sharing_ids: Sequence[SharingId]) -> None:
        """Open the sum of the manifest's unpacked lane masks, at the positions that the stages select."""
        self._set_summands(session_id, Key(Kind.MASK_SHARE), sharing_ids)

    def describe_delay(self, session_id: bytes) -> str | None:
        record = self._sessions.get(session_id)
        if record is None or record.manifest is None or record.has_totals or not record.summations:
            return None
        if self.services.clock.get_seconds() - record.manifest.started_at_seconds < MAX_LAG_SECONDS:
            return None
        return record.summations[-1].describe_wait()

    def handle_link_loss(self, peer: int) -> None:
        self._lost_peers.add(peer)
        self._exchange.handle_link_loss(peer)
        for bundle_id in self._summations:
            self._records[bundle_id].publisher.handle_link_loss(peer)

    def handle_round(self) -> None:
        lost_peers, self._lost_peers = self._lost_peers, set()
        now_seconds = self.services.clock.get_seconds()
        self._update_timers(now_seconds)
        timers = (summation.context.timer for summation in self._summations.values())
        extension_seconds = max((timer.extension_seconds for timer in timers), default=0.0)
        for peer in sorted(lost_peers):
            self._exchange.repeat_poll(peer)
        for manifest in self._manifests.values():
            if now_seconds >= manifest.split_at_seconds + SPLIT_STALL_COUNT * extension_seconds:
                self._split_manifest(manifest)
        awaited_peers: defaultdict[BatchTimer, set[int]] = defaultdict(set)
        for bundle_id, summation in self._summations.items():
            record = self._records[bundle_id]
            is_stalled = now_seconds >= record.retry_at_seconds + RETRY_STALL_COUNT * extension_seconds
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

    def _split_manifest(self, manifest: Manifest) -> None:
        """Sum each session alone whose totals this member lacks, or for which a peer has subscribed."""
        bundles = [
            range(index, index + 1)
            for index, item in enumerate(manifest.sessions)
            if item and self._needs_single_summation(item.session.session_id)
        ]
        self.services.counters["summation_split_sessions"] += len(bundles)
        self._start_bundles(manifest, bundles)
        for item in filter(None, manifest.sessions):
            for summation in self._sessions[item.session.session_id].summations:
                record = self._records[bundle_id := summation.context.session_id]
                if not record.is_split and not is_single_session(bundle_id):
                    record.is_split = True
                    self.services.multicast_frame(
                        record.publisher.list_subscribers(), BundleStall(bundle_id, is_split=True)
                    )

    def _split_if_stalled(self, bundle_id: bytes) -> None:
        record, summation = self._records[bundle_id], self._summations.get(bundle_id)
        if summation is None or record.is_split:
            return
        if record.stall_reports.is_conclusive(self.services.roster.shard_assignment):
            manifest = self._manifests[summation.context.timer.slot_number]
            manifest.split_at_seconds = -math.inf
            self._split_manifest(manifest)

    def _report_missing_shares(self, summation: SessionSum, key: Key) -> None:
        record = self._records.get(bundle_id := summation.context.session_id)
        if record is not None and key in record.incomplete_keys:
            frame = BundleStall(bundle_id, is_split=False)
            self.services.multicast_frame(summation.context.get_replicas(key), frame)

    def _needs_single_summation(self, session_id: bytes) -> bool:
        is_subscribed = bool(self._records[session_id].publisher.list_subscribed_keys())
        return session_id not in self._summations and (
            is_subscribed or not self._sessions[session_id].has_totals
        )

    def _start_bundles(self, manifest: Manifest, bundles: Sequence[range]) -> None:
        if not bundles:
            return
        timer = manifest.create_timer()
        self._exchange.start_slot(timer)
        for indexes in bundles:
            items = list(filter(None, manifest.sessions[indexes.start : indexes.stop]))
            bundle_id = get_bundle_id([item.session.session_id for item in items])
            if bundle_id in self._summations:
                continue
            group_index = manifest.select_replica_group(indexes.start)
            record = self._records[bundle_id]
            summation = self._summations[bundle_id] = SessionSum(
                SessionContext(
                    bundle_id, self._exchange, self.topology, timer, group_index, items[0].reporters
                ),
                [item.session for item in items],
                self._get_source_positions,
                record.publisher,
                self._queue_totals,
            )
            for session_id in summation.session_ids:
                self._sessions[session_id].summations.append(summation)
            record.publisher.resend_interval_seconds = RETRY_STALL_COUNT * timer.get_stall_seconds()
            record.retry_at_seconds = timer.started_at_seconds + record.publisher.resend_interval_seconds
            summation.start()
            for key in self._sessions[summation.session_ids[0]].shares:
                self._publish_bundle_shares(summation, key)
            if record.early_digests or record.early_shares:
                self._queue_job(summation.session_ids[0], partial(self._add_early_shares, bundle_id))
            if record.stall_reports != StallReports():
                self._queue_job(summation.session_ids[0], partial(self._split_if_stalled, bundle_id))

    def _get_source_positions(self, session_id: bytes, layout: Layout) -> NDArray[np.intp]:
        """Return each aligned element's position in the layout's vector."""
        record = self._sessions.get(session_id) or _SessionRecord()
        if record.source_positions is None:
            record.source_positions = BatchCircuit([layout.circuit]).list_source_positions(0)
        return record.source_positions

    def _add_early_shares(self, bundle_id: bytes) -> None:
        """A share with an element beyond the field must not drop the others."""
        record, summation = self._records[bundle_id], self._summations[bundle_id]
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
            if session_id in self._sessions:
                job()

        self.services.job_queue.add_job(priority, run_unless_finished)

    def _queue_totals(self, session_id: bytes, totals: PassTotals) -> None:
        """Run the engine's work after the frames that other members wait for have left."""
        if (record := self._sessions.get(session_id)) and not record.has_totals:
            record.has_totals = True
            self._queue_job(session_id, partial(self._on_totals, session_id, totals))

    def _set_summands(self, session_id: bytes, key: Key, sharing_ids: Sequence[SharingId]) -> None:
        record = self._sessions.get(session_id)
        if record is not None and key not in record.summands:
            record.summands[key] = sharing_ids
            if record.manifest is not None:
                self._queue_shares(session_id, key)

    def _queue_shares(self, session_id: bytes, key: Key) -> None:
        self._queue_job(session_id, partial(self._publish_shares, session_id, key), SHARE_PRIORITY)

    def _publish_shares(self, session_id: bytes, key: Key) -> None:
        record = self._sessions[session_id]
        if (sums := self._entry.shares.sums.compute_sum(session_id, record.summands[key])) is None:
            self.services.counters["summation_missing_shares"] += 1
            return
        record.shares[key] = sums
        for summation in record.summations:
            self._publish_bundle_shares(summation, key)

    def _publish_bundle_shares(self, summation: SessionSum, key: Key) -> None:
        """Publish the shares `key` if this member has those of all sessions of `summation`."""
        incomplete_keys, parts = self._records[summation.context.session_id].incomplete_keys, []
        for record in map(self._sessions.get, reversed(summation.session_ids)):  # The jobs run in order.
            if record is None or key not in record.shares:
                if key not in incomplete_keys:
                    incomplete_keys.add(key)
                    report = partial(self._report_missing_shares, summation, key)
                    self.services.host.call_later(
                        REPAIR_ROUND_TRIPS * self.services.clock.round_trip_seconds,
                        partial(self._queue_job, summation.session_ids[-1], report, IDLE_PRIORITY),
                    )
                return
            parts.append(record.shares[key])
        incomplete_keys.discard(key)
        shares = {index: np.concatenate([part[index] for part in reversed(parts)]) for index in parts[0]}
        if key.kind is Kind.SUM_SHARE:
            summation.publish_sum_shares(key.block, shares)
        else:
            summation.set_mask_shares(shares)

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
                self._records[item.session_id].stall_reports.incomplete_holders.discard(peer)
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
            if self._records[session_id].is_split:
                self.services.send_frame(peer, BundleStall(session_id, is_split=True))

    def _handle_stall(self, peer: int, frame: BundleStall) -> None:
        if is_single_session(frame.bundle_id):
            raise ProtocolViolationError("bundle_id names a single session, which cannot split")
        if record := self._records.get(frame.bundle_id):
            reports = record.stall_reports
            peers = reports.split_peers if frame.is_split else reports.incomplete_holders
            if peer not in peers:
                peers.add(peer)
                self._split_if_stalled(frame.bundle_id)

    def _handle_payloads(self, peer: int, frame: SummationPayloads) -> None:
        self._exchange.record_payloads(peer, frame)
        self._idle_since_seconds = math.inf
        for payload in frame.payloads:
            if summation := self._summations.get(payload.session_id):
                self._exchange.record_payload_delay(peer, payload, summation.context.timer)
                summation.add_payload(peer, payload)
            elif payload.session_id in self._records and payload.key.kind is Kind.SUM_SHARE:
                self._store_early_share(peer, payload)

    def _store_early_share(self, peer: int, payload: Payload) -> None:
        """The length of a bundle's share is unknown, so their total size per share index is limited."""
        key, bundle_id, size = payload.key, payload.session_id, len(payload.data)
        if is_single_session(bundle_id):
            is_valid = size == ELEMENT_SIZE * self._entry.context.get_aligned_length(bundle_id) // ROW_COUNT
        else:
            is_valid = size <= MAX_BUNDLE_BYTES
        share_indexes = self.topology.get_share_indexes(key).get(peer, ())
        if not is_valid or not self.topology.is_served(key) or payload.share_index not in share_indexes:
            raise ProtocolViolationError("an unsolicited share has a wrong shard, share_index or length")
        share_key = key, payload.share_index
        stored_bytes = sum(
            len(record.early_shares[share_key][1].data)
            for other_id, record in self._records.items()
            if share_key in record.early_shares and not is_single_session(other_id)
        )
        if is_single_session(bundle_id) or stored_bytes < MAX_BUNDLE_BYTES:
            self._records[bundle_id].early_shares[share_key] = peer, payload
