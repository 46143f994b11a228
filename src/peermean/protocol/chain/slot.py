"""One slot on one member: its composition, its consensus, and the instance that its decision needs.

A member deals on the first composition that it receives. If the decision names another, or arrives first, the
member starts an instance for the decided one, in which it opens, mixes, audits and signs like any other.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property, partial

from peermean.protocol.chain.checkpoint import ChainRecord
from peermean.protocol.chain.eligibility import Eligibility
from peermean.protocol.chain.parts import PartLoader
from peermean.protocol.chain.queue import SessionQueue
from peermean.protocol.chain.rules import SlotRules, decode_chain_record
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.slots import compute_consensus_id
from peermean.protocol.core.timeouts import (
    MAX_IN_SLOT_GRACE_SECONDS,
    MAX_TIMEOUT_DOUBLINGS,
    PROPOSAL_ROUND_TRIPS,
)
from peermean.protocol.instance.endpoint import Endpoint
from peermean.protocol.instance.results import SessionProgress
from peermean.protocol.instance.router import FrameRouter
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.subject import SlotAgreement
from peermean.protocol.phases.certification.messages import ResultCertificate
from peermean.protocol.phases.certification.phase import Certification
from peermean.protocol.phases.composition.messages import Composition
from peermean.protocol.phases.composition.phase import CompositionExchange
from peermean.protocol.services import Services
from peermean.protocol.sessions.guest_waivers import has_guest_waiver
from peermean.protocol.sessions.registry import Registry
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.protocol.status import Observation
from peermean.statistics.submission import Submission
from peermean.statistics.validation import exposes_highest_cost
from peermean.statistics.versions import FORMAT_VERSION

FinishCallback = Callable[[SessionProgress, SessionPart | None, ResultCertificate], None]
"""Stores a session's outcome. A refused session has no part."""


@dataclass(frozen=True)
class SlotEnvironment:
    """What all slots of one chain share."""

    services: Services
    registry: Registry
    submissions: SubmissionStore
    parts: PartLoader
    queue: SessionQueue
    router: FrameRouter
    instance_class: type[Instance]
    on_decision: Callable[[int, Decision, Manifest], None]
    on_finish: FinishCallback


@dataclass(frozen=True)
class SlotDecision:
    decision: Decision
    manifest: Manifest
    record: ChainRecord
    opened_ids: list[bytes]

    @cached_property
    def consumed_ids(self) -> list[bytes]:
        return [*self.opened_ids, *(session_id for session_id, _ in self.record.refusals)]


class Slot(Endpoint):
    exchange_class = CompositionExchange
    agreement_class = SlotAgreement

    def __init__(self, environment: SlotEnvironment, number: int, eligibility: Eligibility) -> None:
        """`eligibility` has the checkpoint before the slot, unless `apply_decision` follows at once."""
        services = environment.services
        consensus_id = compute_consensus_id(services.roster, number)
        super().__init__(
            environment.instance_class.context_class(services, number, consensus_id, self.dispatch)
        )
        self.number = number
        self.decided: SlotDecision | None = None
        self.instance: Instance | None = None
        self._environment = environment
        self._eligibility = eligibility
        choose_composition = partial(environment.queue.choose_composition, eligibility)
        self.exchange = self.exchange_class(self.context, choose_composition, self.update_state)
        self.rules = SlotRules(
            self.context,
            environment.services.host,
            environment.registry,
            eligibility,
            environment.queue.get_grace_period,
            is_resumed=bool(self.exchange.proposals),
        )
        self.agreement = self.agreement_class(
            self.context, self.rules, partial(environment.on_decision, number)
        )
        self._certification = Certification(self.context, self._finish_refusals)
        self._add_steps(*self.exchange.steps, *self.agreement.consensus.steps, *self._certification.steps)
        self._refusals: list[SessionProgress] = []
        self._awaited_composition: Composition | None = None
        self._has_contributed = False

    @property
    def composition(self) -> Composition:
        """The decided one, or else the one on which this member deals."""
        return self.decided.record.composition if self.decided else self.exchange.composition or Composition()

    @property
    def session_ids(self) -> list[bytes]:
        """The sessions that this slot has consumed, or may yet consume."""
        return self.decided.consumed_ids if self.decided else self.composition.session_ids

    @property
    def observations(self) -> list[Observation]:
        return [*self.context.observations, *(self.instance.context.observations if self.instance else ())]

    def describe_delay(self) -> str | None:
        """The composition's clock is overdue in every attempt that stays open for absent members."""
        if not any(period.return_timeout_seconds for period in self.rules.grace_periods.values()):
            return super().describe_delay()
        reasons = (step.describe_delay() for step in self._steps if step is not self.exchange.clock)
        return next(filter(None, reasons), None)

    def update_state(self) -> None:
        """Take every step that has become possible. It is idempotent."""
        if self.decided is not None:
            if (
                self.instance is None
                and self._has_unfinished_opening()
                and (instance := self._start_instance())
            ):
                instance.open_sessions(self.decided.manifest)
        elif self.exchange.composition is not None:
            self.agreement.consensus.start()
            if self.exchange.is_disputed or self.composition.is_frozen or not self.composition.participants:
                self.agreement.handle_dispute()
            if (
                self.instance is None
                and not self.agreement.is_disputed
                and (instance := self._start_instance())
            ):
                self.rules.set_composition(self.composition, instance.parts)
                self._start_grace_period(instance)
                self.agreement.attach_agreement(instance.agreement)
            self._contribute_once()
            self.agreement.repeat_validation()

    def apply_decision(self, decision: Decision, manifest: Manifest) -> SlotDecision:
        record = decode_chain_record(manifest)
        session_ids = record.composition.session_ids
        is_opened = manifest.get_opened_sessions(len(session_ids))
        opened_ids = [session_id for index, session_id in enumerate(session_ids) if is_opened[index]]
        self.decided = SlotDecision(decision, manifest, record, opened_ids)
        self.exchange.clock.stop()
        self.agreement.consensus.adopt_decision(decision)
        if self.instance and opened_ids and self.instance.context.instance_id == manifest.columns.instance_id:
            self.instance.open_sessions(manifest)
        elif self.instance:
            if not opened_ids and not self.agreement.is_disputed:
                self._environment.parts.unopened_batch = self.instance.batch
            self._end_instance()
        if record.refusals:
            self._refusals = [
                SessionProgress(session_id, b"", b"", 0, refusal=reason, format_version=FORMAT_VERSION)
                for session_id, reason in record.refusals
            ]
            digests = tuple(item.compute_digest() for item in self._refusals)
            self._certification.start(digests, manifest.coordinator, manifest.entry_mask)
            self.context.call_soon(self._finish_refusals)
        self.context.call_soon(self.update_state)
        return self.decided

    def mark_finished(self) -> None:
        if self.instance is not None:
            self.instance.mark_finished()

    def stop(self) -> None:
        """Cancel every callback. The stored votes and shares remain, until the chain erases them."""
        self._end_instance()
        self._environment.router.remove_endpoint(self)

    def _has_unfinished_opening(self) -> bool:
        opened_ids = self.decided.opened_ids if self.decided else []
        return not all(map(self._environment.registry.is_finished, opened_ids))

    def _start_instance(self) -> Instance | None:
        environment, composition = self._environment, self.composition
        if not self._can_start(composition):
            if composition != self._awaited_composition:
                self._awaited_composition = composition
                self._request_sources(composition)
            return None
        for session_id in composition.session_ids:
            environment.registry.mark_closed(session_id)  # A clock that is set back must not reopen it.
        batch = environment.parts.take_batch(composition)
        if batch is None:
            self.agreement.handle_dispute()
            return None
        self.instance = environment.instance_class(
            environment.services, self.number, composition, batch, self._finish_parts
        )
        doubling_count = max(self._eligibility.checkpoint.retry_count - 1, 0)
        self.instance.context.timeout_factor = 2 ** min(doubling_count, MAX_TIMEOUT_DOUBLINGS)
        self.context.upload_seconds = self.instance.context.upload_seconds  # The coordinator deals too.
        environment.router.add_endpoint(self.instance)
        return self.instance

    def _can_start(self, composition: Composition) -> bool:
        """An owner can change an input until the close, so a member deals only on closed sessions."""
        records = map(self._environment.registry.read_required_record, composition.session_ids)
        return self._environment.parts.has_sources(composition) and (
            self.decided is not None or all(map(self._eligibility.may_deal, records))
        )

    def _request_sources(self, composition: Composition) -> None:
        def handle_timeout() -> None:
            if composition == self.composition and not self._can_start(composition):
                self.agreement.handle_instance_timeout()
                self._request_sources(composition)

        self._environment.parts.request_histories(composition)
        self.context.call_after_round_trips(PROPOSAL_ROUND_TRIPS, handle_timeout)

    def _start_grace_period(self, instance: Instance) -> None:
        periods = self.rules.grace_periods.values()
        grace_seconds = max(period.in_slot_seconds for period in periods)
        if self.rules.is_resumed:  # Others may be restarting too, and only they still have their entries.
            grace_seconds = max(grace_seconds, MAX_IN_SLOT_GRACE_SECONDS)
        # An attempt in the extension may be the last, so it also awaits slow members that appear down.
        closed_seconds = min(0.0 if period.is_extended else period.attempt_seconds for period in periods)
        instance.agreement.collector.start_grace_period(grace_seconds, closed_seconds)
        instance.agreement.collector.await_returning_members(
            min(period.return_timeout_seconds for period in periods),
            partial(self._environment.queue.has_other_work, self._eligibility, self.rules.grace_periods),
        )

    def _contribute_once(self) -> None:
        """Deal once the disk and the period locks have been checked. A stored entry needs no check."""
        instance = self.instance
        if instance is None or self._has_contributed:
            return
        environment = self._environment
        records = map(environment.registry.read_required_record, self.composition.session_ids)
        is_checked = environment.services.rollback_detector.is_ready and not any(
            map(environment.submissions.has_provisional_conflict, records)
        )
        self._has_contributed = is_checked or instance.contribution.has_stored_entry
        if instance.contribution.has_stored_entry or (is_checked and self.context.is_state_lost):
            instance.resume_without_contributing()
        elif is_checked:
            submissions = list(map(self._read_submission, self.composition.session_ids, instance.parts))
            instance.contribution.search.waived_indexes = {
                index
                for index, session_id in enumerate(self.composition.session_ids)
                if submissions[index] is not None and has_guest_waiver(environment.services.host, session_id)
            }
            if any(submission is not None for submission in submissions):
                detector = environment.services.rollback_detector
                instance.contribution.search.awaits_neighbor_witnesses = detector.is_replacement_unwitnessed
            instance.contribute(submissions)

    def _read_submission(self, session_id: bytes, part: SessionPart) -> Submission | None:
        submissions = self._environment.submissions
        record = self._environment.registry.read_required_record(session_id)
        conflict = submissions.find_late_conflict(record)
        description = f"withheld its submission, because session {conflict} has the same topic and period"
        if record.has_input and exposes_highest_cost(part.plan.spec):  # Release 0.3.0 accepted such an input.
            description = f"withheld its submission, because session {session_id.hex()} would expose a cost"
        elif conflict is None:
            try:
                return submissions.read_submission(record)
            except ValueError as error:
                description = f"withheld its submission to session {session_id.hex()}: {error}"
        self.context.record_observation(self.context.own_index, description)
        return None

    def _end_instance(self) -> None:
        if self.instance is not None:
            self.context.observations = self.observations
            self._environment.router.remove_endpoint(self.instance)
            self._environment.services.counters["ended_instances"] += 1
            self.instance = self.agreement.agreement = None

    def _finish_parts(self, parts: Sequence[SessionPart], certificate: ResultCertificate) -> None:
        for part in parts:
            self._environment.on_finish(part.progress, part, certificate)

    def _finish_refusals(self) -> None:
        if certificate := self._certification.certificate:
            for progress in self._refusals:
                self._environment.on_finish(progress, None, certificate)
