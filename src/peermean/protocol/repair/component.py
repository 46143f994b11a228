"""The repair as a component of the engine. It decides when a holder has been absent."""

import math

from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.repair.exchange import Exchange, FetchReply, FetchRequest
from peermean.protocol.repair.forwarding import EntryForwarding, EntryOffer, EntryRequest, ForwardedEntries
from peermean.protocol.repair.fraud_reports import FraudOffer, FraudQuery, FraudReport
from peermean.protocol.repair.inventory import Inventory
from peermean.protocol.repair.shares import ShareRepair
from peermean.protocol.services import Services

MIN_COMPARISON_INTERVAL_SECONDS = MAX_LAG_SECONDS


class RepairComponent(Component):
    """The engine opens and finishes each session here directly after it has done so in `entry`."""

    def __init__(self, services: Services, entry: EntryComponent) -> None:
        super().__init__(services)
        self.exchange = Exchange(entry.context)
        self.shares = ShareRepair(entry, self.exchange)
        self.fraud_reports = self.shares.fraud.reports
        self.inventory = Inventory(entry, self.exchange, self.shares)
        self._forwarding = EntryForwarding(entry, self.shares)
        self._was_absent = True
        self._compared_at_seconds = -math.inf
        self._interrupted_neighbors: set[int] = set()
        """Those that were down or lost their link since the last comparison."""

    @property
    def is_active(self) -> bool:
        return self.exchange.fetcher.is_active or self.shares.fetcher.is_active

    def get_frame_handlers(self) -> FrameHandlers:
        return {
            FetchRequest: self.exchange.handle_request,
            FetchReply: self.exchange.handle_reply,
            EntryOffer: self._forwarding.handle_offer,
            EntryRequest: self._forwarding.handle_request,
            ForwardedEntries: self._forwarding.handle_entries,
            FraudOffer: self.fraud_reports.handle_offer,
            FraudQuery: self.fraud_reports.handle_query,
            FraudReport: self.fraud_reports.handle_report,
        }

    def open_session(self, session: AdmittedSession) -> None:
        self.inventory.open_session(session.session_id)
        self.shares.open_session(session.session_id)

    def finish_session(self, session_id: bytes) -> None:
        self.exchange.fetcher.cancel_keys(lambda key: key.session_id == session_id)
        self.inventory.finish_session(session_id)
        self.shares.finish_session(session_id)

    def handle_round(self) -> None:
        self._compare_after_absence()
        self.shares.lost_shares.handle_round()
        self.exchange.handle_round()
        self.fraud_reports.handle_round()
        self.shares.fetcher.send_due_requests()

    def handle_link_loss(self, peer: int) -> None:
        if peer in self.services.neighbors:
            self._interrupted_neighbors.add(peer)

    def _compare_after_absence(self) -> None:
        """An absence is a restart, a stall, or a loss of contact with most neighbors."""
        services, half_count = self.services, len(self.services.neighbors) // 2
        down_neighbors = services.failure_detector.list_down_neighbors()
        self._interrupted_neighbors.update(down_neighbors)
        self._was_absent |= services.clock.is_resuming or len(self._interrupted_neighbors) > half_count
        now_seconds = services.host.get_monotonic_seconds()
        is_due = now_seconds - self._compared_at_seconds >= MIN_COMPARISON_INTERVAL_SECONDS
        if self._was_absent and is_due and len(down_neighbors) <= half_count:
            self._was_absent, self._compared_at_seconds = False, now_seconds
            self._interrupted_neighbors.clear()
            self.inventory.compare_sessions()
