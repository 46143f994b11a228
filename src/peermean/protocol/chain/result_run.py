"""The last steps of some sessions of a slot: the agreement on linked prices, and the result certificate."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.slots import compute_consensus_id
from peermean.protocol.instance.certificate import ResultCertificate
from peermean.protocol.instance.certification import Certification
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.endpoint import Endpoint
from peermean.protocol.instance.price_agreement import PriceAgreement
from peermean.protocol.instance.results import SessionProgress
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.services import Services

ResultCallback = Callable[[SessionProgress, SessionPart | None, ResultCertificate], None]
"""Stores a session's outcome. A refused session has no part."""


class ResultRun(Endpoint):
    """Certifies `session_ids` together. Their manifest fixes the results, so runs may share sessions."""

    def __init__(
        self,
        services: Services,
        slot_number: int,
        first_collector: int,
        on_result: ResultCallback,
        session_ids: Sequence[bytes],
    ) -> None:
        consensus_id = compute_consensus_id(services.roster, slot_number)
        instance_id = consensus_id + compute_digest("result run", consensus_id, tuple(session_ids))
        super().__init__(InstanceContext(services, slot_number, instance_id, self.dispatch))
        self.session_ids = session_ids
        self.results: dict[bytes, tuple[SessionProgress, SessionPart | None]] = {}
        self.certification = Certification(self.context, self._finish_if_certified)
        self._first_collector = first_collector
        self._on_result = on_result
        self._add_steps(*self.certification.steps)

    def add_part(self, part: SessionPart) -> None:
        """Take a session that has its opened sum."""
        self.add_result(part.progress, part)

    def add_result(self, progress: SessionProgress, part: SessionPart | None) -> None:
        self.results[progress.session_id] = progress, part
        if len(self.results) == len(self.session_ids):
            digests = tuple(self.results[session_id][0].compute_digest() for session_id in self.session_ids)
            self.certification.start(digests, self._first_collector)
            self.context.call_soon(self._finish_if_certified)

    def _finish_if_certified(self) -> None:
        if certificate := self.certification.certificate:
            for progress, part in self.results.values():
                self._on_result(progress, part, certificate)


class PricedResultRun(ResultRun):
    """The run of one session with linked prices. No other run may have that session."""

    def __init__(
        self,
        services: Services,
        slot_number: int,
        first_collector: int,
        on_result: ResultCallback,
        part: SessionPart,
    ) -> None:
        super().__init__(services, slot_number, first_collector, on_result, [part.progress.session_id])
        self.price_agreement = PriceAgreement(self.context, part.layout, self._handle_prices)
        self._part = part
        self._add_steps(*self.price_agreement.consensus.steps)

    def add_part(self, part: SessionPart) -> None:
        self._part, totals = part, part.totals
        self.price_agreement.start(totals.total, totals.opened_groups)

    def _handle_prices(self, decision: Decision) -> None:
        self._part.add_opening(replace(self._part.opening, prices=decision.value))
        super().add_part(self._part)
