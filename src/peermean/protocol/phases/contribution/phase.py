"""The contribution step as the session and the agreement see it."""

from collections.abc import Sequence
from functools import partial

from peermean.protocol.core.certificates import DealingCertificate, EntryCertificate, Receipt
from peermean.protocol.core.hedge_timer import HedgeTimer
from peermean.protocol.core.step import Callback, Context, Step
from peermean.protocol.core.timeouts import STALL_HEDGES
from peermean.protocol.dealing.records import DealingStore, OwnEntry, OwnStart
from peermean.protocol.phases.contribution.backups import RoleBackups
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.directory import CertificateDirectory
from peermean.protocol.phases.contribution.guests import GuestRouter, create_guest_context
from peermean.protocol.phases.contribution.holder import Holder
from peermean.protocol.phases.contribution.late_bindings import BindingHolder
from peermean.protocol.phases.contribution.parent_selection import ParentSelection, Placement
from peermean.protocol.phases.contribution.rounds import is_isolated
from peermean.statistics.submission import Submission


class Contribution:
    """Calls `on_report` when this member gives up, and when its entry is certified, even after that.

    A parent first waits for its guests, whose certificates it attests in its report.
    """

    dealer_class: type[Dealer] = Dealer
    holder_class: type[Holder] = Holder

    def __init__(self, context: Context, on_report: Callback) -> None:
        self.records = DealingStore(context)
        self._context = context
        self._own_index = context.own_index
        self._on_report = on_report
        self._timer = HedgeTimer(context)
        self._directory = CertificateDirectory(context)
        self.dealer = self.dealer_class(context, self.records, self._directory, self._handle_report)
        self.backups = RoleBackups(context, self.records)
        self.holder = self.holder_class(context, self.records, self._directory, self.backups)
        self._selection = ParentSelection(context, self._create_guest_dealer)
        handlers = {**self.dealer.get_handlers(), **self.holder.get_handlers()}
        self.guests = GuestRouter(context, handlers, self._release_report)
        self.steps: tuple[Step, ...] = (
            self.dealer,
            self.holder,
            self.backups,
            BindingHolder(context, self.records),
        )
        if context.is_retry:
            self.steps = (self._selection, self.guests, *self.steps)
        self._own_guests: tuple[int, ...] = ()
        self._is_report_due = False
        self._are_guests_overdue = False

    def start(self, submissions: Sequence[Submission | None]) -> None:
        """Deal each session's submission, or a proven empty input for None, or continue to do so."""
        if self._context.is_retry:
            may_be_guest = self.records.load_record(self._own_index, OwnStart) is None
            self._selection.start(may_be_guest, partial(self._start_dealer, submissions))
        else:
            self.dealer.start(submissions)

    def resume(self) -> None:
        """Announce the stored entry, or abstain. Unlike `start`, it needs no rollback check."""
        if self._context.is_retry:
            self.dealer.choose_users(())
        self.dealer.resume()

    def stop(self) -> None:
        """Free what is useless once the manifest is final."""
        self.dealer.stop()
        self.holder.stop()
        self._selection.stop()
        if self.guests.dealer is not None:
            self.guests.dealer.stop()

    @property
    def has_stored_entry(self) -> bool:
        return self.records.load_record(self._own_index, OwnEntry) is not None

    @property
    def own_entry_certificate(self) -> EntryCertificate | None:
        return self.get_entry_certificate(self._own_index)

    @property
    def is_in_progress(self) -> bool:
        """Whether this member may yet get an entry, at its own vertex or as a guest."""
        dealer = self.guests.dealer or self.dealer
        return dealer.is_in_progress and not is_isolated(dealer.context, dealer.holders)

    @property
    def complaints(self) -> dict[int, Receipt]:
        """This member's signed complaints, by accused neighbor."""
        complaints = self.holder.complaints.items()
        return {accused: complaint for accused, complaint in complaints if accused in self._context.neighbors}

    def get_entry_certificate(self, member: int) -> EntryCertificate | None:
        return self._directory.entry_certificates.get(member)

    def get_dealing_certificate(self, dealer: int, digest: bytes) -> DealingCertificate | None:
        return self._directory.dealing_certificates.get((dealer, digest))

    def list_silent_neighbors(self) -> list[int]:
        return self.dealer.list_silent_holders()

    def list_guest_certificates(self) -> list[EntryCertificate]:
        """Return those of this member's guests, or its own as a guest."""
        own_ids = () if self.guests.dealer is None else (self.guests.dealer.context.own_index,)
        return list(filter(None, map(self.get_entry_certificate, self._own_guests + own_ids)))

    def _start_dealer(self, submissions: Sequence[Submission | None], placement: Placement) -> None:
        self._own_guests = placement.own_guests
        self.dealer.choose_users(placement.nearby_guests)
        if self.guests.dealer is None:
            self.dealer.start(submissions)
        else:
            self.guests.dealer.start(submissions)
            self.dealer.resume()

    def _create_guest_dealer(self, guest_id: int, live_holders: set[int]) -> None:
        context = create_guest_context(self._context, guest_id, live_holders)
        self.guests.dealer = self.dealer_class(context, self.records, self._directory, self._on_report)

    def _list_awaited_guests(self) -> list[int]:
        if self._are_guests_overdue:
            return []
        return [guest for guest in self._own_guests if guest not in self.guests.finished_guests]

    def _handle_report(self) -> None:
        self._is_report_due = True
        if self._list_awaited_guests():
            self._timer.call_after_hedges(STALL_HEDGES / 4, self._handle_guest_timeout)
        self._release_report()

    def _handle_guest_timeout(self) -> None:
        self._are_guests_overdue = True
        self._release_report()

    def _release_report(self) -> None:
        if self._is_report_due and not self._list_awaited_guests():
            self._on_report()
