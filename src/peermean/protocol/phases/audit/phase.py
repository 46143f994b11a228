"""The audit as the session sees it: every member is a participant, and may become an auditor."""

from collections.abc import Callable

from peermean.crypto.field import FieldMatrix, FieldVector
from peermean.protocol.core.step import Context, Step
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.auditor import Auditor
from peermean.protocol.phases.audit.messages import CertifiedSum
from peermean.protocol.phases.audit.participant import AuditParticipant
from peermean.protocol.phases.opening.phase import Opening
from peermean.protocol.phases.opening.value_fetcher import MAX_FETCHES, ValueFetcher


class Audit:
    """The session registers `steps` at once, and `participant` after `start`."""

    auditor_class: type[Auditor] = Auditor
    participant_class: type[AuditParticipant] = AuditParticipant

    def __init__(
        self,
        context: Context,
        opening: Opening,
        on_sum: Callable[[CertifiedSum, FieldVector], None],
        on_wrong_result: Callable[[tuple[int, ...], FieldMatrix], None],
    ) -> None:
        self._context = context
        self.participant = self.participant_class(context, opening, on_sum)
        self.auditor = self.auditor_class(context, on_wrong_result, self.participant.has_attempts)
        self.steps: tuple[Step, ...] = (self.auditor, self.auditor.collector)

    def start(self, manifest: Manifest) -> None:
        fetcher = ValueFetcher(self._context, manifest, range(1, MAX_FETCHES))
        self.participant.start(manifest, fetcher)
        self.auditor.start(manifest, fetcher)

    def stop(self) -> None:
        """Stop auditing. The participant keeps serving the certified sum."""
        self.auditor.stop()

    def handle_value(self, vertex: int) -> None:
        self.participant.handle_value(vertex)

    def handle_mixing_result(self, result: FieldVector) -> None:
        self.participant.handle_mixing_result(result)
        self.auditor.handle_mixing_result(result)
