"""A holder's merge of the reports that it receives, and its collection of a group's signatures."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import chain

from msgspec.structs import replace

from peermean.crypto.sharing.parameters import GROUP_THRESHOLD
from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import encode
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS, VIEW_ROUND_TRIPS
from peermean.protocol.delivery.receipts import Recipients
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.entry.certificates import SignatureCollector
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.register.reports import MAX_SESSIONS_PER_REPORT, TaggedReport
from peermean.protocol.snapshot.certificates import (
    SnapshotCertificate,
    SnapshotSummary,
    compute_snapshot_statement,
    summarize_snapshot,
)
from peermean.protocol.snapshot.frames import PackedReports, SnapshotOffer, SnapshotReport, SnapshotSignature
from peermean.protocol.snapshot.report_batcher import SESSIONS_PER_ROUND_TRIP, create_snapshot_backoff
from peermean.protocol.snapshot.tables import ClosedTables

FIRST_GROUP_COUNT = 2
"""The groups that get an offer at once. After a timeout, the whole shard gets it."""
MAX_OFFER_BYTES = 2**22
"""For several sessions. Reports of old tables have long deltas, which could otherwise exceed a frame."""


@dataclass
class _PendingOffer:
    frame: SnapshotOffer
    snapshots: dict[bytes, SnapshotSummary]
    collector: SignatureCollector
    backoff: Backoff
    recipients: Recipients
    first_groups: list[tuple[int, ...]]
    """Empty once the whole shard has the offer."""
    split_round_trips: float
    """The age from which it is split if signers refuse it."""


class Proposer:
    def __init__(
        self,
        entry: EntryComponent,
        tables: ClosedTables,
        on_certificate: Callable[[SnapshotCertificate], None],
    ) -> None:
        self._services = entry.services
        self._lane_masks = entry.lane_masks
        self._tables = tables
        self._on_certificate = on_certificate
        self._shard = entry.services.roster.shard_assignment.shards[tables.shard_index]
        self._reports: dict[bytes, dict[int, TaggedReport]] = {}
        """Each holder's first report, for each open session without a certificate."""
        self._offers: dict[bytes, _PendingOffer] = {}
        """By statement. A session is in at most one."""
        self._changed_ids: set[bytes] = set()
        tables.listeners.append(self.schedule_session)

    @property
    def is_active(self) -> bool:
        return any(offer.backoff.elapsed_round_trips < VIEW_ROUND_TRIPS for offer in self._offers.values())

    def needs_certificate(self, session_id: bytes) -> bool:
        return session_id in self._reports

    def open_session(self, session_id: bytes) -> None:
        self._reports[session_id] = {}

    def merge_early_reports(self, session_ids: Sequence[bytes]) -> None:
        """Merge the reports that arrived before this member closed `session_ids`."""
        reports = (tagged for key in session_ids for tagged in self._reports.get(key, {}).values())
        for tagged in {tagged.report.signature: tagged for tagged in reports}.values():
            self._tables.add_report(tagged)

    def remove_session(self, session_id: bytes) -> None:
        self._reports.pop(session_id, None)
        self._offers = {
            statement: offer
            for statement, offer in self._offers.items()
            if any(map(self.needs_certificate, offer.snapshots))
        }

    def schedule_session(self, session_id: bytes) -> None:
        """Examine the session after the frames that have already arrived, so that it can share an offer."""
        if self._reports.get(session_id):
            if not self._changed_ids:
                self._services.host.call_later(0.0, self._offer_ready_sessions)
            self._changed_ids.add(session_id)

    def handle_report(self, peer: int, frame: SnapshotReport) -> None:
        report, tags = frame.tagged.report, frame.tagged.tags
        session_ids = list(filter(self.needs_certificate, report.table_digests))
        if any(peer not in self._reports[session_id] for session_id in session_ids):
            tag_sizes = [(len(self._tables.shard.members) + 1) // 2] * len(report.table_digests)
            if report.holder != peer or list(map(len, tags)) != tag_sizes:
                raise ProtocolViolationError("a report must be its sender's, with a tag per session and row")
            self._tables.add_report(frame.tagged)
        for session_id in session_ids:
            self._reports[session_id].setdefault(peer, frame.tagged)
            self.schedule_session(session_id)

    def handle_signature(self, peer: int, frame: SnapshotSignature) -> None:
        if offer := self._offers.get(frame.statement):
            offer.collector.add_signature(peer, frame.signature)
            if signatures := offer.collector.certificate:
                del self._offers[frame.statement]
                reports = (self._reports.get(session_id, ()) for session_id in offer.snapshots)
                reporters = set(offer.collector.signatures).union(*reports)
                bits = sum((holder in reporters) << index for index, holder in enumerate(self._shard.holders))
                self._on_certificate(
                    SnapshotCertificate(frame.shard_index, offer.snapshots, signatures, bits)
                )

    def handle_round(self) -> None:
        for statement, offer in list(self._offers.items()):
            if offer.backoff.consume_expiry() or self._are_first_groups_silent(offer):
                self._services.counters["snapshot_signer_timeouts"] += 1
                offer.first_groups = []
                offer.recipients.schedule_copies(self._shard.share_indexes)
            if not (signers := offer.recipients.take_due_peers(offer.collector.signatures)):
                continue
            session_ids = list(filter(self.needs_certificate, offer.snapshots))
            refusing_signers = offer.recipients.repeated_peers.difference(offer.collector.signatures)
            if refusing_signers and len(session_ids) < len(offer.snapshots):
                del self._offers[statement]  # The signers may have finished the other sessions.
                self._send_offer(session_ids, offer.split_round_trips)
            elif (
                len(session_ids) > 1
                and offer.backoff.elapsed_round_trips > offer.split_round_trips
                and any(len(refusing_signers.intersection(item)) > FAULT_BOUND for item in self._shard.groups)
            ):
                del self._offers[statement]
                self._split_offer(session_ids, 2 * offer.split_round_trips)
            else:
                self._services.multicast_frame(signers, offer.frame)

    def _are_first_groups_silent(self, offer: _PendingOffer) -> bool:
        """A large offer has a long timeout, which is meant for signers that are only busy."""
        services = self._services
        if not offer.first_groups or len(offer.snapshots) < SESSIONS_PER_ROUND_TRIP:
            return False
        awaited = set(chain(*offer.first_groups)).difference(offer.collector.signatures, [services.own_index])
        silent = {
            peer
            for peer in filter(services.can_reach, sorted(awaited))
            if services.failure_detector.watch_peer(peer).is_suspected
        }
        return all(len(set(group) - silent) < GROUP_THRESHOLD for group in offer.first_groups)

    def _offer_ready_sessions(self) -> None:
        changed_ids = self._changed_ids.difference(*(offer.snapshots for offer in self._offers.values()))
        self._changed_ids = set()
        tables, ready_ids = self._tables, []
        for session_id in sorted(changed_ids & self._reports.keys() & tables.resolvers.keys()):
            if not tables.has_enough_reports(session_id):
                continue
            if not tables.has_quorum(session_id):
                self._fetch_reported_tables(session_id)
            elif self._lane_masks.find_selection(session_id, tables.shard_index):
                ready_ids.append(session_id)
        for start in range(0, len(ready_ids), MAX_SESSIONS_PER_REPORT):
            is_abridged = self._services.roster.protocol.has_abridged_offers
            self._send_offer(ready_ids[start : start + MAX_SESSIONS_PER_REPORT], is_abridged=is_abridged)

    def _fetch_reported_tables(self, session_id: bytes) -> None:
        sources = defaultdict(list)
        for report in self._tables.list_unresolved_reports(session_id):
            sources[report.table_digests[session_id]].append(report.holder)
        for digest, holders in sources.items():
            self._tables.fetch_table(session_id, digest, holders)

    def _send_offer(
        self,
        session_ids: Sequence[bytes],
        split_round_trips: float = STALL_ROUND_TRIPS,
        is_abridged: bool = False,
    ) -> None:
        """Only the first copies can be abridged: a cheating dealer may have withheld its notices."""
        roster, shard_index = self._services.roster, self._tables.shard_index
        tables, proposal = self._tables.build_proposal(session_ids)
        snapshots, lane_masks, digests = {}, {}, {}
        for session_id, table in tables.items():
            selection = self._lane_masks.find_selection(session_id, shard_index) or ()
            digests[session_id] = tuple(lane_mask.header.digest for lane_mask in selection)
            lane_masks.update(dict(zip(digests[session_id], selection, strict=True)))
            snapshots[session_id], _ = summarize_snapshot(roster, shard_index, table, digests[session_id])
        reports = PackedReports.pack_reports(proposal.reports)
        frame = SnapshotOffer(shard_index, proposal.sessions, reports, digests, tuple(lane_masks.values()))
        if len(session_ids) > 1 and len(encode(frame)) > MAX_OFFER_BYTES:
            self._split_offer(session_ids, split_round_trips)
            return
        statement = compute_snapshot_statement(roster, shard_index, snapshots)
        collector = SignatureCollector(roster, shard_index, statement)
        backoff = create_snapshot_backoff(self._services.clock, len(session_ids))
        groups = self._select_groups(session_ids[0])
        recipients = Recipients(self._services.delivery_tracker)
        recipients.schedule_copies(chain(*groups))
        self._offers[statement] = _PendingOffer(
            frame, snapshots, collector, backoff, recipients, groups, split_round_trips
        )
        self._services.multicast_frame(
            recipients.take_due_peers(), replace(frame, lane_masks=()) if is_abridged else frame
        )
        self._services.clock.set_active(True)

    def _split_offer(self, session_ids: Sequence[bytes], split_round_trips: float) -> None:
        """Offer each half. Both repeat the reports, so each split doubles the traffic."""
        self._services.counters["snapshot_split_offers"] += 1
        self._send_offer(session_ids[::2], split_round_trips)
        self._send_offer(session_ids[1::2], split_round_trips)

    def _select_groups(self, session_id: bytes) -> list[tuple[int, ...]]:
        """Return the groups with the most reports."""
        reporters = self._reports[session_id].keys()
        groups = sorted(self._shard.groups, key=lambda group: -len(reporters & group))
        return groups[:FIRST_GROUP_COUNT]
