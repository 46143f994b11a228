"""The components through which a session's inputs pass, in the order in which they get each event."""

from collections.abc import Callable, Sequence
from functools import cache
from operator import attrgetter

from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.repair.component import RepairComponent
from peermean.protocol.services import Services
from peermean.protocol.snapshot.certificates import SnapshotCertificate
from peermean.protocol.snapshot.component import SnapshotComponent
from peermean.protocol.summation.bundles import DecidedSession
from peermean.protocol.summation.component import SummationComponent
from peermean.statistics.plan import PassTotals

SessionManifest = tuple[AdmittedSession, tuple[SnapshotCertificate, ...], frozenset[int]]
"""A session, its decided certificate of each shard, and the dropped members."""


class Pipeline:
    entry_class = EntryComponent
    repair_class = RepairComponent
    snapshot_class = SnapshotComponent
    summation_class = SummationComponent

    def __init__(
        self,
        services: Services,
        on_certificate: Callable[[SnapshotCertificate], None],
        on_totals: Callable[[bytes, PassTotals], None],
    ) -> None:
        self.entry = self.entry_class(services)
        self.repair = self.repair_class(services, self.entry)
        self.snapshots = self.snapshot_class(services, self.entry, self.repair, on_certificate)
        self.summation = self.summation_class(services, self.entry, on_totals)
        self.snapshots.summand_listeners.append(self.summation.add_summands)
        self.snapshots.lane_mask_listeners.append(self.summation.add_lane_masks)
        self.components = self.entry, self.repair, self.snapshots, self.summation

    def open_session(self, session: AdmittedSession) -> None:
        for component in self.components:
            component.open_session(session)

    def freeze_sessions(self, session_ids: Sequence[bytes]) -> None:
        self.entry.stale_sessions.abstain_before_freeze(session_ids)
        self.snapshots.close_sessions(session_ids)

    def handle_certificate(self, certificate: SnapshotCertificate) -> None:
        self.snapshots.handle_certificate(certificate)

    def start_summation(self, slot_number: int, manifests: Sequence[SessionManifest | None]) -> None:
        """Call it only for a decided slot: the sums of two manifests would reveal their difference.

        `manifests` has an item per opened session, which is None unless that session is to start now.
        """
        decode_reporters = cache(self._decode_reporters)  # The sessions share their certificates.
        sessions = [
            item and DecidedSession(item[0], decode_reporters(*map(attrgetter("reporter_bits"), item[1])))
            for item in manifests
        ]
        self.summation.start_sessions(slot_number, sessions)
        for session, certificates, dropped_members in filter(None, manifests):
            self.snapshots.handle_manifest(session.session_id, certificates, dropped_members)

    def finish_session(self, session_id: bytes) -> None:
        for component in reversed(self.components):
            component.finish_session(session_id)

    def _decode_reporters(self, *bits_by_shard: int) -> frozenset[int]:
        shards = self.summation.services.roster.shard_assignment.shards
        return frozenset(
            holder
            for shard, bits in zip(shards, bits_by_shard, strict=True)
            for share_index, holder in enumerate(shard.holders)
            if bits >> share_index & 1
        )
