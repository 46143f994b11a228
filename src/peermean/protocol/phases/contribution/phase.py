"""The contribution step as the session and the agreement see it."""

from collections.abc import Sequence

from peermean.protocol.core.certificates import DealingCertificate, EntryCertificate, Receipt
from peermean.protocol.core.step import Callback, Context, Step
from peermean.protocol.dealing.records import DealingStore, OwnEntry
from peermean.protocol.phases.contribution.backups import RoleBackups
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.directory import CertificateDirectory
from peermean.protocol.phases.contribution.holder import Holder
from peermean.statistics.submission import Submission


class Contribution:
    """Calls `on_report` when this member gives up, and when its entry is certified, even after that."""

    dealer_class: type[Dealer] = Dealer
    holder_class: type[Holder] = Holder

    def __init__(self, context: Context, on_report: Callback) -> None:
        self.records = DealingStore(context)
        self._own_index = context.own_index
        self._directory = CertificateDirectory(context)
        self.dealer = self.dealer_class(context, self.records, self._directory, on_report)
        self.backups = RoleBackups(context, self.records)
        self.holder = self.holder_class(context, self.records, self._directory, self.backups)
        self.steps: tuple[Step, ...] = (self.dealer, self.holder, self.backups)

    def start(self, submissions: Sequence[Submission | None]) -> None:
        """Deal each session's submission, or a proven empty input for None, or continue to do so."""
        self.dealer.start(submissions)

    def resume(self) -> None:
        """Announce the stored entry, or abstain. Unlike `start`, it needs no rollback check."""
        self.dealer.resume()

    def stop(self) -> None:
        """Free what is useless once the manifest is final."""
        self.dealer.stop()
        self.holder.stop()

    @property
    def has_stored_entry(self) -> bool:
        return self.records.load_record(self._own_index, OwnEntry) is not None

    @property
    def own_entry_certificate(self) -> EntryCertificate | None:
        return self.get_entry_certificate(self._own_index)

    @property
    def is_in_progress(self) -> bool:
        """Whether this member has started to deal and has not reported yet."""
        return self.dealer.is_in_progress

    @property
    def complaints(self) -> dict[int, Receipt]:
        """This member's signed complaints, by accused neighbor."""
        return self.holder.complaints

    def get_entry_certificate(self, member: int) -> EntryCertificate | None:
        return self._directory.entry_certificates.get(member)

    def get_dealing_certificate(self, dealer: int, digest: bytes) -> DealingCertificate | None:
        return self._directory.dealing_certificates.get((dealer, digest))
