"""A member's report to the coordinator of the current view, sent again whenever there is more to report.

The first report waits up to one hedge for the neighbors' certificates, in order to attest them.
"""

from collections.abc import Iterable

from peermean.protocol.core.certificates import Entry
from peermean.protocol.core.dealers import get_member
from peermean.protocol.core.hedge_timer import HedgeTimer
from peermean.protocol.core.step import Callback, Context, Handlers, Step
from peermean.protocol.core.uplink import compute_busy_seconds
from peermean.protocol.phases.agreement.attestation import compute_attestation
from peermean.protocol.phases.agreement.evidence import CertificateStore, ContributionView
from peermean.protocol.phases.agreement.messages import CertificateSet, EntryRejection, Report
from peermean.protocol.phases.agreement.objections import Objections
from peermean.protocol.phases.contribution.messages import EntryCertified, GuestMessage

UNAWAITED_NEIGHBOR_COUNT = 1


class Reporter(Step):
    def __init__(
        self,
        context: Context,
        contribution: ContributionView,
        store: CertificateStore,
        objections: Objections,
    ) -> None:
        super().__init__(context)
        self._timer = HedgeTimer(context)
        self._contribution = contribution
        self._store = store
        self._objections = objections
        self._on_reported: Callback | None = None
        self._leader: int | None = None
        self._is_ready = False
        self._is_awaiting_neighbors = True
        self._is_refresh_scheduled = False
        self._suspects: set[int] = set()
        self.attested_entries: list[Entry] = []
        """Those of unsuspected neighbors and guests in the view's first report. The leader can get them."""
        self._reported_state: tuple[int, ...] = ()
        """A summary of the parts of the last report that can change, other than the attestations."""

    def get_handlers(self) -> Handlers:
        return {
            **dict.fromkeys((EntryCertified, GuestMessage), lambda *_: self.send_report()),
            EntryRejection: self._handle_rejection,
        }

    def handle_peer_change(self) -> None:
        self.send_report()

    def set_leader(self, leader: int | None) -> None:
        """Report to `leader` from now on, or to nobody."""
        self._leader = leader
        self._reported_state = ()
        self._on_reported = None
        if leader is not None:
            self.attested_entries = []
        self.send_report()

    def call_when_reported(self, callback: Callback) -> None:
        """Call `callback` once the first report to the current leader is sent, unless the leader changes."""
        if self._reported_state:
            callback()
        else:
            self._on_reported = callback

    def set_ready(self) -> None:
        self._is_ready = True
        self.send_report()

    def send_report(self) -> None:
        """Send the report if this member is ready and the leader does not have it in this form."""
        context, contribution = self.context, self._contribution
        busy_seconds = compute_busy_seconds(context.roster.member_count, context.upload_seconds)
        if contribution.own_entry_certificate is None or self._timer.get_elapsed_seconds() < busy_seconds:
            self._objections.timely_entries.update(self._list_entries(context.neighbors))
        if self._leader is None or not self._is_ready:
            return
        if not self._is_refresh_scheduled:
            self._is_refresh_scheduled = True
            self._timer.call_after_hedges(1, self._refresh_report)
        self._suspects = {*context.list_down_neighbors(), *contribution.complaints}
        certified = set(filter(contribution.get_entry_certificate, context.neighbors))
        guests = [
            get_member(context.roster, item.entry.member) for item in contribution.list_guest_certificates()
        ]
        awaited_count = len(set(context.neighbors).difference(certified, guests, self._suspects))
        self._is_awaiting_neighbors &= awaited_count > UNAWAITED_NEIGHBOR_COUNT
        state = (
            contribution.own_entry_certificate is not None,
            contribution.is_in_progress,
            len(self._suspects & certified),
            len(contribution.complaints),
            len(guests),
            len(context.list_busy_neighbors()),
            *sorted(self._suspects),
        )
        if state == self._reported_state or self._is_awaiting_neighbors:
            return
        if not self._reported_state and not self._attest_entries(certified - self._suspects):
            return
        self._reported_state = state
        context.send_to_collector(self._leader, self.build_report())
        on_reported, self._on_reported = self._on_reported, None
        if on_reported is not None:
            on_reported()

    def build_report(self) -> Report:
        context, contribution = self.context, self._contribution
        suspects = tuple(sorted(self._suspects))
        own_certificate = contribution.own_entry_certificate
        used_dealings = own_certificate.entry.used_dealings if own_certificate else ()
        digests = {
            issuer: [digest]
            for issuer, digest in zip(context.neighbors, used_dealings, strict=False)
            if digest
        }
        certificates = map(contribution.get_entry_certificate, context.neighbors)
        attestations = tuple(map(compute_attestation, certificates))
        vertices = [
            peer
            for peer in context.neighbors
            if peer in suspects or not contribution.get_entry_certificate(peer)
        ]
        evidence = self._store.gather_certificates((vertex, digests.get(vertex, ())) for vertex in vertices)
        evidence = CertificateSet(
            (*evidence.entries, *contribution.list_guest_certificates()), evidence.dealings
        )
        complaints = tuple(sorted(contribution.complaints.items()))
        downtimes = tuple(map(context.get_downtime_seconds, suspects))
        return Report(
            own_certificate,
            attestations,
            evidence,
            suspects,
            complaints,
            downtimes,
            contribution.is_in_progress,
            tuple(context.list_busy_neighbors()),
        )

    def _handle_rejection(self, sender: int, message: EntryRejection) -> None:
        if sender == self._leader:
            self._contribution.reject_entry(message.dealer)

    def _list_entries(self, neighbors: Iterable[int]) -> list[Entry]:
        """Return the certified entries of `neighbors`, and those of guests."""
        contribution = self._contribution
        certificates = (
            *map(contribution.get_entry_certificate, neighbors),
            *contribution.list_guest_certificates(),
        )
        return [certificate.entry for certificate in certificates if certificate]

    def _attest_entries(self, neighbors: set[int]) -> bool:
        """Set `attested_entries`, and return whether they are final. Otherwise their proofs are pending."""
        entries = self._list_entries(neighbors)
        selected_entries = self._objections.select_attested_entries(entries, self.send_report)
        self.attested_entries = entries if selected_entries is None else selected_entries
        return selected_entries is not None

    def _refresh_report(self) -> None:
        self._is_refresh_scheduled = self._is_awaiting_neighbors = False
        self.send_report()
