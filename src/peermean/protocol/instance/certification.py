"""Collects a quorum's votes for the results, so that each can be verified without the other sessions.

The manifest determines the results, so honest members sign the same digests and collectors need no agreement.
A member votes to three collectors at once, and to one more after each timeout, until every member has its
vote. From then on the collectors' polls and the outboxes deliver the votes of members that return.

A slot certifies its refusals and its opened sums separately, under one consensus ID. A peer can replay
either certificate to the other step, so only the one with this member's digests ends the step.
"""

import itertools
from collections.abc import Iterator
from functools import partial

from peermean.protocol.core.quorum import QuorumCertificate, get_leader, send_vote
from peermean.protocol.core.step import Callback, Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS
from peermean.protocol.delivery.collector import VoteCollector
from peermean.protocol.instance.certificate import (
    ResultAnnouncement,
    ResultCertificate,
    compute_result_statement,
)

RESULT_ROLE = "result"
INITIAL_COLLECTOR_COUNT = 3
"""With 30% of the members absent, 3% of the slots then wait for a timeout."""


class Certification(Step):
    """Calls `on_certificate` after each new certificate, possibly before `start`."""

    def __init__(self, context: Context, on_certificate: Callback) -> None:
        super().__init__(context)
        self.collector = VoteCollector(context, RESULT_ROLE)
        self.steps: tuple[Step, ...] = (self, self.collector)
        self._certificates: dict[tuple[bytes, ...], ResultCertificate] = {}
        self._digests: tuple[bytes, ...] | None = None
        self._on_certificate = on_certificate

    @property
    def certificate(self) -> ResultCertificate | None:
        """That of the digests given to `start`."""
        return None if self._digests is None else self._certificates.get(self._digests)

    def get_handlers(self) -> Handlers:
        return {ResultAnnouncement: self._handle_announcement}

    def start(self, digests: tuple[bytes, ...], first_collector: int) -> None:
        """Vote for `digests`. `first_collector` also selects the order of the other collectors."""
        self._digests = digests
        self._send_votes(digests, self._iterate_collectors(first_collector), INITIAL_COLLECTOR_COUNT)

    def _iterate_collectors(self, first_collector: int) -> Iterator[int]:
        context = self.context
        yield first_collector
        for view in range(first_collector, first_collector + context.roster.member_count):
            leader = get_leader(context.roster, context.rotation_seed, RESULT_ROLE, view)
            if leader != first_collector:
                yield leader

    def _send_votes(self, digests: tuple[bytes, ...], collectors: Iterator[int], count: int) -> None:
        if self.certificate is not None or not (recipients := list(itertools.islice(collectors, count))):
            return
        context = self.context
        statement = compute_result_statement(context.roster, context.consensus_id, digests)
        if context.own_index in recipients:
            self.collector.collect_votes(statement, partial(self._announce_certificate, digests))
        send_vote(context, recipients, RESULT_ROLE, statement)
        context.call_after_round_trips(STALL_ROUND_TRIPS, partial(self._send_votes, digests, collectors, 1))

    def _announce_certificate(self, digests: tuple[bytes, ...], quorum: QuorumCertificate) -> None:
        certificate = ResultCertificate(self.context.consensus_id, digests, quorum)
        self._accept_announcement(ResultAnnouncement(self.context.own_index, certificate))

    def _handle_announcement(self, sender: int, message: ResultAnnouncement) -> None:
        if message.certificate.digests in self._certificates:
            return
        context = self.context
        is_member = 0 <= message.collector < context.roster.member_count
        if not is_member or message.certificate.consensus_id != context.consensus_id:
            raise ProtocolViolationError("the result certificate has a wrong collector or instance")
        message.certificate.verify(context.roster)
        self._accept_announcement(message)

    def _accept_announcement(self, message: ResultAnnouncement) -> None:
        if message.certificate.digests not in self._certificates:
            self._certificates[message.certificate.digests] = message.certificate
            if self.certificate is not None:
                self.collector.cancel()
            self.context.broadcast(message, message.collector)
            # Frames leave only between jobs, and storing a batch takes longer than a hop.
            self.context.call_later(0.0, self._on_certificate)
