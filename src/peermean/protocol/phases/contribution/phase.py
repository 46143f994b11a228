"""The contribution step as the session and the agreement see it."""

from collections.abc import Sequence

from peermean.protocol.core.certificates import DealingCertificate, EntryCertificate, Receipt
from peermean.protocol.core.dealers import get_member, is_guest
from peermean.protocol.core.step import Callback, Context, Step
from peermean.protocol.dealing.records import DealingStore, OwnEntry
from peermean.protocol.manifest.guest_rule import is_replaceable
from peermean.protocol.phases.contribution.backups import RoleBackups
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.directory import CertificateDirectory
from peermean.protocol.phases.contribution.guest_search import GuestSearch
from peermean.protocol.phases.contribution.guests import GuestRouter
from peermean.protocol.phases.contribution.holder import Holder
from peermean.protocol.phases.contribution.late_bindings import BindingHolder
from peermean.protocol.phases.contribution.rounds import is_isolated
from peermean.statistics.submission import Submission


class Contribution:
    """Calls `on_report` when this member gives up or has an entry, and when that state changes later."""

    dealer_class: type[Dealer] = Dealer
    holder_class: type[Holder] = Holder

    def __init__(self, context: Context, on_report: Callback) -> None:
        self.records = DealingStore(context)
        self._context = context
        self._own_index = context.own_index
        self._on_report = on_report
        self._reported_progress: bool | None = None
        """`is_in_progress` at the last report."""
        self._directory = CertificateDirectory(context)
        self.dealer = self.create_dealer(context)
        self.backups = RoleBackups(context, self.records)
        self.holder = self.holder_class(
            context, self.records, self._directory, self.backups, self.dealer.suspension
        )
        self.search = GuestSearch(context, self.dealer, self.create_dealer, self._repeat_report)
        handlers = {**self.dealer.get_handlers(), **self.holder.get_handlers()}
        self._router = GuestRouter(context, handlers, self.dealer, self.search.dealers)
        self.steps: tuple[Step, ...] = (
            self.dealer,
            self.holder,
            self.backups,
            BindingHolder(context, self.records),
            self.search,
            self._router,
        )

    def start(self, submissions: Sequence[Submission | None]) -> None:
        """Deal each session's submission, or a proven empty input for None, or continue to do so."""
        self.dealer.start(submissions)
        self.search.start(submissions)
        self._router.start()

    def resume(self) -> None:
        """Announce the stored entry, or abstain. Unlike `start`, it needs no rollback check."""
        self.dealer.resume()
        self._router.start()

    def set_suspended(self, is_suspended: bool) -> None:
        self.dealer.suspension.set_active(is_suspended)

    def reject_entry(self, dealer_id: int) -> None:
        """Deal as a guest, because the coordinator cannot count this member's entry under `dealer_id`."""
        dealer = self.dealer if dealer_id == self._own_index else self.search.dealers.get(dealer_id)
        certificate = self.get_entry_certificate(dealer_id)
        if dealer and certificate and is_replaceable(self._context.roster, certificate.entry):
            dealer.is_rejected = True
            self.search.update_search()

    def stop(self) -> None:
        """Free what is useless once the manifest is final."""
        self.dealer.stop()
        self.holder.stop()
        self.search.stop()

    @property
    def has_stored_entry(self) -> bool:
        return self.records.load_record(self._own_index, OwnEntry) is not None

    @property
    def own_entry_certificate(self) -> EntryCertificate | None:
        return self.get_entry_certificate(self._own_index)

    @property
    def is_in_progress(self) -> bool:
        """Whether this member may yet get an entry, at its own vertex or as a guest."""
        context, dealer = self._context, self.dealer
        return self.search.is_in_progress or (
            dealer.is_in_progress and not is_isolated(context, dealer.holders, context.list_busy_neighbors())
        )

    @property
    def complaints(self) -> dict[int, Receipt]:
        """This member's signed complaints, by accused neighbor."""
        complaints = self.holder.complaints.items()
        return {accused: complaint for accused, complaint in complaints if accused in self._context.neighbors}

    def get_entry_certificate(self, member: int) -> EntryCertificate | None:
        return self._directory.entry_certificates.get(member)

    def get_dealing_certificate(self, dealer: int, digest: bytes) -> DealingCertificate | None:
        return self._directory.dealing_certificates.get((dealer, digest))

    def list_guest_certificates(self) -> list[EntryCertificate]:
        """Return those of this member and its neighbors as guests."""
        roster, members = self._context.roster, (self._own_index, *self._context.neighbors)
        return [
            certificate
            for dealer, certificate in self._directory.entry_certificates.items()
            if is_guest(roster, dealer) and get_member(roster, dealer) in members
        ]

    def create_dealer(self, context: Context) -> Dealer:
        return self.dealer_class(context, self.records, self._directory, self._handle_report)

    def _handle_report(self) -> None:
        if self.own_entry_certificate is not None and not self.dealer.is_blocked:
            self.search.stop_dealers()
        self._reported_progress = self.is_in_progress
        self._on_report()

    def _repeat_report(self) -> None:
        if self._reported_progress not in (None, self.is_in_progress):
            self._handle_report()
