"""The consensus of a slot: which agenda a coordinator proposes, and when a member votes for one.

It starts at a session's freeze. The witnesses therefore store the view's reservation, and the neighbors
replace a stopped coordinator, while the shards certify their snapshots.
"""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.parts import PartLoader
from peermean.protocol.chain.pool import MAX_WAIT_ROUND_TRIPS
from peermean.protocol.chain.released_values import ReleasedValue, decode_any_slot_value
from peermean.protocol.chain.rules import SlotRules
from peermean.protocol.chain.values import Agenda, SlotValue
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.consensus.proposer import BACKUP_ROUND_TRIPS
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.consensus.subject import Subject
from peermean.protocol.core.frames import encode
from peermean.protocol.core.quorum import QuorumCertificate, get_leader
from peermean.protocol.core.slots import MANIFEST_ROLE, compute_rotation_seed
from peermean.protocol.core.step import Callback, Context, ProtocolViolationError
from peermean.protocol.core.timeouts import ANSWER_ROUND_TRIPS, VIEW_ROUND_TRIPS

MAX_EXEMPTING_PROPOSALS = 2
"""Members can disagree on `Agenda.exempt_ids`. After this many failed proposals, a slot may omit them."""
MAX_COUNTED_PROPOSALS = 32
"""This many halvings reduce any agenda to one session."""
PROPOSAL_TIMEOUT_SHARE = 0.3
"""A view's timer runs only on members that could propose, so the coordinator has nothing to collect."""
SLOW_VIEW_ROUND_TRIPS = VIEW_ROUND_TRIPS // 4
"""It is below each timeout of a view, and above the time to skip a coordinator that is down."""
MANIFEST_ROUND_TRIPS = ANSWER_ROUND_TRIPS
"""From the late delivery of a neighbor's last certificate to the proposal. It doubles with each view."""
TIMED_VIEW_COUNT = 4
"""`MANIFEST_ROUND_TRIPS` applies in the first views only. Later ones have just the longer view timeout."""
BURST_HOLD_ROUND_TRIPS = 1.5
"""A coordinator waits this long for the snapshots of recent closes, so that they need no further slot."""


class AgendaAgreement(Subject[SlotValue]):
    role = MANIFEST_ROLE
    proposal_timeout_share = PROPOSAL_TIMEOUT_SHARE

    def __init__(
        self,
        context: Context,
        rules: SlotRules,
        parts: PartLoader,
        on_decision: Callable[[Decision, SlotValue], None],
    ) -> None:
        self.context = context
        self.rules = rules
        self.consensus = Consensus(context, self, on_decision)
        self.consensus.clock.is_leader_watched = True
        self.has_work = False
        """Whether this member expects a decision, and therefore replaces a silent coordinator."""
        self.proposed_views: set[int] = set()
        self.slow_leaders: list[int] = []
        """The coordinators of the ended views that took `SLOW_VIEW_ROUND_TRIPS`, or were late here."""
        self._view_start: tuple[int, float] | None = None
        """The current view, and the monotonic time since which it has had work."""
        self._timed_view = self._late_view = -1
        self._has_coordinator = False
        self._is_holding: bool | None = None
        """None until this member, as a coordinator, first waits for the rest of a burst."""
        self._is_paced: bool | None = None
        """Likewise, for further announcements."""
        self._proposal_seconds: float | None = None
        """The monotonic time at which the latest proposal arrived."""
        self._parts = parts
        self._cancelled_ids: set[bytes] = set()
        """Those whose cancellation had arrived when the view began. Its coordinator has had it too."""
        self._propose: Callable[[bytes | None], None] | None = None
        self._pending_validation: Callback | None = None

    def update_state(self) -> None:
        """Take every step that has become possible. It is idempotent."""
        consensus, pool = self.consensus, self.rules.pool
        if not consensus.clock.is_running and not self._has_coordinator:
            self._has_coordinator = True
            pool.set_coordinator(consensus.clock.leader)
        self.has_work = consensus.voter.lock is not None or self.rules.has_ready_session()
        if self.has_work:
            consensus.set_ready()
            consensus.start()
            self._start_view_timers()
            self._start_proposal()
        elif awaited_ids := self.rules.admissions.keys() & pool.list_awaited_sessions():
            consensus.start(reserves_views=any(map(pool.expects_proposal, awaited_ids)))
        if self._pending_validation is not None:
            try:
                self._pending_validation()
            except ProtocolViolationError as violation:
                self.consensus.reject_leader(self.consensus.clock.view, violation)

    def decode_value(self, data: bytes) -> SlotValue:
        value = decode_any_slot_value(data)
        self.context.call_soon(self.consensus.start)  # A member also votes on what it would not propose yet.
        return value

    def end_view(self) -> None:
        if self._view_start is not None and len(self.slow_leaders) <= FAULT_BOUND:
            context, (view, started_seconds) = self.context, self._view_start
            leader, lock = self.consensus.clock.get_leader(view), self.consensus.voter.lock
            round_trips = (
                context.get_monotonic_seconds() - started_seconds
            ) / context.get_round_trip_seconds()
            is_backup = lock is not None and lock.certificate.is_backup and lock.certificate.view == view
            # A cheating backup can certify without its delay, to have the coordinator noted.
            is_late = view == self._late_view or (is_backup and round_trips >= BACKUP_ROUND_TRIPS)
            if round_trips >= SLOW_VIEW_ROUND_TRIPS or (
                is_late and leader in context.neighbors and not context.is_suspected(leader)
            ):
                self.slow_leaders.append(leader)
        self._view_start = None

    def record_decision(self, value: SlotValue) -> None:
        if self._proposal_seconds is not None:
            voting_seconds = self.context.get_monotonic_seconds() - self._proposal_seconds
            self.rules.pool.admission_pacer.record_decision(value.agenda, voting_seconds)

    def handle_view(self, view: int, leader: int) -> None:
        self.end_view()
        self._propose = self._pending_validation = None
        self.rules.pool.set_coordinator(leader)
        self._start_view_timers()

    def build_proposal(self, view: int, propose: Callable[[bytes | None], None]) -> None:
        self._propose = propose
        self._start_proposal()

    def build_value(self) -> SlotValue | None:
        """Each failed proposal halves the agenda, so an item that voters cannot confirm blocks no other."""
        session_ids, context = self.rules.list_ready_sessions(), self.context
        closed_ids = list(filter(self.rules.pool.is_complete, session_ids))
        may_be_late = len(closed_ids) < len(session_ids) or self.consensus.accepted_view >= 0
        if len(self.proposed_views) == 1 and closed_ids and may_be_late:
            session_ids = closed_ids  # Their timeout is short, so its first expiry does not split a burst.
        elif self.proposed_views:
            # The views 1 and 2, 3 and 4 and so on take opposite ends of one random order.
            pair_number, is_second = divmod(self.consensus.clock.view - 1, 2)
            get_rank = partial(compute_digest, "agenda order", context.consensus_id, pair_number)
            session_ids.sort(key=get_rank, reverse=bool(is_second))
            del session_ids[max(len(session_ids) >> len(self.proposed_views), 1) :]
        if not session_ids:
            return None
        agenda = self.rules.build_agenda(session_ids, is_retry=bool(self.proposed_views))
        if len(self.proposed_views) < MAX_EXEMPTING_PROPOSALS:
            agenda = replace(agenda, exempt_ids=self.rules.list_exempt_sessions(agenda))
        return self.rules.derive_value(context.own_index, agenda)

    def validate_value(self, value: SlotValue, view: int, leader: int, on_valid: Callback) -> None:
        self._begin_view()
        if len(self.proposed_views) < MAX_COUNTED_PROPOSALS:
            self.proposed_views.add(view)
        self._proposal_seconds = self.context.get_monotonic_seconds()
        self._validate_agenda(value, leader, on_valid)
        # Adding them starts the holders' repair, which must not delay the vote.
        self.context.call_later(0.0, partial(self._add_certificates, value.agenda))
        if self._pending_validation is not None:
            self._parts.request_histories(value.agenda.participants)

    def verify_evidence(self, value: SlotValue, certificate: QuorumCertificate, evidence: bytes) -> bool:
        """The evidence for a released value proves that its dealings can be opened, which nobody does."""
        return not evidence or isinstance(value, ReleasedValue)

    def _begin_view(self) -> None:
        """A view that has started at a freeze counts only from its first work or proposal."""
        if self._view_start is None:
            self._view_start = self.consensus.clock.view, self.context.get_monotonic_seconds()
            self._cancelled_ids = set(self.rules.list_cancelled_sessions())

    def _start_view_timers(self) -> None:
        clock, context = self.consensus.clock, self.context
        if self.has_work:
            self._begin_view()
        is_due = self._timed_view < clock.view < TIMED_VIEW_COUNT and clock.leader in context.neighbors
        if is_due and self.has_work and self.rules.has_ready_manifest():
            self._timed_view = clock.view
            report = partial(self._report_late_coordinator, clock.view)
            timeout = self.rules.pool.scale_timeout(MANIFEST_ROUND_TRIPS << clock.view)
            context.call_after_round_trips(timeout + self.rules.pool.estimate_delivery_round_trips(), report)

    def _report_late_coordinator(self, view: int) -> None:
        if self.consensus.accepted_view < view:
            self._late_view = view
            self.consensus.clock.request_skip(view)

    def _is_burst_incomplete(self) -> bool:
        """Return whether the proposal should wait for further snapshots. The first True starts a timer."""
        context, rules = self.context, self.rules
        if not rules.pool.expects_certificates(rules.has_ready_manifest()):
            return False
        if self._is_holding is None:
            self._is_holding = True
            context.call_later(BURST_HOLD_ROUND_TRIPS * context.get_round_trip_seconds(), self._end_hold)
        return self._is_holding

    def _end_hold(self) -> None:
        self._is_holding = False
        self._start_proposal()

    def _awaits_announcements(self, agenda: Agenda) -> bool:
        """Return whether the proposal should wait for the pacer. The first True starts a timer."""
        if not (delay_seconds := self.rules.pool.admission_pacer.get_delay_seconds(agenda)):
            return False
        if self._is_paced is None:
            self._is_paced = True
            self.context.call_later(delay_seconds, self._end_pause)
        return self._is_paced

    def _end_pause(self) -> None:
        self._is_paced = False
        self._start_proposal()

    def _start_proposal(self) -> None:
        if self._propose is None or not self.has_work or self._is_burst_incomplete():
            return
        if (value := self.build_value()) and not self._awaits_announcements(value.agenda):
            propose, self._propose = self._propose, None
            propose(encode(value))

    def _validate_agenda(self, value: SlotValue, leader: int, on_valid: Callback) -> None:
        self._pending_validation = None
        expected = self.rules.derive_value(leader, value.agenda, value.amendment)
        if expected is None:
            self._pending_validation = partial(self._validate_agenda, value, leader, on_valid)
        elif value != expected:
            raise ProtocolViolationError("the value does not follow from its agenda and its coordinator")
        elif self._cancelled_ids.isdisjoint(value.opened_ids) and self._confirms_exemptions(value.agenda):
            on_valid()
            self._address_next_slot()

    def _address_next_slot(self) -> None:
        """Later snapshots miss this slot, so the next one's coordinator gets them during the vote."""
        roster = self.context.roster
        rotation_seed = compute_rotation_seed(roster, self.rules.slot_number + 1)
        self.rules.pool.set_coordinator(get_leader(roster, rotation_seed, self.role, 0), MAX_WAIT_ROUND_TRIPS)

    def _add_certificates(self, agenda: Agenda) -> None:
        for certificate in agenda.certificates:
            self.rules.pool.add_proposed_certificate(certificate)

    def _confirms_exemptions(self, agenda: Agenda) -> bool:
        if not agenda.exempt_ids and len(self.proposed_views) > MAX_EXEMPTING_PROPOSALS:
            return True
        return agenda.exempt_ids == self.rules.list_exempt_sessions(agenda)
