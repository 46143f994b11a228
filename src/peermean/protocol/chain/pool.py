"""Brings certified snapshots to the coordinator, and to its neighbors if it proposes nothing.

A shard's *forwarders* are its first `FORWARDER_COUNT` proposers, and whoever assembles a certificate.

| A certificate goes from     | To                          | When                                      |
|-----------------------------|-----------------------------|-------------------------------------------|
| Its proposer                | The shard's holders         | At once                                   |
| The forwarders              | The coordinator             | At once, and to each new one              |
| The coordinator's neighbors | The coordinator             | At once                                   |
| The coordinator             | Everybody                   | In its proposal                           |
| The forwarders              | The coordinator's neighbors | After `PROPOSAL_ROUND_TRIPS` without that |
| The other holders           | The forwarders              | Likewise                                  |
| Any member                  | A neighbor that queries it  | `STALL_ROUND_TRIPS` after a close         |

A member with a certificate of every shard could propose the manifest itself, so it replaces a coordinator
that does not. Nothing is flooded, so a false timeout costs only the shard and 9 other members. A member keeps
only its first certificate per session and shard, so equivocation costs no memory. The pool is not stored: a
shard certifies again if nobody has its certificate.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Mapping
from functools import partial
from typing import Annotated

import msgspec

from peermean.decoding import ProtocolViolationError
from peermean.protocol.chain.admission_pacer import AdmissionPacer
from peermean.protocol.chain.admitted_sessions import AdmittedSessions
from peermean.protocol.chain.transitions import SessionStage
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.slots import MAX_SESSION_COUNT
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import ANSWER_ROUND_TRIPS, STALL_ROUND_TRIPS
from peermean.protocol.services import Services
from peermean.protocol.snapshot.certificates import SnapshotCertificate, verify_certificate
from peermean.protocol.snapshot.report_batcher import MAX_PACING_ROUND_TRIPS
from peermean.protocol.snapshot.reporter import FIRST_PROPOSER_COUNT, list_proposers

FORWARDER_COUNT = 2 * FIRST_PROPOSER_COUNT
PROPOSAL_ROUND_TRIPS = ANSWER_ROUND_TRIPS
AGE_SHARE = 0.5
MAX_WAIT_ROUND_TRIPS = 3 * STALL_ROUND_TRIPS
_UNCONSUMED_STAGES = SessionStage.OPEN, SessionStage.CLOSING, SessionStage.FROZEN

_Shards = Mapping[bytes, Container[int]]
"""Shard indexes by session ID."""


class CertificateQuery(BaseFrame, tag=181, frozen=True):
    """Asks a neighbor for its certificates of these sessions and shard indexes."""

    missing: Annotated[dict[bytes, frozenset[int]], msgspec.Meta(max_length=MAX_SESSION_COUNT)]


class CertificateDelivery(BaseFrame, tag=223, frozen=True):
    """From a holder of the certificate's shard, or from a neighbor."""

    certificate: SnapshotCertificate


class CertificatePool(Component):
    """Calls `on_certificate` with each certificate that it keeps."""

    def __init__(
        self,
        services: Services,
        sessions: AdmittedSessions,
        on_certificate: Callable[[SnapshotCertificate], None],
    ) -> None:
        super().__init__(services)
        self.admission_pacer = AdmissionPacer(services)
        """It is here because the pool outlives the slots."""
        self._sessions = sessions
        self._on_certificate = on_certificate
        self._shards = services.roster.shard_assignment.shards
        self._held_shard_indexes = services.roster.shard_assignment.list_held_shard_indexes(
            services.own_index
        )
        self._forwarders = {
            index: list_proposers(services.roster, index)[:FORWARDER_COUNT]
            for index in self._held_shard_indexes
        }
        """By held shard."""
        holders = set[int]().union(*(shard.share_indexes for shard in self._shards))
        self._are_holders_quorum = len(holders) >= services.roster.quorum
        self._is_forwarder = any(services.own_index in members for members in self._forwarders.values())
        self._certificates: dict[bytes, dict[int, SnapshotCertificate]] = {}
        """By session and shard index."""
        self._proposed_shards: defaultdict[bytes, set[int]] = defaultdict(set)
        self._coordinator: int | None = None
        self._deliveries: list[SnapshotCertificate] = []
        """Those that this member sends to each coordinator, until their sessions are consumed."""
        self._proposal_due_round_trips = 0.0
        self._series_end_round_trips = 0.0
        """Until then, a proposal follows closely on the previous manifest's."""
        self._query_count = 0
        self._next_query_round_trips = 0.0
        self._answered_peers: set[int] = set()
        self._muted_peers: set[int] = set()
        """Those that have had an answer, or sent an invalid certificate, in this round."""

    def get_frame_handlers(self) -> FrameHandlers:
        return {
            CertificateDelivery: self._handle_delivery,
            CertificateQuery: self._handle_query,
        }

    def list_missing_shards(self, session_id: bytes) -> list[int]:
        certificates = self._certificates.get(session_id, ())
        return [shard_index for shard_index in range(len(self._shards)) if shard_index not in certificates]

    def is_complete(self, session_id: bytes) -> bool:
        return len(self._certificates.get(session_id, ())) == len(self._shards)

    def list_awaited_sessions(self) -> list[bytes]:
        """Return the frozen sessions that lack a certificate."""
        return [key for key in self._sessions.list_sessions(SessionStage.FROZEN) if not self.is_complete(key)]

    def expects_certificates(self, has_ready_manifest: bool) -> bool:
        """Return whether a recently frozen session should soon be complete.

        In a series of slots the holders await the result of a ready manifest before their next report. A
        session then counts only with one shard's certificate.
        """
        is_paced = (
            has_ready_manifest and self.services.clock.count_round_trips() < self._series_end_round_trips
        )
        return any(
            not self._is_overdue(session_id) and (session_id in self._certificates or not is_paced)
            for session_id in self.list_awaited_sessions()
        )

    def scale_timeout(self, round_trip_count: float) -> float:
        """Return at least `AGE_SHARE` of the time for which the oldest frozen session has waited.

        Probes overtake jobs, so in a saturated cluster a step takes many round trips. That age shows it.
        """
        ages = map(self._sessions.get_stage_seconds, self._sessions.list_sessions(SessionStage.FROZEN))
        age_round_trips = max(ages, default=0.0) / self.services.clock.round_trip_seconds
        return max(round_trip_count, min(AGE_SHARE * age_round_trips, MAX_WAIT_ROUND_TRIPS))

    def estimate_delivery_round_trips(self) -> float:
        """Return how long before the coordinator's other neighbors this member has all certificates."""
        is_early = len(self._held_shard_indexes) == len(self._shards)
        return self.scale_timeout(PROPOSAL_ROUND_TRIPS) if is_early else 0.0

    def expects_proposal(self, session_id: bytes) -> bool:
        """A holder learns from its shard that a frozen session progresses. The others can only assume it.

        A member that expects one reserves its view, and then abstains from the slot if it loses its disk. If
        the holders are no quorum, their wait would not keep one free of that, and would cost a witness round.
        """
        return session_id in self._certificates or not (self._held_shard_indexes and self._are_holders_quorum)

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
        first_id = next(iter(certificate.snapshots), b"")
        if certificate != self._certificates.get(first_id, {}).get(certificate.shard_index):
            verify_certificate(self.services.roster, certificate)

    def add_certificate(self, certificate: SnapshotCertificate) -> None:
        """Send a `certificate` that this member has assembled to the coordinator and the shard."""
        self._deliver_certificate(certificate)
        holders = self._shards[certificate.shard_index].share_indexes.keys()
        others = sorted(holders - {self.services.own_index, self._coordinator})
        self.services.multicast_frame(others, CertificateDelivery(certificate))
        self._keep_certificate(certificate)

    def add_proposed_certificate(self, certificate: SnapshotCertificate) -> None:
        """Keep a verified `certificate` of a slot's proposal, which reaches everybody."""
        self._series_end_round_trips = self.services.clock.count_round_trips() + MAX_PACING_ROUND_TRIPS
        for session_id in self._list_new_sessions(certificate, self._proposed_shards):
            self._proposed_shards[session_id].add(certificate.shard_index)
        self._keep_certificate(certificate)

    def set_coordinator(self, coordinator: int, wait_round_trips: float = PROPOSAL_ROUND_TRIPS) -> None:
        """`coordinator` makes the next proposal. It is late after `wait_round_trips` at the earliest."""
        if coordinator != self._coordinator:
            self._coordinator, deliveries, self._deliveries = coordinator, self._deliveries, []
            for certificate in deliveries:
                if any(map(self._is_unconsumed, certificate.snapshots)):
                    self._deliver_certificate(certificate)
        services = self.services
        timeout = self.scale_timeout(wait_round_trips)
        self._proposal_due_round_trips = services.clock.count_round_trips() + timeout
        is_remote = coordinator != services.own_index and services.can_reach(coordinator)
        if is_remote and self._is_forwarder and self._sessions.list_sessions(*_UNCONSUMED_STAGES):
            services.failure_detector.watch_peer(coordinator)  # The probe opens the link for a delivery.

    def remove_session(self, session_id: bytes) -> None:
        for shards in (self._certificates, self._proposed_shards):
            shards.pop(session_id, None)

    def handle_round(self) -> None:
        self._answered_peers.clear()
        self._muted_peers.clear()
        round_trip_count = self.services.clock.count_round_trips()
        session_ids = list(filter(self._is_overdue, self.list_awaited_sessions()))
        is_due = session_ids and round_trip_count >= self._next_query_round_trips
        if is_due and (neighbors := self._list_live_neighbors()):
            self._next_query_round_trips = round_trip_count + ANSWER_ROUND_TRIPS
            self._query_count += 1
            start = self._query_count * MAX_SESSION_COUNT % len(session_ids)
            session_ids = (session_ids[start:] + session_ids[:start])[:MAX_SESSION_COUNT]
            query = CertificateQuery({key: frozenset(self.list_missing_shards(key)) for key in session_ids})
            self.services.send_frame(neighbors[self._query_count % len(neighbors)], query)

    def _deliver_certificate(self, certificate: SnapshotCertificate) -> None:
        self._deliveries.append(certificate)
        if self._coordinator is not None and self._coordinator != self.services.own_index:
            self.services.send_frame(self._coordinator, CertificateDelivery(certificate))
        self._call_when_late(certificate, partial(self._notify_neighbors, certificate, self._coordinator))

    def _notify_neighbors(self, certificate: SnapshotCertificate, coordinator: int | None) -> None:
        if coordinator is not None and coordinator == self._coordinator:
            self._send_late_delivery(self.services.roster.neighbors[coordinator], certificate)

    def _send_late_delivery(self, members: Iterable[int], certificate: SnapshotCertificate) -> None:
        self.services.counters["late_certificate_deliveries"] += 1
        peers = (member for member in members if member != self.services.own_index)
        self.services.multicast_frame(peers, CertificateDelivery(certificate))

    def _call_when_late(self, certificate: SnapshotCertificate, callback: Callback) -> None:
        """Call `callback` once a proposal with the sessions of `certificate` is overdue."""
        check = partial(self._check_proposal, certificate, callback)
        self.services.clock.call_after_round_trips(self.scale_timeout(PROPOSAL_ROUND_TRIPS), check)

    def _check_proposal(self, certificate: SnapshotCertificate, callback: Callback) -> None:
        clock = self.services.clock
        if not any(map(self._is_unconsumed, self._list_new_sessions(certificate, self._proposed_shards))):
            return
        if clock.count_round_trips() < self._proposal_due_round_trips:
            clock.call_after_round_trips(1, partial(self._check_proposal, certificate, callback))
        else:
            callback()

    def _keep_certificate(self, certificate: SnapshotCertificate) -> None:
        if session_ids := self._list_new_sessions(certificate, self._certificates):
            for session_id in session_ids:
                self._certificates.setdefault(session_id, {})[certificate.shard_index] = certificate
            self._on_certificate(certificate)

    def _handle_delivery(self, peer: int, delivery: CertificateDelivery) -> None:
        certificate, shard_index = delivery.certificate, delivery.certificate.shard_index
        if shard_index not in range(len(self._shards)):
            raise ProtocolViolationError(f"a certificate names shard {shard_index}, which does not exist")
        if peer not in self._shards[shard_index].share_indexes:
            self._check_neighbor(peer)
        if peer in self._muted_peers or not self._list_new_sessions(certificate, self._certificates):
            return
        self._muted_peers.add(peer)
        self.verify_certificate(certificate)
        self._muted_peers.remove(peer)
        self._forward_certificate(certificate)
        self._keep_certificate(certificate)

    def _forward_certificate(self, certificate: SnapshotCertificate) -> None:
        """The sender may bypass the coordinator, although `certificate` starts timers and ends reports."""
        forwarders = self._forwarders.get(certificate.shard_index, [])
        if self.services.own_index in forwarders:
            self._deliver_certificate(certificate)
            return
        if self._coordinator is not None and self._coordinator in self.services.neighbors:
            self.services.send_frame(self._coordinator, CertificateDelivery(certificate))
        if forwarders:
            self._call_when_late(certificate, partial(self._send_late_delivery, forwarders, certificate))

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
            self.services.send_frame(peer, CertificateDelivery(certificate))

    def _check_neighbor(self, peer: int) -> None:
        if peer not in self.services.neighbors:
            raise ProtocolViolationError(
                f"member {peer} exchanges snapshot certificates but is not a neighbor"
            )

    def _list_new_sessions(self, certificate: SnapshotCertificate, known: _Shards) -> list[bytes]:
        """Return the running sessions of `certificate` for which `known` lacks its shard."""
        return [
            session_id
            for session_id in certificate.snapshots
            if certificate.shard_index not in known.get(session_id, ())
            and self._sessions.find_session(session_id) is not None
            and self._sessions.is_unfinished(session_id)
        ]

    def _is_overdue(self, session_id: bytes) -> bool:
        """Return whether one of `list_awaited_sessions` has been frozen for `STALL_ROUND_TRIPS`."""
        stall_seconds = STALL_ROUND_TRIPS * self.services.clock.round_trip_seconds
        return self._sessions.get_stage_seconds(session_id) >= stall_seconds

    def _is_unconsumed(self, session_id: bytes) -> bool:
        state = self._sessions.states.get(session_id)
        return (
            state is not None
            and state.stage in _UNCONSUMED_STAGES
            and self._sessions.is_unfinished(session_id)
        )

    def _list_live_neighbors(self) -> list[int]:
        states = self.services.failure_detector.peers
        return [peer for peer in self.services.neighbors if not states[peer].is_down]
