"""The coordinator's collection of reports, which must count every live honest member without waiting long.

1. It waits for a quorum of reports, however long that takes.
2. It waits for each other member until that has an entry, abstains, or is absent according to its neighbors.
   A silent member is not absent while an upload or a long round trip could explain its silence.
   The deadline grows with the share of the members that it would exclude. It is never before a slow member
   can have dealt, also one that returns at the end of the grace period. No other timeout excludes a member.
   It does not run during `await_returning_members`.
3. It fetches the certificate of each used dealing that no entry certificate implies, and drops the users of
   those that nobody supplies. An honest user always has them, and so does a neighbor that would object to its
   omission. It also fetches each attested entry certificate that it lacks, for the same objections.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import zip_longest

import numpy as np

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import (
    RECEIPT_THRESHOLD,
    DealingCertificate,
    Entry,
    Receipt,
    compute_complaint_statement,
    verify_receipts,
)
from peermean.protocol.core.dealers import get_member
from peermean.protocol.core.hedge_timer import HedgeTimer
from peermean.protocol.core.quorum import compute_coverage, describe_missing_quorum
from peermean.protocol.core.step import Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import FETCH_ROUND_TRIPS, REPORT_ROUND_TRIPS, REQUEST_ROUND_TRIPS
from peermean.protocol.delivery.collector import Collector
from peermean.protocol.delivery.fetcher import MessageFetcher, create_message_fetcher
from peermean.protocol.manifest.guest_rule import is_replaceable
from peermean.protocol.manifest.model import AbsenceCause, Accusation, Manifest, find_dealings_without_entry
from peermean.protocol.manifest.planning import RETRY_ABSENT_SHARE
from peermean.protocol.phases.agreement.attestation import UnverifiedEntries
from peermean.protocol.phases.agreement.deadline import ReportDeadline
from peermean.protocol.phases.agreement.evidence import CertificateStore, check_certificate_count
from peermean.protocol.phases.agreement.messages import (
    CertificateRequest,
    CertificateSet,
    EntryRejection,
    Report,
)

MAX_ISOLATED_SHARE = 0.03
"""That many are isolated if about 18% of the members are absent."""

EARLY_POLL_SHARE = 0.03
"""In a large roster, resuming members keep reports arriving, so idleness alone would start the polls late."""

MAX_EARLY_REQUEST_COUNT = 16
"""With so few awaited members, their neighbors are asked at once, in case a member withholds its report."""

CollectionCallback = Callable[[list[Entry], list[Accusation]], None]


@dataclass
class _Attempt:
    on_complete: CollectionCallback
    deadline: ReportDeadline
    had_outage: bool = False
    fetch_round_trips: int | None = None
    """None until the wait for reports is over."""
    uncertified_dealings: dict[tuple[int, bytes], list[int]] = field(default_factory=dict)
    missing_entries: dict[int, list[int]] = field(default_factory=dict)
    fetcher: MessageFetcher | None = None
    asked_holders: set[tuple[int, int]] = field(default_factory=set)


class ReportCollector(Step):
    """Reports are kept whenever they arrive, because their senders can reach a view before its leader."""

    def __init__(self, context: Context, store: CertificateStore) -> None:
        super().__init__(context)
        self._store = store
        self._unverified = UnverifiedEntries(context, store)
        self._attempt: _Attempt | None = None
        self._reports = Collector(context)
        self._has_reported = self._reports.has_answered
        self._timer = HedgeTimer(context)
        self._is_finished = np.zeros(context.roster.member_count, dtype=np.bool_)
        self._has_certificate = self._is_finished.copy()
        self._is_isolated = self._is_finished.copy()
        self._is_suspected = self._is_finished.copy()
        self._downtimes: defaultdict[int, dict[int, int]] = defaultdict(dict)
        """By suspect and reporting neighbor."""
        self._absence_reporters: defaultdict[int, set[int]] = defaultdict(set)
        """Per suspect, the neighbors according to which it is not merely busy."""
        self._is_reported_absent = self._is_finished.copy()
        self._reported_dealings: dict[int, tuple[DealingCertificate, ...]] = {}
        """By sender. They are verified only if their dealer gets no entry."""
        self._rejected_dealers: set[int] = set()
        self._report_times: dict[int, float] = {}
        self._return_timeout_seconds = 0.0
        self._has_other_work: Callable[[], bool] = lambda: True
        self._grace_end_seconds = 0.0
        self._max_awaited_downtime_seconds = 0.0
        self._complaints: defaultdict[int, dict[int, Receipt]] = defaultdict(dict)

    def get_handlers(self) -> Handlers:
        return {Report: self._handle_report}

    def start_grace_period(self, grace_seconds: float, closed_seconds: float) -> None:
        """Until `grace_seconds` after the close, also await the members that went down recently."""
        if grace_seconds > closed_seconds:
            self._await_absent_members(grace_seconds - closed_seconds, 2 * grace_seconds)

    def await_returning_members(self, timeout_seconds: float, has_other_work: Callable[[], bool]) -> None:
        """For `timeout_seconds`, await the members with a shorter downtime, unless `has_other_work()`."""
        self._return_timeout_seconds, self._has_other_work = timeout_seconds, has_other_work

    def may_await_return(self) -> bool:
        return self._timer.get_elapsed_seconds() < self._return_timeout_seconds and not self._has_other_work()

    def collect_reports(self, on_complete: CollectionCallback) -> None:
        """Call `on_complete(entries, accusations)` once, never synchronously, unless cancelled."""
        self.cancel()
        attempt = self._attempt = _Attempt(
            on_complete, ReportDeadline(self.context, self._timer, self.queue_evaluation)
        )
        self._reports.start(
            partial(self._handle_round_trip, attempt), partial(self._evaluate_attempt, attempt)
        )
        self.queue_evaluation()

    def reject_entries(self, manifest: Manifest, entries: list[Entry]) -> bool:
        """Request a guest entry for each of `entries` that `manifest` omits. Return whether there is any."""
        roster, dealers = self.context.roster, set()
        for entry in () if manifest.is_retry else entries:
            member = get_member(roster, entry.member)
            if not manifest.input_mask[member] and is_replaceable(roster, entry):
                dealers.add(entry.member)
                self.context.send_to_collector(member, EntryRejection(entry.member))
        self._rejected_dealers |= dealers
        return bool(dealers)

    def cancel(self) -> None:
        if self._attempt is not None:
            if self._attempt.fetcher is not None:
                self._attempt.fetcher.stop()
            self._reports.stop()
            self._attempt = None
            self.context.withdraw(CertificateRequest)

    def queue_evaluation(self) -> None:
        self._reports.queue_evaluation()

    def handle_peer_change(self) -> None:
        self.queue_evaluation()

    def list_missing_members(self) -> list[int]:
        return self._list_awaited_members() if self._attempt and self._reports.has_quorum else []

    def describe_delay(self) -> str | None:
        if self._attempt is None or self._reports.has_quorum or not self._attempt.had_outage:
            return None
        return describe_missing_quorum(self.context.roster, self._has_reported)

    def explain_absences(self, entries: list[Entry]) -> dict[int, AbsenceCause]:
        absences = {}
        for member in set(range(self.context.roster.member_count)).difference(
            entry.member for entry in entries
        ):
            if self._has_reported[member] or member in self._store.entries:
                absences[member] = AbsenceCause.UNCERTIFIED
            elif self._is_suspected[member]:
                absences[member] = AbsenceCause.UNRESPONSIVE
            else:
                absences[member] = AbsenceCause.TIMED_OUT
        return absences

    def list_downtimes(self, manifest: Manifest) -> list[int]:
        """Return the seconds for which each unaccused member without an entry has been down."""
        accused_members = {accusation.accused for accusation in manifest.columns.accusations}
        members = set(np.flatnonzero(~manifest.input_mask).tolist()) - accused_members
        return [math.ceil(self._compute_current_downtime(member)) for member in members]

    def list_isolated_members(self) -> list[int]:
        """Return the members without an entry that lack the neighbors for a dealing but could be guests.

        Some may be absent themselves. The reports do not tell, because a live one is often suspected as late.
        """
        roster, is_live = self.context.roster, self._has_reported
        live_counts = is_live[roster.neighbor_array].sum(axis=1)
        has_parent = (is_live & (live_counts > RECEIPT_THRESHOLD))[roster.neighbor_array].any(axis=1)
        isolated = np.flatnonzero((live_counts < RECEIPT_THRESHOLD) & has_parent).tolist()
        return sorted(set(isolated) - {get_member(roster, dealer) for dealer in self._store.entries})

    def _is_hopeless(self) -> bool:
        """Return whether too many members have reported that they lack neighbors, or abstain."""
        roster, is_lost = self.context.roster, self._is_finished & ~self._has_certificate
        lost_count, isolated_count = int(is_lost.sum()), int(self._is_isolated[~self._has_certificate].sum())
        if self._max_awaited_downtime_seconds or max(lost_count, isolated_count) <= FAULT_BOUND:
            return False
        if self.context.is_retry:
            return lost_count > roster.member_count - roster.quorum
        return lost_count > max(FAULT_BOUND, RETRY_ABSENT_SHARE * roster.member_count) or (
            isolated_count > max(FAULT_BOUND, MAX_ISOLATED_SHARE * roster.member_count)
        )

    def count_unsuspected_members(self) -> int:
        """Return how many members could still have an entry, according to the reports so far."""
        is_lost = self._is_finished & ~self._has_certificate
        return sum(not self._downtimes[member] for member in np.flatnonzero(~is_lost).tolist())

    def _await_absent_members(self, duration_seconds: float, max_downtime_seconds: float) -> None:
        def end_grace_period() -> None:
            self._max_awaited_downtime_seconds = 0.0
            self.queue_evaluation()

        self._grace_end_seconds = self._timer.get_elapsed_seconds() + duration_seconds
        self._max_awaited_downtime_seconds = max_downtime_seconds
        self.context.call_later(duration_seconds, end_grace_period)

    def _handle_report(self, sender: int, report: Report) -> None:
        roster = self.context.roster
        neighbors = roster.neighbors[sender]
        named_members = [*report.suspects, *(accused for accused, _ in report.complaints)]
        if len(named_members) > 2 * len(neighbors) or not set(named_members).issubset(neighbors):
            raise ProtocolViolationError(
                f"the report of member {sender} names members that are not its neighbors"
            )
        check_certificate_count(self.context, report.evidence)
        self._unverified.add_report(sender, report)
        self._store.add_certificates(CertificateSet(report.evidence.entries))
        self._reported_dealings[sender] = report.evidence.dealings
        for accused, complaint in report.complaints:
            statement = compute_complaint_statement(self.context.instance_id, accused)
            if complaint.signer != sender or not verify_receipts(roster, accused, statement, (complaint,), 1):
                raise ProtocolViolationError(f"the complaint about member {accused} has an invalid signature")
            self._complaints[accused][sender] = complaint
        downtimes = dict(zip_longest(report.suspects, report.downtimes[: len(report.suspects)], fillvalue=0))
        for neighbor in neighbors:
            claims, reporters = self._downtimes[neighbor], self._absence_reporters[neighbor]
            claims.pop(sender, None)
            reporters.discard(sender)
            if neighbor in downtimes:
                claims[sender] = downtimes[neighbor]
                if neighbor not in report.busy_suspects or sender in self._complaints.get(neighbor, ()):
                    reporters.add(sender)
            self._is_reported_absent[neighbor] = len(reporters) > FAULT_BOUND
            self._is_suspected[neighbor] = len(claims) > FAULT_BOUND
        self._is_isolated[sender] = len(neighbors) - len(downtimes) < RECEIPT_THRESHOLD
        self._has_certificate[sender] |= report.certificate is not None
        self._is_finished[sender] = self._has_certificate[sender] or not report.is_dealing
        self._report_times[sender] = self.context.get_monotonic_seconds()
        self._reports.record_answer(sender)
        self.queue_evaluation()

    def _compute_current_downtime(self, member: int) -> float:
        """Add the age of each report, because a neighbor reports again only if its suspects change."""
        now_seconds, claims = self.context.get_monotonic_seconds(), self._downtimes[member].items()
        return _select_downtime(seconds + now_seconds - self._report_times[peer] for peer, seconds in claims)

    def _is_awaiting_return(self) -> bool:
        if not self.may_await_return():
            return False
        members = set(np.flatnonzero(self._is_suspected & ~self._has_certificate).tolist())
        members -= {get_member(self.context.roster, dealer) for dealer in self._store.entries}
        return any(
            len(self._complaints[member]) <= FAULT_BOUND
            and self._compute_current_downtime(member) < self._return_timeout_seconds
            for member in members
        )

    def _list_awaited_members(self) -> list[int]:
        roster = self.context.roster
        is_certifiable = compute_coverage(roster, self._has_reported | ~self._is_reported_absent)
        may_be_guest = self._has_reported.copy()
        for member in np.flatnonzero(~is_certifiable).tolist():
            may_be_guest[member] |= len(self._list_reported_neighbors(member)) > 2 * len(
                self._absence_reporters[member]
            )
        is_awaited = (is_certifiable | may_be_guest) & ~self._is_finished
        if self._max_awaited_downtime_seconds:
            is_awaited = ~self._has_certificate
        is_awaited[[get_member(roster, dealer) for dealer in self._rejected_dealers]] = True
        dealers = self._store.entries.keys() - self._rejected_dealers
        certified_members = {get_member(roster, dealer) for dealer in dealers}
        return [
            member
            for member in np.flatnonzero(is_awaited).tolist()
            if member not in certified_members and not self._is_absent(member)
        ]

    def _is_absent(self, member: int) -> bool:
        if not self._is_reported_absent[member]:
            return False
        vouching_count = len(self._list_reported_neighbors(member)) - len(self._absence_reporters[member])
        return len(self._complaints[member]) > FAULT_BOUND or (
            vouching_count <= FAULT_BOUND
            and _select_downtime(self._downtimes[member].values()) >= self._max_awaited_downtime_seconds
        )

    def _handle_round_trip(self, attempt: _Attempt) -> None:
        self._unverified.resolve_certificates(len(self.context.neighbors) - 1)
        if self._is_hopeless():
            self._evaluate_attempt(attempt)
        elif attempt.fetch_round_trips is not None:
            attempt.fetch_round_trips += 1
        elif self._reports.has_quorum:
            self._reports.idle_round_trips += 1
            self._query_awaited_members(attempt, self._list_awaited_members())
        elif self._is_dealing_over():
            self._reports.idle_round_trips += 1
            self._reports.poll_if_stalled()
            attempt.had_outage |= self._reports.idle_round_trips >= REPORT_ROUND_TRIPS
        self.queue_evaluation()

    def _is_dealing_over(self) -> bool:
        """Return whether an honest member has reported, so that the other reports are due."""
        report_count = int(np.count_nonzero(self._has_reported))
        return (
            bool(self._has_reported[self.context.own_index])
            or report_count > self.context.roster.byzantine_bound
        )

    def _query_awaited_members(self, attempt: _Attempt, members: list[int]) -> None:
        """A relay may have lost the report of one of `members`, and a cheater may withhold its own."""
        are_few = len(members) <= EARLY_POLL_SHARE * self.context.roster.member_count
        if not are_few and self._reports.idle_round_trips <= 1:
            return
        self._reports.poll_members(members)
        for member in members if len(members) <= MAX_EARLY_REQUEST_COUNT else ():
            for holder in self._list_reported_neighbors(member)[: FAULT_BOUND + 1]:
                if (holder, member) not in attempt.asked_holders:
                    attempt.asked_holders.add((holder, member))
                    self.context.send(holder, CertificateRequest(member, ()))

    def _list_reported_neighbors(self, member: int) -> list[int]:
        return [
            neighbor for neighbor in self.context.roster.neighbors[member] if self._has_reported[neighbor]
        ]

    def _choose_requests(self, attempt: _Attempt, fetch_attempt: int) -> Iterator[tuple[int, Message]]:
        """Ask one user or attester for each missing certificate, and then all who may hold it."""
        for (issuer, digest), users in attempt.uncertified_dealings.items():
            members = [get_member(self.context.roster, user) for user in users]
            neighbors = (
                peer for member in (issuer, *members) for peer in self._list_reported_neighbors(member)
            )
            peers = [*members, *neighbors] if fetch_attempt else members[:1]
            yield from ((peer, CertificateRequest(issuer, (digest,))) for peer in peers)
        for member, attesters in attempt.missing_entries.items():
            peers = attesters if fetch_attempt else attesters[:1]
            yield from ((peer, CertificateRequest(member, ())) for peer in peers)

    def _evaluate_attempt(self, attempt: _Attempt) -> None:
        if self._is_hopeless() or (attempt.deadline.is_expired and self._list_members_without_holders()):
            self.cancel()
            attempt.on_complete([], [])
            return
        if attempt.had_outage:  # The suspicions date from it, and its members return one by one.
            attempt.had_outage = False
            self._await_absent_members(self._timer.get_hedge_seconds(), math.inf)
        if attempt.fetch_round_trips is None:
            if self._is_awaiting_return():
                self._grace_end_seconds = max(self._grace_end_seconds, self._timer.get_elapsed_seconds())
                attempt.deadline = ReportDeadline(self.context, self._timer, self.queue_evaluation)
                return
            awaited_members = self._list_awaited_members() or self._list_members_without_holders()
            if awaited_members and not attempt.deadline.is_expired:
                attempt.deadline.update_deadline(len(awaited_members), self._grace_end_seconds)
                return
            attempt.fetch_round_trips = 0
        self._unverified.resolve_certificates()
        entries = {member: certificates[0].entry for member, certificates in self._store.entries.items()}
        uncertified = self._find_uncertified_dealings(entries)
        attempt.missing_entries = self._unverified.find_missing_certificates()
        if (uncertified or attempt.missing_entries) and attempt.fetch_round_trips < FETCH_ROUND_TRIPS:
            attempt.uncertified_dealings = uncertified
            if attempt.fetcher is None:
                attempt.fetcher = create_message_fetcher(
                    self.context, REQUEST_ROUND_TRIPS, partial(self._choose_requests, attempt)
                )
                attempt.fetcher.start()
            else:
                attempt.fetcher.send_requests()
            return
        for user in {user for users in uncertified.values() for user in users}:
            del entries[user]
        self.cancel()
        attempt.on_complete(list(entries.values()), self._list_accusations(entries))

    def _list_members_without_holders(self) -> list[int]:
        """Return those that an outage since the dealing may have made unopenable (journal/late-outage.md)."""
        roster, is_up = self.context.roster, self._has_reported & ~self._is_suspected
        lost = [member for member in np.flatnonzero(~is_up).tolist() if member in self._store.entries]
        if self.context.is_retry or len(lost) <= RETRY_ABSENT_SHARE * roster.member_count:
            return []
        has_holders = compute_coverage(roster, is_up)
        return [member for member in lost if not has_holders[member]]

    def _find_uncertified_dealings(self, entries: dict[int, Entry]) -> dict[tuple[int, bytes], list[int]]:
        """Return the users of each used dealing, as (issuer, digest), that has no known certificate."""
        users = find_dealings_without_entry(self.context.roster, entries.values())
        for user in sorted({user for dealing_users in users.values() for user in dealing_users}):
            with suppress(ProtocolViolationError):
                self._store.add_certificates(CertificateSet((), self._reported_dealings.pop(user, ())))
        return {key: users[key] for key in users if not self._store.is_dealing_certified(*key)}

    def _list_accusations(self, entries: dict[int, Entry]) -> list[Accusation]:
        return [
            Accusation(accused, tuple(complaints.values())[: FAULT_BOUND + 1])
            for accused, complaints in self._complaints.items()
            if len(complaints) > FAULT_BOUND and accused not in entries
        ]


def _select_downtime(reported_seconds: Iterable[float]) -> float:
    """Return the longest downtime that F + 1 neighbors of a member have reported, or 0.

    A shorter one that F + 1 others report takes precedence, because the former may have broken links.
    """
    claims = sorted(reported_seconds, reverse=True)
    return min(claims[FAULT_BOUND], claims[-FAULT_BOUND - 1]) if len(claims) > FAULT_BOUND else 0
