"""Floods certified snapshots, so that every member knows when a session is ready for a slot.

Each member can then propose the manifest, and replace a coordinator that does not. It keeps and forwards a
certificate only if that is its first for some session and shard, so equivocation costs no memory. The pool is
not stored. A member asks its neighbors for what it lacks, and a shard certifies again if nobody has it.
"""

from collections.abc import Callable, Iterable
from typing import Annotated

import msgspec

from peermean.decoding import ProtocolViolationError
from peermean.protocol.chain.admitted_sessions import AdmittedSessions
from peermean.protocol.chain.transitions import SessionStage
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.slots import MAX_SESSION_COUNT
from peermean.protocol.core.timeouts import ANSWER_ROUND_TRIPS
from peermean.protocol.services import Services
from peermean.protocol.snapshot.certificates import SnapshotCertificate, verify_certificate


class CertificateNotice(BaseFrame, tag=180, frozen=True):
    certificate: SnapshotCertificate


class CertificateQuery(BaseFrame, tag=181, frozen=True):
    """Asks a neighbor for its certificates of these sessions and shard indexes."""

    missing: Annotated[dict[bytes, frozenset[int]], msgspec.Meta(max_length=MAX_SESSION_COUNT)]


class CertificatePool(Component):
    """Calls `on_certificate` with each certificate that it keeps."""

    def __init__(
        self,
        services: Services,
        sessions: AdmittedSessions,
        on_certificate: Callable[[SnapshotCertificate], None],
    ) -> None:
        super().__init__(services)
        self._sessions = sessions
        self._on_certificate = on_certificate
        self._shard_indexes = range(len(services.roster.shard_assignment.shards))
        self._certificates: dict[bytes, dict[int, SnapshotCertificate]] = {}
        """By session and shard index."""
        self._query_count = 0
        self._next_query_round_trips = 0.0
        self._answered_peers: set[int] = set()
        self._muted_peers: set[int] = set()
        """Those that have had an answer, or sent an invalid certificate, in this round."""

    def get_frame_handlers(self) -> FrameHandlers:
        return {CertificateNotice: self._handle_notice, CertificateQuery: self._handle_query}

    def list_missing_shards(self, session_id: bytes) -> list[int]:
        certificates = self._certificates.get(session_id, ())
        return [shard_index for shard_index in self._shard_indexes if shard_index not in certificates]

    def is_complete(self, session_id: bytes) -> bool:
        return len(self._certificates.get(session_id, ())) == len(self._shard_indexes)

    def list_certificates(self, session_ids: Iterable[bytes]) -> list[SnapshotCertificate]:
        """Return certificates for all shards of the complete `session_ids`. None is redundant."""
        selected: list[SnapshotCertificate] = []
        covered: set[tuple[bytes, int]] = set()
        for session_id in session_ids:
            for shard_index, certificate in self._certificates[session_id].items():
                if (session_id, shard_index) not in covered:
                    selected.append(certificate)
                    covered.update((key, shard_index) for key in certificate.snapshots)
        return selected

    def verify_certificate(self, certificate: SnapshotCertificate) -> None:
        """Raise ProtocolViolationError unless `certificate` is in the pool or valid."""
        known = (
            self._certificates.get(key, {}).get(certificate.shard_index) for key in certificate.snapshots
        )
        if certificate not in known:
            verify_certificate(self.services.roster, certificate)

    def add_certificate(self, certificate: SnapshotCertificate, sender: int | None = None) -> None:
        """Keep and forward the valid `certificate`, if it is new for a session."""
        if session_ids := self._list_new_sessions(certificate):
            for session_id in session_ids:
                self._certificates.setdefault(session_id, {})[certificate.shard_index] = certificate
            neighbors = (peer for peer in self._list_live_neighbors() if peer != sender)
            self.services.multicast_frame(neighbors, CertificateNotice(certificate))
            self._on_certificate(certificate)

    def remove_session(self, session_id: bytes) -> None:
        self._certificates.pop(session_id, None)

    def handle_round(self) -> None:
        self._answered_peers.clear()
        self._muted_peers.clear()
        round_trip_count = self.services.clock.count_round_trips()
        session_ids = [
            key for key in self._sessions.list_sessions(SessionStage.FROZEN) if not self.is_complete(key)
        ]
        if session_ids and round_trip_count < self._next_query_round_trips:
            return
        self._next_query_round_trips = round_trip_count + ANSWER_ROUND_TRIPS
        if session_ids and (neighbors := self._list_live_neighbors()):
            self._query_count += 1
            start = self._query_count * MAX_SESSION_COUNT % len(session_ids)
            session_ids = (session_ids[start:] + session_ids[:start])[:MAX_SESSION_COUNT]
            query = CertificateQuery({key: frozenset(self.list_missing_shards(key)) for key in session_ids})
            self.services.send_frame(neighbors[self._query_count % len(neighbors)], query)

    def _handle_notice(self, peer: int, notice: CertificateNotice) -> None:
        self._check_neighbor(peer)
        if peer not in self._muted_peers and self._list_new_sessions(notice.certificate):
            self._muted_peers.add(peer)
            self.verify_certificate(notice.certificate)
            self._muted_peers.remove(peer)
            self.add_certificate(notice.certificate, peer)

    def _handle_query(self, peer: int, query: CertificateQuery) -> None:
        self._check_neighbor(peer)
        if peer in self._answered_peers:
            return
        self._answered_peers.add(peer)
        certificates = {
            id(certificate): certificate
            for session_id, shard_indexes in query.missing.items()
            for shard_index, certificate in self._certificates.get(session_id, {}).items()
            if shard_index in shard_indexes
        }
        for certificate in certificates.values():
            self.services.send_frame(peer, CertificateNotice(certificate))

    def _check_neighbor(self, peer: int) -> None:
        if peer not in self.services.neighbors:
            raise ProtocolViolationError(
                f"member {peer} exchanges snapshot certificates but is not a neighbor"
            )

    def _list_new_sessions(self, certificate: SnapshotCertificate) -> list[bytes]:
        return [
            session_id
            for session_id in certificate.snapshots
            if self._sessions.find_session(session_id) is not None
            and certificate.shard_index in self.list_missing_shards(session_id)
            and self._sessions.is_unfinished(session_id)
        ]

    def _list_live_neighbors(self) -> list[int]:
        states = self.services.failure_detector.peers
        return [peer for peer in self.services.neighbors if not states[peer].is_down]
