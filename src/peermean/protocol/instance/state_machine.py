"""One running instance: the order of its phases, and the delivery of messages to them."""

from collections.abc import Callable, Sequence

import numpy as np

from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.quorum import encode_bitmap
from peermean.protocol.core.slots import compute_consensus_id
from peermean.protocol.core.timeouts import SOURCE_ROUND_TRIPS
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.endpoint import Endpoint
from peermean.protocol.instance.results import SessionOpening
from peermean.protocol.instance.session_part import Batch, SessionPart
from peermean.protocol.instance.transitions import Event, Phase, get_next_phase
from peermean.protocol.manifest.mixing_graph import get_mixing_graph
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.phase import ManifestAgreement
from peermean.protocol.phases.audit.phase import Audit
from peermean.protocol.phases.certification.messages import ResultCertificate
from peermean.protocol.phases.certification.phase import Certification
from peermean.protocol.phases.composition.messages import Composition
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.protocol.phases.lane_opening.phase import LaneOpening
from peermean.protocol.phases.mixing.phase import Mixing
from peermean.protocol.phases.opening.phase import Opening
from peermean.protocol.phases.prices.phase import PriceAgreement
from peermean.protocol.services import Services
from peermean.statistics.plan import PassTotals
from peermean.statistics.submission import Submission


class Instance(Endpoint):
    """Adds the vectors of `parts`, through the phases in `transitions`. Its slot decides the manifest.

    A member that restarts runs the same sequence again on what it stored and what its peers resend.
    """

    context_class = InstanceContext
    contribution_class = Contribution
    agreement_class = ManifestAgreement
    opening_class = Opening
    mixing_class = Mixing
    audit_class = Audit
    lane_opening_class = LaneOpening
    price_agreement_class = PriceAgreement
    certification_class = Certification

    def __init__(
        self,
        services: Services,
        slot_number: int,
        composition: Composition,
        batch: Batch,
        on_result: Callable[[Sequence[SessionPart], ResultCertificate], None],
    ) -> None:
        layout = batch.layout
        instance_id = composition.compute_instance_id(compute_consensus_id(services.roster, slot_number))
        context = self.context_class(services, slot_number, instance_id, self.dispatch, layout)
        context.is_retry = composition.is_retry
        super().__init__(context)
        self.batch, self.parts = batch, batch.parts
        self.phase = Phase.CONTRIBUTION
        self.phase_started_at_seconds = services.host.get_unix_seconds()
        self.price_decision: Decision | None = None
        self._services = services
        self._on_result = on_result
        self.contribution = self.contribution_class(context, self._handle_report)
        self.agreement = self.agreement_class(context, self.contribution)
        self.opening = self.opening_class(context, self.contribution.records)
        self.audit = self.audit_class(context, self.opening)
        self.lane_opening = self.lane_opening_class(context, self.contribution.records, self.audit)
        self.mixing = self.mixing_class(context, self.audit, self.lane_opening, self._handle_totals)
        self.agreement.on_proposal = self.mixing.open_links
        self.certification = self.certification_class(context, self._finish_if_certified)
        self._add_steps(*self.contribution.steps, *self.agreement.steps, self.opening, self.lane_opening)
        self._add_steps(self.audit, self.mixing)
        self._add_steps(*self.certification.steps)
        self.price_agreement = None
        if layout.needs_price_agreement:
            self.price_agreement = self.price_agreement_class(context, self._handle_prices)
            self._add_steps(*self.price_agreement.consensus.steps)
        context.call_soon(self._offer_key)
        self._opened_parts: list[SessionPart] = []
        self.manifest: Manifest
        self._totals: PassTotals

    def contribute(self, submissions: Sequence[Submission | None]) -> None:
        if self.phase is Phase.CONTRIBUTION:
            self.contribution.start(submissions)

    def resume_without_contributing(self) -> None:
        if self.phase is Phase.CONTRIBUTION:
            self.contribution.resume()

    def open_sessions(self, manifest: Manifest) -> None:
        """Run the remaining phases, now that `manifest` is decided for this composition."""
        self.manifest = manifest
        self._apply_event(Event.MANIFEST_DECIDED)
        self.agreement.stop(manifest)
        self.contribution.stop()
        self.context.layout.circuit.release_constraints()
        self.contribution.backups.restore_roles(manifest)
        graph = get_mixing_graph(manifest)
        for step in (self.opening, self.audit, self.lane_opening, self.mixing):
            step.start(manifest, graph)

    def mark_finished(self) -> None:
        """Note that the result is stored, whether it came from this instance or from a peer."""
        self._apply_event(Event.RESULT_STORED)
        self.mixing.stop()
        self.contribution.stop()

    def _offer_key(self) -> None:
        """Send it to the mask issuers and all within two hops, so that their secrets need not wait."""
        context = self.context
        roster, own_index = context.roster, context.own_index
        peers = [*(roster.mask_issuers[own_index] if context.is_retry else context.neighbors)]
        peers += (peer for neighbor in context.neighbors for peer in roster.neighbors[neighbor])
        is_listening = roster.members[own_index].address is not None
        context.ephemeral_keys.offer_key(
            peer for peer in peers if peer != own_index and (is_listening or roster.members[peer].address)
        )

    def _apply_event(self, event: Event) -> bool:
        """Enter the phase that follows `event`. Return False if the event is obsolete in this phase."""
        next_phase = get_next_phase(self.phase, event)
        if next_phase is None:
            return False
        now_seconds = self._services.host.get_unix_seconds()
        elapsed_milliseconds = round(1000 * (now_seconds - self.phase_started_at_seconds))
        self._services.counters[f"milliseconds_in_{self.phase}"] += elapsed_milliseconds
        self.phase, self.phase_started_at_seconds = next_phase, now_seconds
        return True

    def _handle_report(self) -> None:
        if self._apply_event(Event.ENTRY_REPORTED):
            # The neighbors' last requests go first.
            self.context.call_after_round_trips(SOURCE_ROUND_TRIPS, self.opening.prepare_values)
        self.agreement.submit_report()

    def _handle_totals(self, totals: PassTotals) -> None:
        self._totals = totals
        self._services.counters["bypassed_claims"] += self.audit.bypass_count
        if self.price_agreement is None:
            self._certify_openings()
        elif self._apply_event(Event.SOLVER_NEEDED):
            totals = self.context.layout.extract_totals(0, totals.total, totals.opened_groups)
            self.price_agreement.start(totals.total, totals.opened_groups)

    def _handle_prices(self, decision: Decision) -> None:
        self.price_decision = decision
        self._certify_openings()

    def _certify_openings(self) -> None:
        manifest = self.manifest
        if self._apply_event(Event.TOTALS_COMPLETED):
            for index in np.flatnonzero(manifest.get_opened_sessions(len(self.parts))).tolist():
                self._add_opening(index, self.parts[index])
                self._opened_parts.append(self.parts[index])
            digests = tuple(part.progress.compute_digest() for part in self._opened_parts)
            self.certification.start(digests, manifest.coordinator, manifest.entry_mask)
            self._finish_if_certified()

    def _add_opening(self, session_index: int, part: SessionPart) -> None:
        manifest, batch_totals = self.manifest, self._totals
        totals = self.context.layout.extract_totals(
            session_index, batch_totals.total, batch_totals.opened_groups
        )
        opening = SessionOpening(
            self.context.instance_id,
            encode_bitmap(manifest.get_counted_mask(session_index)),
            tuple(manifest.get_exclusions(session_index).items()),
            totals.encode_total(part.opening_layout.position_groups),
            encode_bitmap(totals.opened_groups),
            b"" if self.price_decision is None else self.price_decision.value,
            session_index,
        )
        part.add_opening(opening)

    def _finish_if_certified(self) -> None:
        """A member whose results differ from the certified ones, or come later, fetches them instead."""
        certificate = self.certification.certificate
        if certificate and self.phase is not Phase.FINISHED:
            self._on_result(self._opened_parts, certificate)
