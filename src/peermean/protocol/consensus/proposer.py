"""The leader's side of consensus: one proposal per view, then the prepare and commit certificates.

The next view's leader, the *backup*, gets each vote too. It publishes a certificate if the leader's is late,
so a leader that stops or stalls after its proposal costs no view.
"""

from collections.abc import Callable
from functools import partial
from typing import Generic

from peermean.protocol.consensus.decision import (
    compute_proposal_statement,
    compute_value_digest,
    compute_vote_statement,
)
from peermean.protocol.consensus.messages import Certificate, Phase, Proposal
from peermean.protocol.consensus.subject import Subject, Value
from peermean.protocol.consensus.views import ViewClock
from peermean.protocol.consensus.voter import Voter
from peermean.protocol.core.quorum import QuorumCertificate
from peermean.protocol.core.step import Context
from peermean.protocol.delivery.collector import VoteCollector

BACKUP_ROUND_TRIPS = 1
"""From a backup's quorum of votes to its certificate, unless it has certified the prepare votes."""


class Proposer(Generic[Value]):
    """`publish` hands each message to this member's own consensus handlers, which verify and flood it."""

    def __init__(
        self,
        context: Context,
        subject: Subject[Value],
        clock: ViewClock,
        voter: Voter,
        publish: Callable[[Proposal | Certificate], None],
    ) -> None:
        self.context = context
        self.subject = subject
        self.clock = clock
        self.voter = voter
        self.publish = publish
        self.collector = VoteCollector(context, subject.role)
        self._proposed_view = -1
        self._collected_step = -1, False
        """The view of the latest collection, and whether its votes commit."""

    def lead_view(self, view: int) -> None:
        """Start leading. After a restart in the same view, skip it: the reports and votes are lost."""
        key = f"{self.subject.role}/led-view"
        stored_view = self.context.load(key)
        if stored_view is not None and int(stored_view) >= view:
            self.clock.request_skip(view)
            return
        self.context.store(key, b"%d" % view)
        # An unchecked or old disk may lack a proposal for this view, and a second one looks like cheating.
        context = self.context
        call_when_stored = (
            context.call_when_durable if context.can_vote() else context.call_when_vote_witnessed
        )
        call_when_stored(partial(self._choose_value, view))

    def sign_proposal(self, view: int, value: bytes, justification: Certificate | None) -> Proposal:
        context, role = self.context, self.subject.role
        digest = compute_value_digest(value)
        statement = compute_proposal_statement(context.consensus_id, role, view, digest, justification)
        return Proposal(role, view, value, justification, context.identity.sign(statement))

    def send_proposal(self, proposal: Proposal) -> None:
        self.publish(proposal)

    def send_certificate(self, certificate: Certificate) -> None:
        self.publish(certificate)

    def collect_votes(
        self, view: int, phase: Phase, value_digest: bytes, is_leader_late: bool = False
    ) -> None:
        """Replace the collection of an earlier step, as the leader or the backup of `view`."""
        context, role, step = self.context, self.subject.role, (view, phase is Phase.COMMIT)
        is_backup = context.own_index != self.clock.get_leader(view)
        if step <= self._collected_step or (
            is_backup and context.own_index != self.clock.get_leader(view + 1)
        ):
            return

        def certify(quorum: QuorumCertificate) -> None:
            self.send_certificate(Certificate(role, view, phase, value_digest, quorum, is_backup=is_backup))

        self._collected_step = step
        statement = compute_vote_statement(context.consensus_id, role, view, phase, value_digest)
        delay_round_trips = BACKUP_ROUND_TRIPS if is_backup and not is_leader_late else 0
        self.collector.collect_votes(statement, certify, delay_round_trips)

    def _may_propose(self, view: int) -> bool:
        return self.clock.is_running and self.clock.view == view > self._proposed_view

    def _choose_value(self, view: int) -> None:
        if self.voter.lock is not None:
            self._propose_value(view, None)
        elif self._may_propose(view):
            self.subject.build_proposal(view, partial(self._propose_value, view))

    def _propose_value(self, view: int, value: bytes | None) -> None:
        """Propose the locked value if there is one by now, or else `value`; skip `view` without either."""
        if not self._may_propose(view):
            return
        self._proposed_view = view
        lock = self.voter.lock
        if lock is not None and lock.certificate.view < view:
            self.send_proposal(self.sign_proposal(view, lock.value, lock.certificate))
        elif lock is None and value is not None:
            self.send_proposal(self.sign_proposal(view, value, None))
        else:
            self.clock.request_skip(view)
