"""One running instance: the order of its phases, and the delivery of messages to them."""

import operator
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import partial, reduce
from typing import Any

import msgspec
import numpy as np

from peermean.crypto.field import FieldVector, encode_vector
from peermean.decoding import decode_peer_data
from peermean.protocol.consensus import messages as consensus_messages
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.frames import (
    Direct,
    Gossip,
    GossipOffer,
    GossipRequest,
    InstanceFrame,
    Poll,
    Relayed,
)
from peermean.protocol.core.quorum import encode_bitmap
from peermean.protocol.core.step import Message, Step
from peermean.protocol.delivery.early_messages import EarlyMessageBuffer
from peermean.protocol.instance.composition import (
    MAX_ATTEMPTS_WITH_FEW_INPUTS,
    InstanceKey,
    SessionPart,
    compute_instance_id,
)
from peermean.protocol.instance.context import InstanceContext, Services
from peermean.protocol.instance.results import InstanceResult, SessionOpening, SessionProgress
from peermean.protocol.instance.transitions import Event, Phase, get_next_phase
from peermean.protocol.liveness.rollback_detector import SequenceSpans
from peermean.protocol.manifest.model import CANCELLATION_REASON, Manifest
from peermean.protocol.phases.agreement import messages as agreement_messages
from peermean.protocol.phases.agreement.messages import CertificateSet, Report
from peermean.protocol.phases.agreement.phase import ManifestAgreement
from peermean.protocol.phases.audit import messages as audit_messages
from peermean.protocol.phases.audit.messages import CertifiedSum
from peermean.protocol.phases.audit.phase import Audit
from peermean.protocol.phases.blame import messages as blame_messages
from peermean.protocol.phases.blame.phase import Blame
from peermean.protocol.phases.certification import messages as certification_messages
from peermean.protocol.phases.certification.phase import Certification
from peermean.protocol.phases.contribution import messages as contribution_messages
from peermean.protocol.phases.contribution.messages import Abstention, MaskOffer
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.protocol.phases.lane_opening import messages as lane_opening_messages
from peermean.protocol.phases.lane_opening.phase import LaneOpening
from peermean.protocol.phases.mixing import messages as mixing_messages
from peermean.protocol.phases.mixing.phase import Mixing
from peermean.protocol.phases.opening import messages as opening_messages
from peermean.protocol.phases.opening.phase import Opening
from peermean.protocol.phases.prices import messages as prices_messages
from peermean.protocol.phases.prices.phase import PriceAgreement
from peermean.statistics.plan import PassTotals
from peermean.statistics.submission import Submission

_MESSAGE_MODULES = (
    contribution_messages,
    agreement_messages,
    opening_messages,
    mixing_messages,
    audit_messages,
    blame_messages,
    lane_opening_messages,
    prices_messages,
    certification_messages,
)
MESSAGE_TYPES: tuple[type[Message], ...] = tuple(
    dict.fromkeys(kind for module in _MESSAGE_MODULES for kind in module.MESSAGE_TYPES)
)
MAX_RESENDS_PER_PEER = 16
MAX_EARLY_MESSAGES_PER_PEER = 32

_MESSAGE_FRAMES = (Direct, Relayed)
_SHARED_TYPES = (*consensus_messages.MESSAGE_TYPES, *certification_messages.MESSAGE_TYPES)
"""The messages that do not depend on the composition."""

_message_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(
    reduce(operator.or_, MESSAGE_TYPES)
)


def decode_message(body: msgspec.Raw | bytes) -> Message:
    return decode_peer_data(body, _message_decoder, "message")


class Instance:
    """Adds up the vectors of `parts`, through the phases in `transitions`.

    A member that restarts runs the same sequence again on what it stored and what its peers resend.
    """

    context_class = InstanceContext
    contribution_class = Contribution
    agreement_class = ManifestAgreement
    opening_class = Opening
    mixing_class = Mixing
    blame_class = Blame
    audit_class = Audit
    lane_opening_class = LaneOpening
    price_agreement_class = PriceAgreement
    certification_class = Certification

    def __init__(
        self,
        services: Services,
        key: InstanceKey,
        parts: Sequence[SessionPart],
        spans: SequenceSpans,
        priority: int,
        on_result: Callable[[InstanceResult], None],
    ) -> None:
        self.key = key
        self.parts = parts
        self.phase = Phase.CONTRIBUTION
        self.phase_started_at_seconds = services.host.get_unix_seconds()
        self.failure_reason: str | None = None
        """Why this instance left a session unchanged."""
        self.decision: Decision | None = None
        self.price_decision: Decision | None = None
        self.certified_sum: CertifiedSum | None = None
        self._services = services
        self._on_result = on_result
        layout = BatchLayout([part.layout for part in parts], [part.input_rule for part in parts])
        _ = layout.circuit.constraint_system  # Compiled at once, because that frees most of the layout.
        instance_id = compute_instance_id(key.compute_consensus_id(services.roster), parts)
        context = self.context = self.context_class(
            services, key, instance_id, spans, layout, priority, self.dispatch
        )
        context.is_retry = key.instance_index > 0
        self.contribution = self.contribution_class(context, self._handle_report)
        self.agreement = self.agreement_class(context, self.contribution, self._handle_decision)
        self.opening = self.opening_class(context, self.contribution.records, self._handle_value)
        self.mixing = self.mixing_class(context, self.opening.get_value, self._handle_mixing_result)
        self.blame = self.blame_class(context, self.mixing)
        self.audit = self.audit_class(
            context, self.opening, self._handle_certified_sum, self.blame.start_trace
        )
        self.lane_opening = self.lane_opening_class(context, self.contribution.records, self._handle_totals)
        self.certification = self.certification_class(context, self._finish_if_certified)
        self._steps: list[Step] = []
        self._handlers: defaultdict[type[Message], list[Callable[[int, Any], None]]] = defaultdict(list)
        self._add_steps(*self.contribution.steps, *self.agreement.steps, self.opening, self.lane_opening)
        self._add_steps(self.mixing, self.blame, *self.audit.steps)
        self._add_steps(*self.certification.steps)
        self.price_agreement = None
        if layout.needs_price_agreement:
            self.price_agreement = self.price_agreement_class(context, self._handle_prices)
            self._add_steps(*self.price_agreement.consensus.steps)
        self._early_messages: EarlyMessageBuffer[Message] = EarlyMessageBuffer(MAX_EARLY_MESSAGES_PER_PEER)
        self._differing_neighbors: set[int] = set()
        self._resend_counts: Counter[int] = Counter()
        self._is_peer_change_queued = False
        self._advanced_sessions: list[SessionProgress] = []
        self._manifest: Manifest
        self._totals: PassTotals

    def start(self) -> None:
        self.agreement.start()

    def contribute(self, submissions: Sequence[Submission | None]) -> None:
        if self.phase is Phase.CONTRIBUTION:
            self.contribution.start(submissions)

    def resume_without_contributing(self) -> None:
        if self.phase is Phase.CONTRIBUTION:
            self.contribution.resume()

    def mark_finished(self) -> None:
        """Note that the result is stored, whether it came from this instance or from a peer."""
        self._apply_event(Event.RESULT_STORED)
        self.contribution.stop()

    def handle_frame(self, peer: int, frame: InstanceFrame | Relayed) -> None:
        if self.phase is Phase.MIXING:
            self._services.failure_detector.expect_frames(self.mixing.list_awaited_peers)
        broadcaster = self.context.broadcaster
        if isinstance(frame, _MESSAGE_FRAMES):
            self._dispatch_body(peer, frame)
        elif isinstance(frame, Gossip):
            if broadcaster.accept_gossip(peer, frame):
                self._dispatch_body(peer, frame)
        elif isinstance(frame, GossipOffer):
            broadcaster.handle_offer(peer, frame)
        elif isinstance(frame, GossipRequest):
            broadcaster.handle_request(peer, frame)
        elif isinstance(frame, Poll):
            self.context.handle_poll(peer)
        elif self._resend_counts[peer] < MAX_RESENDS_PER_PEER:
            self._resend_counts[peer] += 1
            self.context.outbox.rewind(peer)
            self.context.outbox.flush(peer)

    def dispatch(self, sender: int, message: Message) -> None:
        handlers = self._handlers.get(type(message))
        if handlers is not None:
            for handler in handlers:
                handler(sender, message)
        else:
            self._early_messages.add_message(sender, message)

    def handle_peer_change(self, peer: int) -> None:
        self.context.outbox.flush(peer)
        if not self._is_peer_change_queued:
            self._is_peer_change_queued = True
            self.context.call_soon(self._notify_peer_change)

    def describe_delay(self) -> str | None:
        return next(filter(None, (step.describe_delay() for step in self._steps)), None)

    def _dispatch_body(self, sender: int, frame: Direct | Relayed | Gossip) -> None:
        message = decode_message(frame.body)
        if frame.instance_id == self.context.instance_id or isinstance(message, _SHARED_TYPES):
            self.dispatch(sender, message)
        # A member with another composition counts as one that is present and contributes nothing.
        elif isinstance(message, MaskOffer | Abstention):
            self.dispatch(sender, Abstention())
            self._record_differing_neighbor(sender)
        elif isinstance(message, Report):
            self.agreement.differing_members.add(sender)
            self.dispatch(sender, Report(None, (b"",) * len(message.attestations), CertificateSet(), (), ()))

    def _record_differing_neighbor(self, peer: int) -> None:
        """Report at once if too few neighbors remain to certify an entry, so that no coordinator waits."""
        self._differing_neighbors.add(peer)
        if len(set(self.context.neighbors) - self._differing_neighbors) < RECEIPT_THRESHOLD:
            self.agreement.submit_report()

    def _notify_peer_change(self) -> None:
        self._is_peer_change_queued = False
        self.context.broadcaster.handle_peer_change()
        for step in list(self._steps):
            step.handle_peer_change()

    def _add_steps(self, *steps: Step) -> None:
        self._steps.extend(steps)
        for step in steps:
            for message_type, handler in step.get_handlers().items():
                self._handlers[message_type].append(handler)

    def _deliver_early_messages(self) -> None:
        for sender, message in self._early_messages.pop_messages():
            self.context.call_soon(partial(self.dispatch, sender, message))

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
        self._apply_event(Event.ENTRY_REPORTED)
        self.agreement.submit_report()

    def _handle_decision(self, decision: Decision) -> None:
        manifest = self.agreement.manifest
        assert manifest is not None
        self.decision, self._manifest = decision, manifest
        self.contribution.stop()
        self.context.layout.circuit.release_constraints()
        if manifest.refusal is not None:
            self.failure_reason = manifest.refusal
            # These depend on the decision alone, so members with different compositions certify the same.
            self._advanced_sessions = [
                SessionProgress(item.session_id, b"", b"", 0, refusal=CANCELLATION_REASON)
                for item in manifest.cancellations
            ]
            self._certify_parts(Event.NOTHING_OPENED)
        elif manifest.columns.instance_id != self.context.instance_id:
            self._apply_event(Event.NOTHING_OPENED)
        elif not manifest.find_viable_sessions(self.context.layout.input_rules).any():
            self._advance_parts(Event.NOTHING_OPENED)
        elif self._apply_event(Event.MANIFEST_DECIDED):
            self.context.watched_peers.clear()
            self._add_steps(self.audit.participant)
            self._deliver_early_messages()
            self.contribution.backups.restore_roles(manifest)
            self.audit.start(manifest)
            self.mixing.start(manifest)
            self.opening.start(manifest)
            self.lane_opening.start(manifest)

    def _is_shortfall_final(self, session_index: int, minimum: int) -> bool:
        """Return whether to refuse a session with too few inputs, instead of retrying it."""
        roster, manifest = self.context.roster, self._manifest
        max_input_count = manifest.count_inputs(session_index) + roster.member_count - manifest.entry_count
        attempt_count = self.key.instance_index + 1
        return max_input_count < minimum or attempt_count >= MAX_ATTEMPTS_WITH_FEW_INPUTS

    def _handle_value(self, vertex: int) -> None:
        self.mixing.handle_value(vertex)
        self.audit.handle_value(vertex)

    def _handle_mixing_result(self, result: FieldVector) -> None:
        if self._apply_event(Event.MIXED):
            self.audit.handle_mixing_result(result)

    def _handle_certified_sum(self, certified: CertifiedSum, masked_sum: FieldVector) -> None:
        self._apply_event(Event.SUM_CERTIFIED)
        self.certified_sum = certified
        mixing_result = self.mixing.result
        if mixing_result is not None and np.array_equal(mixing_result, masked_sum):
            self.context.call_soon(self.mixing.stop)  # After any accusation that `blame` has queued.
        elif mixing_result is not None:
            self._services.counters["wrong_mixing_results"] += 1
        self.audit.stop()
        self.blame.handle_certified_sum(masked_sum)
        self.lane_opening.handle_certified_sum(masked_sum)

    def _handle_totals(self, totals: PassTotals) -> None:
        self._totals = totals
        if self.price_agreement is None:
            self._advance_parts(Event.PASS_COMPLETED)
        elif self._apply_event(Event.SOLVER_NEEDED):
            totals = self.context.layout.extract_totals(0, totals.total, totals.opened_groups)
            self.price_agreement.start(totals.total, totals.opened_groups)

    def _handle_prices(self, decision: Decision) -> None:
        self.price_decision = decision
        self._advance_parts(Event.PASS_COMPLETED)

    def _advance_parts(self, event: Event) -> None:
        """Add its opening to each viable session. Refuse each other one, or leave it unchanged."""
        manifest, rules = self._manifest, self.context.layout.input_rules
        is_viable = manifest.find_viable_sessions(rules)
        for index, part in enumerate(self.parts):
            minimum = manifest.get_min_input_count(rules[index])
            if is_viable[index]:
                self._add_opening(index, part)
            elif self._is_shortfall_final(index, minimum):
                part.refuse_session(manifest.describe_shortfall(index, minimum))
            else:
                self.failure_reason = manifest.describe_shortfall(index, minimum)
            self._advanced_sessions.append(part.progress)
        self._certify_parts(event)

    def _add_opening(self, session_index: int, part: SessionPart) -> None:
        manifest, batch_totals = self._manifest, self._totals
        totals = self.context.layout.extract_totals(
            session_index, batch_totals.total, batch_totals.opened_groups
        )
        opening = SessionOpening(
            self.context.instance_id,
            encode_bitmap(manifest.get_counted_mask(session_index)),
            tuple(manifest.get_exclusions(session_index).items()),
            encode_vector(totals.total),
            encode_bitmap(totals.opened_groups),
            b"" if self.price_decision is None else self.price_decision.value,
            session_index,
        )
        part.add_opening(opening)

    def _certify_parts(self, event: Event) -> None:
        if self._apply_event(event):
            digests = tuple(progress.compute_digest() for progress in self._advanced_sessions)
            self.certification.start(digests, self._manifest.coordinator, self._manifest.entry_mask)
            self._finish_if_certified()

    def _finish_if_certified(self) -> None:
        """A member whose results differ from the certified ones, or come later, fetches them instead."""
        certificate = self.certification.certificate
        if certificate is not None and self.phase is not Phase.FINISHED:
            sessions = tuple(self._advanced_sessions)
            if certificate.digests == tuple(progress.compute_digest() for progress in sessions):
                self._on_result(InstanceResult(certificate, sessions))
