"""One running session: the order of its steps, and the delivery of messages to them."""

import operator
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial, reduce
from typing import Any

import msgspec
import numpy as np

from peermean.crypto.field import FieldVector
from peermean.decoding import decode_peer_data
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.frames import (
    Direct,
    Gossip,
    GossipOffer,
    GossipRequest,
    Poll,
    Relayed,
    SessionFrame,
)
from peermean.protocol.core.step import Message, Step
from peermean.protocol.instance.context import Services, SessionContext
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement import messages as agreement_messages
from peermean.protocol.phases.agreement.phase import ManifestAgreement
from peermean.protocol.phases.audit import messages as audit_messages
from peermean.protocol.phases.audit.messages import CertifiedSum
from peermean.protocol.phases.audit.phase import Audit
from peermean.protocol.phases.blame import messages as blame_messages
from peermean.protocol.phases.blame.phase import Blame
from peermean.protocol.phases.contribution import messages as contribution_messages
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.protocol.phases.lane_opening import messages as lane_opening_messages
from peermean.protocol.phases.lane_opening.evidence import apply_lane_evidence
from peermean.protocol.phases.lane_opening.messages import LaneEvidence
from peermean.protocol.phases.lane_opening.phase import LaneOpening
from peermean.protocol.phases.mixing import messages as mixing_messages
from peermean.protocol.phases.mixing.phase import Mixing
from peermean.protocol.phases.opening import messages as opening_messages
from peermean.protocol.phases.opening.phase import Opening
from peermean.protocol.phases.prices import messages as prices_messages
from peermean.protocol.phases.prices.phase import PriceAgreement
from peermean.protocol.sessions.announcement import Announcement
from peermean.protocol.sessions.outcome import Outcome
from peermean.protocol.sessions.registry import SessionRecord
from peermean.statistics.layout import Layout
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
)
MESSAGE_TYPES: tuple[type[Message], ...] = tuple(
    dict.fromkeys(kind for module in _MESSAGE_MODULES for kind in module.MESSAGE_TYPES)
)
_message_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(
    reduce(operator.or_, MESSAGE_TYPES)
)
MAX_RESENDS_PER_PEER = 16
MAX_EARLY_MESSAGES_PER_PEER = 32
_MESSAGE_FRAMES = (Direct, Relayed)


def decode_message(body: msgspec.Raw | bytes) -> Message:
    return decode_peer_data(body, _message_decoder, "message")


class Session:
    """Contribution, agreement, opening, mixing, audit, then the opening of lanes.

    A member that restarts runs the same sequence again on what it stored and what its peers resend.
    """

    context_class = SessionContext
    contribution_class = Contribution
    agreement_class = ManifestAgreement
    opening_class = Opening
    mixing_class = Mixing
    blame_class = Blame
    audit_class = Audit
    lane_opening_class = LaneOpening
    price_agreement_class = PriceAgreement

    def __init__(
        self,
        services: Services,
        record: SessionRecord,
        announcement: Announcement,
        layout: Layout,
        priority: int,
        on_outcome: Callable[[Outcome, Manifest], None],
    ) -> None:
        self.record = record
        self.phase = "contribution"
        self.phase_started_at_seconds = services.host.get_unix_seconds()
        self._services = services
        self._announcement = announcement
        self._on_outcome = on_outcome
        _ = layout.circuit.constraint_system  # Compiled at once, because that frees most of the layout.
        rotation_seed = announcement.compute_rotation_seed(services.roster)
        context = self.context = self.context_class(
            services, record, layout, rotation_seed, priority, self.dispatch
        )
        self.contribution = self.contribution_class(context, self._handle_report)
        self.agreement = self.agreement_class(context, self.contribution, self._handle_decision)
        self.opening = self.opening_class(context, self.contribution.records, self._handle_value)
        self.mixing = self.mixing_class(context, self.opening.get_value, self._handle_mixing_result)
        self.blame = self.blame_class(context, self.mixing)
        self.audit = self.audit_class(
            context, self.opening, self._handle_certified_sum, self.blame.start_trace
        )
        self.lane_opening = self.lane_opening_class(
            context, self.contribution.records, self._handle_lane_evidence
        )
        self._steps: list[Step] = []
        self._handlers: defaultdict[type[Message], list[Callable[[int, Any], None]]] = defaultdict(list)
        self._add_steps(*self.contribution.steps, *self.agreement.steps, self.opening, self.lane_opening)
        self._add_steps(self.mixing, self.blame, *self.audit.steps)
        self.price_agreement = None
        if layout.needs_price_agreement:
            self.price_agreement = self.price_agreement_class(context, self._handle_prices)
            self._add_steps(*self.price_agreement.consensus.steps)
        self._early_messages: defaultdict[int, list[Message]] = defaultdict(list)
        self._resend_counts: Counter[int] = Counter()
        self._is_peer_change_queued = False
        self._manifest: Manifest
        self._masked_sum: FieldVector
        self._outcome: Outcome

    def start(self) -> None:
        self.agreement.start()

    def contribute(self, submission: Submission | None) -> None:
        if self.phase == "contribution":
            self.contribution.start(submission)

    def resume_without_contributing(self) -> None:
        if self.phase == "contribution":
            self.contribution.resume()

    def end(self) -> None:
        """Break the reference cycles, which frees the session without a garbage collection."""
        self.context.end()
        for part in (*self._steps, self.audit.participant, self.agreement, self.context.broadcaster, self):
            vars(part).clear()

    def handle_frame(self, peer: int, frame: SessionFrame | Relayed) -> None:
        if self.phase == "mixing":
            self._services.clock.deadlines.expect_frames(peer)
        broadcaster = self.context.broadcaster
        if isinstance(frame, _MESSAGE_FRAMES):
            self.dispatch(peer, decode_message(frame.body))
        elif isinstance(frame, Gossip):
            if broadcaster.accept_gossip(peer, frame):
                self.dispatch(peer, decode_message(frame.body))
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
        elif len(self._early_messages[sender]) < MAX_EARLY_MESSAGES_PER_PEER:
            self._early_messages[sender].append(message)

    def handle_peer_change(self, peer: int) -> None:
        self.context.outbox.flush(peer)
        if not self._is_peer_change_queued:
            self._is_peer_change_queued = True
            self.context.call_soon(self._notify_peer_change)

    def describe_delay(self) -> str | None:
        return next(filter(None, (step.describe_delay() for step in self._steps)), None)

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
        early_messages, self._early_messages = self._early_messages, defaultdict(list)
        for sender, messages in early_messages.items():
            for message in messages:
                self.context.call_soon(partial(self.dispatch, sender, message))

    def _enter_phase(self, phase: str) -> None:
        now_seconds = self._services.host.get_unix_seconds()
        elapsed_milliseconds = round(1000 * (now_seconds - self.phase_started_at_seconds))
        self._services.counters[f"milliseconds_in_{self.phase}"] += elapsed_milliseconds
        self.phase, self.phase_started_at_seconds = phase, now_seconds

    def _handle_report(self) -> None:
        if self.phase == "contribution":
            self._enter_phase("agreement")
        self.agreement.submit_report()

    def _handle_decision(self, decision: Decision) -> None:
        manifest = self.agreement.manifest
        assert manifest is not None
        self._manifest = manifest
        self._outcome = Outcome(self.context.roster.roster_id, self._announcement, decision)
        self.contribution.stop()
        self.context.layout.circuit.release_constraints()
        if manifest.refusal is not None:
            self._finish_session()
            return
        self._enter_phase("mixing")
        self.context.watched_peers.clear()
        self._add_steps(self.audit.participant)
        self._deliver_early_messages()
        self.audit.start(manifest)
        self.mixing.start(manifest)
        self.opening.start(manifest)

    def _handle_value(self, vertex: int) -> None:
        self.mixing.handle_value(vertex)
        self.audit.handle_value(vertex)

    def _handle_mixing_result(self, result: FieldVector) -> None:
        if self.phase == "mixing":
            self._enter_phase("audit")
            self.audit.handle_mixing_result(result)

    def _handle_certified_sum(self, certified: CertifiedSum, masked_sum: FieldVector) -> None:
        self._enter_phase("lanes")
        self._outcome.certified_sum, self._masked_sum = certified, masked_sum
        mixing_result = self.mixing.result
        if mixing_result is not None and np.array_equal(mixing_result, masked_sum):
            self.context.call_soon(self.mixing.stop)  # After any accusation that `blame` has queued.
        elif mixing_result is not None:
            self._services.counters["wrong_mixing_results"] += 1
        self.audit.stop()
        self.blame.handle_certified_sum(masked_sum)
        self.lane_opening.start(self._manifest, masked_sum)

    def _handle_lane_evidence(self, evidence: LaneEvidence) -> None:
        self._outcome.lane_evidence = evidence
        if self.price_agreement is None:
            self._finish_session()
        else:
            self._enter_phase("prices")
            totals = apply_lane_evidence(self.context.layout, self._masked_sum, evidence)
            self.price_agreement.start(*totals)

    def _handle_prices(self, decision: Decision) -> None:
        self._outcome.prices = decision
        self._finish_session()

    def _finish_session(self) -> None:
        self._enter_phase("finished")
        self._on_outcome(self._outcome, self._manifest)
