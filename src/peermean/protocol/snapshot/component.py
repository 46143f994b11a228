"""All roles of one member between a session's close and its summation, as one component of its engine."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial
from typing import Any, NamedTuple

from peermean.decoding import ProtocolViolationError
from peermean.membership.shards import LANE_MASK_SHARD_INDEX
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.timeouts import DOWN_ROUND_TRIPS
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.register.reports import MAX_SESSIONS_PER_REPORT
from peermean.protocol.register.versions import Entry
from peermean.protocol.repair.component import RepairComponent
from peermean.protocol.repair.exchange import FetchKey, Kind, Provider
from peermean.protocol.services import Services
from peermean.protocol.snapshot.certificates import SnapshotCertificate
from peermean.protocol.snapshot.frames import ReportRequest, SnapshotOffer, SnapshotReport, SnapshotSignature
from peermean.protocol.snapshot.lists import VersionLists
from peermean.protocol.snapshot.proposer import Proposer
from peermean.protocol.snapshot.report_batcher import ReportBatcher
from peermean.protocol.snapshot.reporter import Reporter
from peermean.protocol.snapshot.signer import Signer
from peermean.protocol.snapshot.summands import SummandResolver
from peermean.protocol.snapshot.tables import ClosedTables

MAX_SESSIONS_PER_ROUND = 8 * MAX_SESSIONS_PER_REPORT
"""Per peer and shard, summed over its frames. The excess is dropped, and an honest peer repeats it."""
PREFETCH_PRIORITY = 2**61
"""After the jobs of every slot, so that the repair delays no delivery, proposal or vote."""


class ShardRoles(NamedTuple):
    tables: ClosedTables
    reporter: Reporter
    proposer: Proposer
    signer: Signer


class SnapshotComponent(Component):
    """`on_certificate` gets each certificate that this member assembles, and must spread it to all."""

    def __init__(
        self,
        services: Services,
        entry: EntryComponent,
        repair: RepairComponent,
        on_certificate: Callable[[SnapshotCertificate], None],
    ) -> None:
        super().__init__(services)
        self.summand_listeners: list[Callable[[bytes, int, tuple[SharingId, ...]], None]] = []
        """Called once per manifest and held shard, when its inputs, masks and lane masks are readable."""
        self.lane_mask_listeners: list[Callable[[bytes, tuple[SharingId, ...]], None]] = []
        """Likewise in the lane-mask shard, for the unpacked lane masks of all shards."""
        self.lists = VersionLists(entry, repair)
        self.shards: dict[int, ShardRoles] = {}
        for shard_index, holder in entry.registers.holders.items():
            tables = ClosedTables(entry.registers, repair, shard_index)
            self.shards[shard_index] = ShardRoles(
                tables,
                Reporter(services, holder, shard_index),
                Proposer(entry, tables, self._publish_certificate),
                Signer(entry, tables, self.lists),
            )
        self._on_certificate = on_certificate
        self._summands = SummandResolver(repair, self.lists)
        self._batcher = ReportBatcher(services.clock, self._request_witnesses)
        self._sessions: dict[bytes, AdmittedSession] = {}
        self._certified_shards: dict[bytes, set[int]] = {}
        """For each open session without a manifest."""
        self._unwitnessed_ids: set[bytes] = set()
        """The frozen sessions that await the disk check."""
        self._active_until_round_trips = 0.0
        """The failure detector needs short rounds while a freeze awaits its witnesses."""
        self._received_counts: Counter[tuple[int, int]] = Counter()
        entry.registers.entry_listeners.append(lambda index, item: self.shards[index].tables.add_entry(item))
        entry.lane_masks.listeners.append(
            lambda key, index: self.shards[index].proposer.schedule_session(key)
        )
        self._add_table_providers(repair)

    @property
    def is_active(self) -> bool:
        if self.services.clock.count_round_trips() < self._active_until_round_trips:
            return True
        return any(roles.reporter.is_active or roles.proposer.is_active for roles in self.shards.values())

    def get_frame_handlers(self) -> FrameHandlers:
        return {
            ReportRequest: self._handle_report_request,
            SnapshotReport: self._handle_report,
            SnapshotOffer: self._handle_offer,
            SnapshotSignature: self._handle_signature,
        }

    def open_session(self, session: AdmittedSession) -> None:
        if session.session_id not in self._sessions:
            self._sessions[session.session_id] = session
            self._certified_shards[session.session_id] = set()
            for roles in self.shards.values():
                self._batcher.open_session(session.session_id)
                roles.proposer.open_session(session.session_id)

    def finish_session(self, session_id: bytes) -> None:
        self._sessions.pop(session_id, None)
        self._certified_shards.pop(session_id, None)
        self._unwitnessed_ids.discard(session_id)
        self.lists.finish_session(session_id)
        for shard_index, roles in self.shards.items():
            self._stop_proposals(session_id, shard_index)
            roles.signer.finish_session(session_id)
            roles.tables.remove_session(session_id)
        self._summands.clear_caches()

    def close_sessions(self, session_ids: Iterable[bytes]) -> None:
        """Freeze and report. Call it only after a valid close, and again after each restart."""
        open_ids = sorted(self._sessions.keys() & session_ids)
        frozen_ids: set[bytes] = set()
        for tables, reporter, proposer, _ in self.shards.values():
            new_ids = [session_id for session_id in open_ids if session_id not in tables.resolvers]
            apply_writes(self.services.host, tables.holder.freeze_sessions(new_ids))
            for session_id in new_ids:
                tables.add_session(session_id)
            proposer.merge_early_reports(new_ids)
            frozen_ids.update(new_ids)
            if any(map(proposer.needs_certificate, new_ids)):
                reporter.probe_first_proposers()
        if reported_ids := sorted(filter(self._needs_report, frozen_ids)):
            self._batcher.add_sessions(reported_ids)

    def handle_certificate(self, certificate: SnapshotCertificate) -> None:
        """Stop proposing for the sessions of a verified `certificate`, and repair their shares."""
        new_ids = []
        for session_id in certificate.snapshots:
            certified_shards = self._certified_shards.get(session_id)
            if certified_shards is not None and certificate.shard_index not in certified_shards:
                certified_shards.add(certificate.shard_index)
                self._stop_proposals(session_id, certificate.shard_index)
                new_ids.append(session_id)
        if new_ids and self.shards:
            self.services.job_queue.add_job(
                PREFETCH_PRIORITY, partial(self._prefetch_shares, certificate, new_ids)
            )

    def handle_manifest(
        self, session_id: bytes, certificates: Sequence[SnapshotCertificate], dropped_members: Collection[int]
    ) -> None:
        """Resolve a final manifest, with one certificate per shard. The listeners may run synchronously."""
        if self._certified_shards.pop(session_id, None) is None:
            return
        for shard_index in self.shards:
            self._stop_proposals(session_id, shard_index)
            notify = partial(self._notify_listeners, self.summand_listeners, session_id, shard_index)
            self._summands.require_summands(
                session_id, certificates, shard_index, set(dropped_members), notify
            )
        if LANE_MASK_SHARD_INDEX in self.shards:
            notify = partial(self._notify_listeners, self.lane_mask_listeners, session_id)
            self._summands.require_lane_masks(session_id, certificates, notify)

    def handle_outcome(self, session_id: bytes) -> None:
        self._batcher.finish_session(session_id)

    def handle_round(self) -> None:
        self._received_counts.clear()
        self._batcher.release_due_sessions()
        for roles in self.shards.values():
            roles.reporter.handle_round()
            roles.proposer.handle_round()

    def handle_disk_check(self) -> None:
        """Have the freezes witnessed, except in the sessions in which this disk may lack an answer."""
        witnesses = self.services.vote_witnesses
        if not witnesses.can_vote:
            return
        slot_numbers = {key: self._sessions[key].slot_number for key in sorted(self._unwitnessed_ids)}
        self._unwitnessed_ids.clear()
        intact = {
            session_id: slot_number
            for session_id, slot_number in slot_numbers.items()
            if not any(detector.is_state_lost(slot_number) for detector in witnesses.detectors)
        }
        if intact:
            witnesses.call_when_witnessed(max(intact.values()), partial(self._report_sessions, list(intact)))
            self._active_until_round_trips = self.services.clock.count_round_trips() + DOWN_ROUND_TRIPS
            self.services.clock.set_active(True)

    def _prefetch_shares(self, certificate: SnapshotCertificate, session_ids: list[bytes]) -> None:
        for session_id in filter(self._certified_shards.__contains__, session_ids):
            for shard_index in self.shards:
                self._summands.prefetch_shares(session_id, certificate, shard_index)

    def _request_witnesses(self, session_ids: list[bytes]) -> None:
        self._unwitnessed_ids.update(self._sessions.keys() & session_ids)
        self.handle_disk_check()

    def _report_sessions(self, session_ids: list[bytes]) -> None:
        for roles in self.shards.values():
            roles.reporter.report_sessions(list(filter(roles.proposer.needs_certificate, session_ids)))

    def _stop_proposals(self, session_id: bytes, shard_index: int) -> None:
        if roles := self.shards.get(shard_index):
            roles.reporter.remove_session(session_id)
            roles.proposer.remove_session(session_id)
            if not self._needs_report(session_id):
                self._batcher.remove_session(session_id)

    def _needs_report(self, session_id: bytes) -> bool:
        return any(roles.proposer.needs_certificate(session_id) for roles in self.shards.values())

    def _publish_certificate(self, certificate: SnapshotCertificate) -> None:
        self._on_certificate(certificate)
        self.handle_certificate(certificate)

    def _notify_listeners(self, listeners: Sequence[Callable[..., None]], *arguments: object) -> None:
        for listener in listeners:
            listener(*arguments)

    def _handle_report_request(self, peer: int, frame: ReportRequest) -> None:
        if self._admit_frame(peer, frame.shard_index, 1):
            self.shards[frame.shard_index].reporter.handle_request(peer)

    def _handle_report(self, peer: int, frame: SnapshotReport) -> None:
        if self._admit_frame(peer, frame.shard_index, len(frame.tagged.report.table_digests)):
            self.shards[frame.shard_index].proposer.handle_report(peer, frame)

    def _handle_offer(self, peer: int, frame: SnapshotOffer) -> None:
        if self._admit_frame(peer, frame.shard_index, len(frame.sessions)):
            roles = self.shards[frame.shard_index]
            if any(map(roles.proposer.needs_certificate, frame.sessions)):
                roles.signer.handle_offer(peer, frame)

    def _handle_signature(self, peer: int, frame: SnapshotSignature) -> None:
        if self._admit_frame(peer, frame.shard_index, 1):
            self.shards[frame.shard_index].proposer.handle_signature(peer, frame)

    def _admit_frame(self, peer: int, shard_index: int, session_count: int) -> bool:
        self._get_tables(shard_index).shard.check_holder(peer)
        self._received_counts[peer, shard_index] += session_count
        is_admitted = self._received_counts[peer, shard_index] <= MAX_SESSIONS_PER_ROUND
        self.services.counters["snapshot_throttled_frames"] += not is_admitted
        return is_admitted

    def _get_tables(self, shard_index: int) -> ClosedTables:
        if shard_index not in self.shards:
            raise ProtocolViolationError(f"the recipient does not hold shard {shard_index}")
        return self.shards[shard_index].tables

    def _add_table_providers(self, repair: RepairComponent) -> None:
        def bind_shard(method: Callable[..., Any]) -> Callable[[int, FetchKey, Any], Any]:
            return lambda peer, key, value: method(self._get_tables(key.shard_index), peer, key, value)

        table_provider = Provider(
            dict[int, bytes],
            bind_shard(ClosedTables.serve_buckets),
            bind_shard(ClosedTables.consume_buckets),
            lambda key: self._get_tables(key.shard_index).encode_bucket_digests(key),
        )
        row_provider = Provider(
            Entry, bind_shard(ClosedTables.serve_row), bind_shard(ClosedTables.consume_row)
        )
        repair.exchange.add_provider(Kind.TABLE, table_provider)
        repair.exchange.add_provider(Kind.TABLE_ROW, row_provider)
