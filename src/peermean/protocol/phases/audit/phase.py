"""The audit as the session sees it: every member is a participant, and may become an auditor."""

from collections.abc import Callable, Mapping

from peermean.crypto.field import FieldVector
from peermean.protocol.core.step import Context, Step
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.auditor import Auditor
from peermean.protocol.phases.audit.messages import CertifiedSum
from peermean.protocol.phases.audit.participant import AuditParticipant
from peermean.protocol.phases.opening.phase import Opening


class Audit:
    """The session registers `steps` at once, and `participant` after `start`."""

    auditor_class: type[Auditor] = Auditor
    participant_class: type[AuditParticipant] = AuditParticipant

    def __init__(
        self,
        context: Context,
        opening: Opening,
        on_sum: Callable[[CertifiedSum, FieldVector], None],
        on_direct_sum: Callable[[Mapping[int, FieldVector], FieldVector], None],
    ) -> None:
        self.participant = self.participant_class(context, opening, on_sum)
        self.auditor = self.auditor_class(context, on_direct_sum, self.participant.has_attempts)
        self.steps: tuple[Step, ...] = (self.auditor, self.auditor.collector)

    def start(self, manifest: Manifest) -> None:
        self.participant.start(manifest)
        self.auditor.start(manifest)

    def stop(self) -> None:
        """Stop auditing. The participant keeps serving the certified sum."""
        self.auditor.stop()

    def handle_value(self, vertex: int) -> None:
        self.participant.handle_value(vertex)

    def handle_mixing_result(self, result: FieldVector) -> None:
        self.participant.handle_mixing_result(result)
        self.auditor.handle_mixing_result(result)
