"""Floods one fraud proof per cheating dealer, so that every member names it and refuses its new sharings.

A report needs no agreement, because any member can verify it under the roster. Only new receipts depend on
it: a certified entry stays valid, and its shares are still repaired (rule 23). The refusal covers the
sessions of this roster version. A member offers its reports to its neighbors at once and then periodically.
It asks the first neighbor that offers a report, and the others only if that one has not sent it in time.
"""

from functools import partial

import msgspec

from peermean.crypto.sharing.commitment import Commitment, Role
from peermean.crypto.sharing.fraud import FraudProof, verify_fraud
from peermean.crypto.signatures import verify_signature
from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import BaseFrame, encode
from peermean.protocol.core.timeouts import INVENTORY_INTERVAL_SECONDS, REQUEST_ROUND_TRIPS
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.header import Header, compute_issuer_statement, verify_header
from peermean.protocol.lineage.lineage import Lineage

MAX_REPORT_BYTES = 2**21
"""Every member stores it, and a cheater can accuse itself. A larger proof only recovers its share."""
FRAUD_DESCRIPTION = "it dealt a false share, as a verified proof shows, so its later sharings are refused"
_PREFIX = "repair/fraud-report/"


class FraudReport(BaseFrame, tag=154, frozen=True):
    header: Header
    role: Role
    commitment: Commitment
    proof: FraudProof

    @property
    def dealer(self) -> int:
        return self.header.scope.get_dealer(self.role)


class FraudOffer(BaseFrame, tag=155, frozen=True):
    dealers: frozenset[int]


class FraudQuery(BaseFrame, tag=156, frozen=True):
    dealers: frozenset[int]


class FraudReports:
    def __init__(self, context: EntryContext) -> None:
        self._services = services = context.services
        self._dealers = context.fraudulent_dealers
        self._dealers.update(int(key.split("/")[-2]) for key in services.host.list_keys(_PREFIX))
        self._served_reports: set[tuple[int, int]] = set()
        """The neighbor and the dealer of each report that was sent in this interval."""
        self._muted_peers: set[int] = set()
        """Those that have sent an invalid report in this interval."""
        self._alternative_sources: dict[int, set[int]] = {}
        """Per dealer whose report was requested just now, the other neighbors that have offered it."""
        self._interval_started_at_seconds = services.clock.get_seconds()

    def add_report(self, report: FraudReport) -> None:
        """Store and offer a dealer's first `report`. Raise ProtocolViolationError if it is invalid."""
        if report.dealer in self._dealers or len(data := encode(report)) > MAX_REPORT_BYTES:
            return
        verify_report(self._services.roster, report, self._services.lineage)
        self._dealers.add(report.dealer)
        self._services.host.write(_get_key(report.dealer), data)
        self._services.counters["repair_fraud_reports"] += 1
        self._services.multicast_frame(self._services.neighbors, FraudOffer(frozenset((report.dealer,))))
        self._services.record_observation(report.dealer, FRAUD_DESCRIPTION)

    def handle_report(self, peer: int, report: FraudReport) -> None:
        self._check_neighbor(peer)
        if peer not in self._muted_peers:
            self._muted_peers.add(peer)
            self.add_report(report)
            self._muted_peers.remove(peer)

    def handle_offer(self, peer: int, offer: FraudOffer) -> None:
        self._check_neighbor(peer)
        unknown_dealers, services = offer.dealers - self._dealers, self._services
        if not all(dealer in range(services.roster.total_member_count) for dealer in unknown_dealers):
            raise ProtocolViolationError("a fraud offer names a dealer that is no member")
        for dealer in unknown_dealers.intersection(self._alternative_sources):
            self._alternative_sources[dealer].add(peer)
        if dealers := unknown_dealers.difference(self._alternative_sources):
            self._alternative_sources.update({dealer: set() for dealer in dealers})
            services.send_frame(peer, FraudQuery(dealers))
            timeout_seconds = REQUEST_ROUND_TRIPS * services.clock.round_trip_seconds
            services.clock.call_later(timeout_seconds, partial(self._query_alternative_sources, dealers))

    def handle_query(self, peer: int, query: FraudQuery) -> None:
        self._check_neighbor(peer)
        for dealer in sorted(query.dealers & self._dealers):
            if (peer, dealer) not in self._served_reports and (
                data := self._services.host.read(_get_key(dealer))
            ):
                self._served_reports.add((peer, dealer))
                self._services.send_frame(peer, msgspec.msgpack.decode(data, type=FraudReport))

    def handle_round(self) -> None:
        now_seconds = self._services.clock.get_seconds()
        if now_seconds - self._interval_started_at_seconds >= INVENTORY_INTERVAL_SECONDS:
            self._interval_started_at_seconds = now_seconds
            self._served_reports.clear()
            self._muted_peers.clear()
            if self._dealers:
                self._services.multicast_frame(self._services.neighbors, FraudOffer(frozenset(self._dealers)))

    def _query_alternative_sources(self, dealers: frozenset[int]) -> None:
        for dealer in sorted(dealers):
            sources = self._alternative_sources.pop(dealer)
            if dealer not in self._dealers:
                self._services.multicast_frame(sorted(sources), FraudQuery(frozenset((dealer,))))

    def _check_neighbor(self, peer: int) -> None:
        if peer not in self._services.neighbors:
            raise ProtocolViolationError(f"member {peer} exchanges fraud reports but is not a neighbor")


def verify_report(roster: Roster, report: FraudReport, lineage: Lineage | None = None) -> None:
    """Raise ProtocolViolationError unless the dealer has signed a sharing with a false share."""
    header = report.header
    verify_header(roster, header, lineage)
    sharing = header.create_sharing(roster, report.role, report.commitment)
    if report.role is Role.MASK and not verify_signature(
        sharing.context.dealer, compute_issuer_statement(sharing.digest), header.issuer_signature
    ):
        raise ProtocolViolationError("the header lacks the issuer's signature of the mask")
    verify_fraud(sharing, report.proof)


def _get_key(dealer: int) -> str:
    return f"{_PREFIX}{dealer}/"
