"""Ends a half-opened session whose outcome no member has (journal/upgrade.md).

A single member may hold the outcome of the earlier release, so no quorum can rule one out. The cancellation
of such a session therefore needs a *denial*, a signed statement of having none, from every member that no
later roster version has expelled. The chain then decides the refusal, after which the topic and period stay
locked. The *collector* of the denials is the organizer, or after its expulsion the first remaining member.

A denial leaves once it is witnessed, so a disk without it fails its check. A member that has denied, or whose
disk has ever failed a check, takes an earlier release's outcome only from F + 1 neighbors. So the first
honest member with that outcome has not denied and never will, and no cancellation exists. That member may be
expelled later. So a denial covers the expelled members, each expulsion needs new denials, and an expelled
neighbor is not one of the F + 1.

The collector asks for denials only once all members have reported, unsigned, that they lack the outcome.
Until then, the outcome of a member that upgrades late spreads like any other. An outbound-only collector
asks an outbound-only member through that one's neighbors, of which F + 1 must forward an unsigned frame.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import Finished, MissingOutcome, OutcomeQuery, encode
from peermean.protocol.core.quorum import encode_bitmap
from peermean.protocol.services import Services
from peermean.protocol.sessions.announcement import (
    compute_denial_statement,
    encode_joint_denial,
    find_expelled_mask,
    verify_denial,
)
from peermean.protocol.sessions.registry import Registry, SessionRecord

_FAILED_CHECK_KEY = "disk-check-failed"


class OutcomePoll:
    """Calls `cancel_session` with the aggregate of all denials."""

    def __init__(
        self, services: Services, registry: Registry, cancel_session: Callable[[SessionRecord, bytes], None]
    ) -> None:
        self._services = services
        self._registry = registry
        self._cancel_session = cancel_session
        self._reports: defaultdict[tuple[bytes, bytes], dict[int, bytes]] = defaultdict(dict)
        """Per session, bitmap of the expelled members and member that has reported, its denial if any."""
        self._query_forwarders: defaultdict[OutcomeQuery, set[int]] = defaultdict(set)
        self._report_senders: defaultdict[tuple[bytes, int], set[int]] = defaultdict(set)
        self._outcome_senders: defaultdict[bytes, set[int]] = defaultdict(set)
        self._is_denial_witnessed: dict[bytes, bool] = {}
        """By statement."""
        services.rollback_detector.check_listeners.append(self._record_failed_check)

    def find_collector(self, record: SessionRecord) -> int:
        members = self._list_remaining_members()
        return record.organizer if record.organizer in members or not members else members[0]

    def list_awaited_members(self, record: SessionRecord) -> list[int]:
        reports = self._reports[record.session_id, self._encode_expelled_members()]
        peers = set(self._list_remaining_members()) - {self._services.own_index}
        return sorted(peers - reports.keys() or (peer for peer in peers if not reports[peer]))

    def handle_round(self) -> None:
        services = self._services
        for session_id, record in list(self._registry.unfinished.items()):
            if (
                record.is_half_opened
                and not record.signed_cancellation
                and self.find_collector(record) == services.own_index
            ):
                bitmap = self._encode_expelled_members()
                peers, reports = self.list_awaited_members(record), self._reports[session_id, bitmap]
                for peer in peers:
                    self._send_query(OutcomeQuery(session_id, needs_denial=peer in reports, member=peer))
                if not peers and (denial := self._prepare_denial(record, bitmap)):
                    denials = reports | {services.own_index: denial}
                    remaining_denials = [denials[member] for member in self._list_remaining_members()]
                    self._cancel_session(record, encode_joint_denial(remaining_denials, bitmap))

    def handle_query(self, peer: int, query: OutcomeQuery) -> None:
        services, record = self._services, self._registry.get_record(query.session_id)
        if record is None:
            return
        is_from_collector = peer == self.find_collector(record)
        if query.member != services.own_index:
            if is_from_collector and query.member in services.neighbors:
                services.host.send_frame(query.member, encode(query))
        elif is_from_collector:
            self._answer_query(record, query, [peer])
        elif peer in services.neighbors:
            forwarders = self._query_forwarders[query]
            forwarders.add(peer)
            if len(forwarders) > FAULT_BOUND:
                self._answer_query(record, query, sorted(forwarders))

    def handle_report(self, peer: int, report: MissingOutcome) -> None:
        services, member = self._services, report.member
        record = self._registry.unfinished.get(report.session_id)
        if record is None or (member != peer and member not in services.roster.neighbors[peer]):
            return
        bitmap = self._encode_expelled_members()
        reports = self._reports[report.session_id, bitmap]
        if report.expelled_bitmap != bitmap or reports.get(member):  # The collector repeats its query.
            return
        if report.denial:
            verify_denial(services.roster, report.session_id, report.denial, [member], bitmap)
        if (collector := self.find_collector(record)) != services.own_index:
            if member == peer:
                services.host.send_frame(collector, encode(report))
            return
        senders = self._report_senders[report.session_id, member]
        senders.add(peer)
        if report.denial or member in senders or len(senders) > FAULT_BOUND:
            reports[member] = report.denial

    def accept_earlier_outcome(self, peer: int, record: SessionRecord) -> bool:
        """Note that `peer` has sent a valid outcome of an earlier release, and return whether it is final."""
        services = self._services
        if services.rollback_detector.is_storage_intact and not (
            record.denial or services.host.read(_FAILED_CHECK_KEY)
        ):
            return True
        senders = self._outcome_senders[record.session_id]
        senders.add(peer)
        sources = senders.intersection(services.neighbors, self._list_remaining_members())
        if is_final := len(sources) > FAULT_BOUND:
            del self._outcome_senders[record.session_id]
        return is_final

    def _list_remaining_members(self) -> list[int]:
        is_expelled = find_expelled_mask(self._services.roster, self._services.lineage)
        return [member for member, item in enumerate(is_expelled.tolist()) if not item]

    def _encode_expelled_members(self) -> bytes:
        is_expelled = find_expelled_mask(self._services.roster, self._services.lineage)
        return encode_bitmap(is_expelled) if is_expelled.any() else b""

    def _send_query(self, query: OutcomeQuery) -> None:
        roster = self._services.roster
        has_link = roster.members[query.member].address or roster.members[self._services.own_index].address
        for peer in [query.member] if has_link else roster.neighbors[query.member]:
            self._services.host.send_frame(peer, encode(query))

    def _answer_query(self, record: SessionRecord, query: OutcomeQuery, peers: list[int]) -> None:
        if record.finished_at is not None:
            answer = encode(Finished(record.session_id))
        else:
            bitmap = self._encode_expelled_members()
            denial = self._prepare_denial(record, bitmap) if query.needs_denial else b""
            answer = encode(MissingOutcome(record.session_id, denial, query.member, bitmap))
        for peer in peers:
            self._services.host.send_frame(peer, answer)

    def _prepare_denial(self, record: SessionRecord, expelled_bitmap: bytes) -> bytes:
        """Return this member's denial, or nothing until it is witnessed."""
        services, statement = self._services, compute_denial_statement(record.session_id, expelled_bitmap)
        if statement not in self._is_denial_witnessed:
            self._is_denial_witnessed[statement] = False
            record.denial = services.identity.sign_vote(statement)
            self._registry.save_record(record)
            services.rollback_detector.record_action(
                partial(self._is_denial_witnessed.update, {statement: True})
            )
        return record.denial if self._is_denial_witnessed[statement] else b""

    def _record_failed_check(self) -> None:
        if self._services.rollback_detector.loss_cause is not None:
            self._services.host.write(_FAILED_CHECK_KEY, b"1")
