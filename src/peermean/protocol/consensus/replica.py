"""Single-decree Byzantine consensus in two phases with locks, generic over the value (see `Subject`).

In each view the leader floods a signed proposal, collects Q prepare votes and floods their certificate.
Members lock on it and send commit votes, whose certificate is the decision. `voter` has the safety rules and
`views` the change of leaders. The rules are those of Tendermint and HotStuff-2, with these departures:

- Votes go only to the leaders of their view and of the next, and are aggregated.
- No member reports its lock to a new leader. Certificates are flooded, also after a restart, so the leader
  knows every honest member's lock once the network is timely.
- A member forwards a certificate only when it has the value, so a neighbor can always request that from it.
- A value is validated once. Voters accept a later proposal of it on its prepare certificate alone.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Generic

from peermean.crypto.signatures import verify_signature
from peermean.protocol.consensus.decision import (
    Decision,
    compute_proposal_statement,
    compute_value_digest,
    compute_vote_statement,
)
from peermean.protocol.consensus.messages import Certificate, CertifiedValue, Phase, Proposal, ValueRequest
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.consensus.subject import Subject, Value
from peermean.protocol.consensus.views import MAX_VIEW, VIEW_WINDOW, ViewClock
from peermean.protocol.consensus.voter import Voter
from peermean.protocol.core.frames import encode
from peermean.protocol.core.quorum import verify_quorum
from peermean.protocol.core.step import Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import REQUEST_ROUND_TRIPS
from peermean.protocol.delivery.fragments import MAX_LINK_FRAGMENT_BYTES

GENERATION_VIEW_COUNT = 2 * VIEW_WINDOW
"""After this many further views, a message is obsolete unless it concerns the best certificate."""
MAX_PROPOSAL_BYTES = MAX_LINK_FRAGMENT_BYTES
"""Of the value and the justification. A proposal can arrive in fragments, but is forwarded as one frame."""
MAX_UNVALIDATED_BYTES = 2**20
"""A longer value is forwarded only once it is found valid, which adds that time to each hop."""


class Consensus(Step, Generic[Value]):
    """One instance. Its endpoint registers all of `steps`, and calls `start` and `set_ready` in any order.

    `on_decision(decision, value)` is called once after each `start`, never synchronously.
    """

    def __init__(
        self, context: Context, subject: Subject[Value], on_decision: Callable[[Decision, Value], None]
    ) -> None:
        super().__init__(context)
        self.subject = subject
        self.role = subject.role
        self.voter = Voter(context, self.role)
        self.clock = ViewClock(context, self.role, self._handle_view, subject.proposal_timeout_share)
        self.proposer = self.create_proposer()
        self.steps: tuple[Step, ...] = (self.proposer.collector, self, self.clock)
        self._on_decision = on_decision
        self.accepted_view = -1
        """The latest view whose proposal this member has found valid, or whose certificate it has."""
        self._is_started = self._reserves_views = False
        self._generation_view = 0
        self._proposals: dict[int, Proposal] = {}
        self._early_proposals: dict[int, Proposal] = {}
        """Each neighbor's latest one beyond `VIEW_WINDOW`. It can precede the views after an outage."""
        self._disputed_views: set[int] = set()
        self._values: dict[bytes, tuple[bytes, Value]] = {}
        """Per digest of a proposed or certified value: its encoded and decoded forms."""
        self._pending_certificate: Certificate | None = None
        """The best certificate whose value is unknown."""
        self._requested_ranks: dict[int, tuple[bool, int]] = {}
        self._served_ranks: dict[int, tuple[bool, int]] = {}

    @property
    def is_decided(self) -> bool:
        return self.voter.has_rank((True, 0))

    def create_proposer(self) -> Proposer[Value]:
        return Proposer(self.context, self.subject, self.clock, self.voter, self.publish_message)

    def get_handlers(self) -> Handlers:
        return {
            Proposal: self._handle_proposal,
            Certificate: self._handle_certificate,
            ValueRequest: self._handle_value_request,
            CertifiedValue: self._handle_certified_value,
        }

    def start(self, reserves_views: bool = True) -> None:
        """Start, or continue from the stored votes and lock.

        Until a call has `reserves_views`, this member only follows the views, and may lose its disk freely.
        """
        if reserves_views and not self._reserves_views:
            self._reserves_views = True
            if self.clock.is_running:
                self.voter.reserve_view(self.clock.view)
        if self._is_started:
            return
        self._is_started = True
        if not self.is_decided:
            self.clock.start(self.voter.highest_view)
        if self.voter.lock is not None:
            self._act_on_lock(self.voter.lock)

    def adopt_decision(self, decision: Decision) -> None:
        """End with a verified `decision` from outside this consensus."""
        digest = compute_value_digest(decision.value)
        certificate = Certificate(self.role, decision.view, Phase.COMMIT, digest, decision.certificate)
        self._adopt_certificate(CertifiedValue(certificate, decision.value))

    def set_ready(self) -> None:
        """Declare that the leader has what it needs from this member. View timeouts apply from now on."""
        self.clock.set_ready()

    def publish_message(self, message: Proposal | Certificate) -> None:
        """Handle a message of this member as the leader like any other, which also floods it.

        It does so at once, because a job would follow the queued votes.
        """
        self.get_handlers()[type(message)](self.context.own_index, message)

    def _handle_view(self, view: int) -> None:
        if view >= self._generation_view + GENERATION_VIEW_COUNT:
            self._start_generation(view)
        self._proposals = {key: proposal for key, proposal in self._proposals.items() if key >= view - 1}
        retained = {proposal.value for proposal in self._proposals.values()}
        self._values = {digest: pair for digest, pair in self._values.items() if pair[0] in retained}
        leader = self.clock.get_leader(view)
        if self._reserves_views:
            self.voter.reserve_view(view)
        self.subject.handle_view(view, leader)
        if leader == self.context.own_index:
            self.proposer.lead_view(view)
        elif self.clock.get_leader(view - 1) != self.context.own_index:
            self.proposer.collector.cancel()
        self.context.call_soon(partial(self._consider_proposal, view))
        for sender, proposal in list(self._early_proposals.items()):
            if proposal.view <= view + VIEW_WINDOW:
                del self._early_proposals[sender]
                self.context.call_soon(partial(self._handle_proposal, sender, proposal))

    def _start_generation(self, view: int) -> None:
        """Bound the retained messages, since the views continue for as long as a quorum is missing."""
        self._generation_view = view
        self.context.start_generation()
        self._disputed_views = {key for key in self._disputed_views if key >= view - 1}
        self._served_ranks.clear()
        if self.voter.lock is not None:
            self._broadcast_certificate(self.voter.lock.certificate)
        if self._pending_certificate is not None:
            self._request_value(self._pending_certificate.rank, self.context.neighbors)

    def _decode_value(self, value_digest: bytes, data: bytes) -> Value:
        known = self._values.get(value_digest)
        return self.subject.decode_value(data) if known is None else known[1]

    def _handle_proposal(self, sender: int, proposal: Proposal) -> None:
        view = proposal.view
        if proposal.role != self.role or self.is_decided or self._proposals.get(view) == proposal:
            return
        if view in self._disputed_views or not max(self.clock.view - 1, 0) <= view < MAX_VIEW:
            return
        context, leader = self.context, self.clock.get_leader(view)
        digest = compute_value_digest(proposal.value)
        statement = compute_proposal_statement(
            context.consensus_id, self.role, view, digest, proposal.justification
        )
        if not verify_signature(context.roster.members[leader].signing_key, statement, proposal.signature):
            raise ProtocolViolationError(f"the proposal of view {view} has an invalid signature")
        if view > self.clock.view + VIEW_WINDOW:
            if sender in context.neighbors:
                self._early_proposals[sender] = proposal
            return
        try:
            self._accept_proposal(proposal, digest)
        except ProtocolViolationError as violation:
            self.reject_leader(view, violation)
            return
        if len(proposal.value) <= MAX_UNVALIDATED_BYTES or leader == context.own_index:
            context.broadcast(proposal, leader)
        pending = self._pending_certificate
        context.call_soon(partial(self._consider_proposal, view))
        if pending is not None and pending.value_digest == digest:
            self._pending_certificate = None
            with suppress(ProtocolViolationError):  # Its evidence was not verified yet; the request stands.
                self._adopt_certificate(CertifiedValue(pending, proposal.value))

    def _accept_proposal(self, proposal: Proposal, value_digest: bytes) -> None:
        justification = proposal.justification
        size = len(proposal.value) + (0 if justification is None else len(encode(justification)))
        if size > MAX_PROPOSAL_BYTES:
            raise ProtocolViolationError(f"the proposal has {size} bytes, more than {MAX_PROPOSAL_BYTES}")
        value = self._decode_value(value_digest, proposal.value)
        if proposal.view in self._proposals:
            # Forwarded once, so that the leader's neighbors see both and skip the view.
            self._disputed_views.add(proposal.view)
            if size <= MAX_UNVALIDATED_BYTES:
                self.context.broadcast(proposal, self.clock.get_leader(proposal.view))
            raise ProtocolViolationError("two proposals in one view")
        if justification is not None:
            if justification.view >= proposal.view or justification.value_digest != value_digest:
                raise ProtocolViolationError("the justification is for another value or a later view")
            self._adopt_certificate(CertifiedValue(justification, proposal.value))
        self._proposals[proposal.view] = proposal
        self._values[value_digest] = (proposal.value, value)

    def reject_leader(self, view: int, violation: ProtocolViolationError) -> None:
        description = f"as coordinator of the {self.role} in view {view}: {violation}"
        self.context.record_observation(self.clock.get_leader(view), description)
        self.clock.request_skip(view)

    def _consider_proposal(self, view: int) -> None:
        proposal = self._proposals.get(view)
        if proposal is None or view != self.clock.view or not self.clock.is_running:
            return
        self.start()
        digest = compute_value_digest(proposal.value)
        phase = Phase.PREPARE if proposal.justification is None else Phase.PREPARE_AGAIN
        self.proposer.collect_votes(view, phase, digest)
        if self.voter.has_forfeited_vote(view):
            # If many members have restarted, the others follow them instead of waiting for a timeout.
            self.clock.join_view(view + 1)
            return
        self.clock.restart_timer()
        if proposal.justification is not None:
            # A justification below the lock's rank was not verified, but then the lock is the certificate.
            self._vote_to_prepare(view, phase, digest)
            return
        on_valid = partial(self._vote_to_prepare, view, phase, digest)
        try:
            value = self._decode_value(digest, proposal.value)
            self.subject.validate_value(value, view, self.clock.leader, on_valid)
        except ProtocolViolationError as violation:
            self.reject_leader(view, violation)

    def _vote_to_prepare(self, view: int, phase: Phase, value_digest: bytes) -> None:
        if self.clock.is_running and view == self.clock.view:
            self.accepted_view = view
            proposal, lock = self._proposals[view], self.voter.lock
            is_valid = phase is Phase.PREPARE or (lock is not None and lock.value == proposal.value)
            if is_valid and len(proposal.value) > MAX_UNVALIDATED_BYTES:
                self.context.broadcast(proposal, self.clock.leader)
            self.voter.vote_to_prepare(view, phase, value_digest)

    def _handle_certificate(self, sender: int, certificate: Certificate) -> None:
        if certificate.role != self.role or self.voter.has_rank(certificate.rank):
            return
        lock, known = self.voter.lock, self._values.get(certificate.value_digest)
        if known is not None:
            self._adopt_certificate(CertifiedValue(certificate, known[0]))
        elif lock is not None and lock.certificate.value_digest == certificate.value_digest:
            self._adopt_certificate(CertifiedValue(certificate, lock.value))
        elif self._pending_certificate is None or self._pending_certificate.rank < certificate.rank:
            self._verify_signers(certificate)
            self._pending_certificate = certificate
            self._fetch_value(certificate.rank, sender)

    def _fetch_value(self, rank: tuple[bool, int], sender: int) -> None:
        """Ask `sender` if it is a neighbor, and after a timeout all neighbors."""
        context = self.context
        if sender in context.neighbors:
            self._request_value(rank, (sender,))
        request_from_all = partial(self._request_value, rank, context.neighbors)
        context.call_after_round_trips(REQUEST_ROUND_TRIPS, request_from_all)

    def _request_value(self, rank: tuple[bool, int], peers: tuple[int, ...]) -> None:
        if not self.voter.has_rank(rank):
            self.context.multicast(peers, ValueRequest(self.role, rank))

    def _handle_value_request(self, sender: int, request: ValueRequest) -> None:
        if request.role != self.role:
            return
        if sender not in self.context.neighbors:
            raise ProtocolViolationError(f"member {sender} requested a value but is not a neighbor")
        self._requested_ranks[sender] = request.rank
        self._serve_value_requests()

    def _serve_value_requests(self) -> None:
        lock = self.voter.lock
        for peer, rank in list(self._requested_ranks.items()):
            if lock is not None and lock.certificate.rank >= rank:
                del self._requested_ranks[peer]
                if self._served_ranks.get(peer) != lock.certificate.rank:
                    self._served_ranks[peer] = lock.certificate.rank
                    self.context.send(peer, lock)

    def _handle_certified_value(self, sender: int, message: CertifiedValue) -> None:
        if message.certificate.role == self.role:
            self._adopt_certificate(message)

    def _verify_signers(self, certificate: Certificate) -> None:
        view, phase = certificate.view, certificate.phase
        if certificate.role != self.role or not 0 <= view < MAX_VIEW:
            raise ProtocolViolationError(f"the certificate of view {view} is not for the {self.role}")
        if certificate.evidence and phase is not Phase.PREPARE:
            raise ProtocolViolationError(f"a {phase.name} certificate has evidence")
        statement = compute_vote_statement(
            self.context.consensus_id, self.role, view, phase, certificate.value_digest
        )
        if not verify_quorum(self.context.roster, statement, certificate.quorum):
            raise ProtocolViolationError(f"the {phase.name} certificate of view {view} has no valid quorum")

    def _adopt_certificate(self, candidate: CertifiedValue) -> None:
        """Verify `candidate` and make it the lock, unless the lock has at least its rank."""
        certificate = candidate.certificate
        if self.voter.has_rank(certificate.rank):
            return
        if compute_value_digest(candidate.value) != certificate.value_digest:
            raise ProtocolViolationError("a certificate came with another value")
        self._verify_signers(certificate)
        value = self._decode_value(certificate.value_digest, candidate.value)
        is_prepared = certificate.phase is Phase.PREPARE
        if is_prepared and not self.subject.verify_evidence(value, certificate.quorum, certificate.evidence):
            raise ProtocolViolationError(f"the prepare certificate of view {certificate.view} has evidence")
        self.voter.update_lock(candidate)
        self._serve_value_requests()
        self._act_on_lock(candidate)

    def _broadcast_certificate(self, certificate: Certificate) -> None:
        self.context.broadcast(certificate, self.clock.get_leader(certificate.view + certificate.is_backup))

    def _act_on_lock(self, lock: CertifiedValue) -> None:
        certificate = lock.certificate
        self._broadcast_certificate(certificate)
        if not self._is_started:
            return
        if certificate.phase is Phase.COMMIT:
            self._finish_consensus(
                Decision(lock.value, certificate.view, certificate.quorum), certificate.value_digest
            )
            return
        self.voter.vote_to_commit()
        self.clock.join_view(certificate.view)
        self.accepted_view = max(certificate.view, self.accepted_view)
        self.proposer.collect_votes(
            certificate.view, Phase.COMMIT, certificate.value_digest, certificate.is_backup
        )
        if certificate.view == self.clock.view:
            self.clock.restart_timer()

    def _finish_consensus(self, decision: Decision, value_digest: bytes) -> None:
        value = self._decode_value(value_digest, decision.value)
        self.clock.stop()
        self.proposer.collector.cancel()
        self._proposals.clear()
        self._early_proposals.clear()
        self._values.clear()
        self.context.call_soon(partial(self._on_decision, decision, value))
