"""Ends a half-opened session whose outcome no member has (journal/upgrade.md).

A single member may hold the outcome of the earlier release, so no quorum can rule one out. The cancellation
of such a session therefore needs a *denial*, a signed statement of having none, from every member that
`lineage.signers` awaits, under its newest key. The chain then decides the refusal, after which the topic and
period stay locked. The *collector* of the denials is the organizer, or else the first awaited member.

A denial leaves once it is witnessed, so a disk without it fails its check. A member that has denied, whose
disk has ever failed a check, or whose key was replaced, takes an earlier release's outcome only from F + 1
neighbors. So the first honest member with that outcome has not denied and never will, and no cancellation
exists. That member may be omitted later, or lose the outcome with its key. So each change of the signers
needs new denials and voids the neighbors' offers, and a neighbor that was ever omitted is none of the F + 1.

The collector asks for denials only once all members have reported, unsigned, that they lack the outcome.
Until then, the outcome of a member that upgrades late spreads like any other. An outbound-only collector
asks an outbound-only member through that one's neighbors, of which F + 1 must forward an unsigned frame.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import Finished, MissingOutcome, OutcomeQuery, encode
from peermean.protocol.lineage.signers import Signers
from peermean.protocol.services import Services
from peermean.protocol.sessions.announcement import (
    compute_denial_statement,
    encode_joint_denial,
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
        """Per session, `Signers.roster_id` and member that has reported, its denial if any."""
        self._query_forwarders: defaultdict[OutcomeQuery, set[int]] = defaultdict(set)
        self._report_senders: defaultdict[tuple[bytes, int], set[int]] = defaultdict(set)
        self._outcome_senders: defaultdict[tuple[bytes, bytes], set[int]] = defaultdict(set)
        """By session and `Signers.roster_id`."""
        self._is_denial_witnessed: dict[bytes, bool] = {}
        """By statement."""
        services.rollback_detector.check_listeners.append(self._record_failed_check)

    def find_collector(self, record: SessionRecord) -> int:
        members = self._find_signers().records
        return record.organizer if record.organizer in members else min(members, default=record.organizer)

    def list_awaited_members(self, record: SessionRecord) -> list[int]:
        signers = self._find_signers()
        reports = self._reports[record.session_id, signers.roster_id]
        peers = signers.records.keys() - {self._services.own_index}
        return sorted(peers - reports.keys() or (peer for peer in peers if not reports[peer]))

    def handle_round(self) -> None:
        services = self._services
        for session_id, record in list(self._registry.unfinished.items()):
            if (
                record.is_half_opened
                and not record.signed_cancellation
                and self.find_collector(record) == services.own_index
            ):
                roster_id = self._find_signers().roster_id
                peers, reports = self.list_awaited_members(record), self._reports[session_id, roster_id]
                for peer in peers:
                    self._send_query(OutcomeQuery(session_id, needs_denial=peer in reports, member=peer))
                if not peers and (denial := self._prepare_denial(record)):
                    denials = reports | {services.own_index: denial}
                    self._cancel_session(record, encode_joint_denial(denials.values(), roster_id))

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
        signers = self._find_signers()
        reports = self._reports[report.session_id, signers.roster_id]
        if (
            report.signers_roster_id != signers.roster_id
            or member not in signers.records
            or reports.get(member)
        ):
            return  # The collector repeats its query.
        if report.denial:
            verify_denial(report.session_id, report.denial, [signers.records[member]], signers.roster_id)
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
        signers = self._find_signers()
        senders = self._outcome_senders[key := (record.session_id, signers.roster_id)]
        if peer in services.neighbors and not signers.ever_omitted_mask[peer]:
            senders.add(peer)
        if is_final := len(senders) > FAULT_BOUND:
            del self._outcome_senders[key]
        return is_final

    def _find_signers(self) -> Signers:
        return self._services.lineage.find_signers(self._services.roster)

    def _send_query(self, query: OutcomeQuery) -> None:
        roster = self._services.roster
        has_link = roster.members[query.member].address or roster.members[self._services.own_index].address
        for peer in [query.member] if has_link else roster.neighbors[query.member]:
            self._services.host.send_frame(peer, encode(query))

    def _answer_query(self, record: SessionRecord, query: OutcomeQuery, peers: list[int]) -> None:
        if record.finished_at is not None:
            answer = encode(Finished(record.session_id))
        else:
            denial = self._prepare_denial(record) if query.needs_denial else b""
            roster_id = self._find_signers().roster_id
            answer = encode(MissingOutcome(record.session_id, denial, query.member, roster_id))
        for peer in peers:
            self._services.host.send_frame(peer, answer)

    def _prepare_denial(self, record: SessionRecord) -> bytes:
        """Return this member's denial. It is empty until witnessed, and if the member is no signer."""
        services, signers = self._services, self._find_signers()
        statement = compute_denial_statement(record.session_id, signers.roster_id)
        if statement not in self._is_denial_witnessed:
            own_record = signers.records.get(services.own_index)
            identity = services.lineage.find_own_identity(own_record.signing_key) if own_record else None
            if identity is None:
                return b""
            # A replaced key has no witnesses, and needs F + 1 sources on any disk.
            self._is_denial_witnessed[statement] = services.rollback_detector.is_key_replaced
            record.denial = identity.sign_vote(statement)
            self._registry.save_record(record)
            services.rollback_detector.record_action(
                partial(self._is_denial_witnessed.update, {statement: True})
            )
        return record.denial if self._is_denial_witnessed[statement] else b""

    def _record_failed_check(self) -> None:
        if self._services.rollback_detector.loss_cause is not None:
            self._services.host.write(_FAILED_CHECK_KEY, b"1")
