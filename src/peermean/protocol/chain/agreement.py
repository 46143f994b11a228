"""The consensus of a slot: which agenda a coordinator proposes, and when a member votes for one."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.parts import PartLoader
from peermean.protocol.chain.released_values import ReleasedValue, decode_any_slot_value
from peermean.protocol.chain.rules import SlotRules
from peermean.protocol.chain.values import Agenda, SlotValue
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.consensus.subject import Subject
from peermean.protocol.core.frames import encode
from peermean.protocol.core.quorum import QuorumCertificate
from peermean.protocol.core.slots import MANIFEST_ROLE
from peermean.protocol.core.step import Callback, Context, ProtocolViolationError
from peermean.protocol.core.timeouts import VIEW_ROUND_TRIPS

MAX_EXEMPTING_PROPOSALS = 2
"""Members can disagree on `Agenda.exempt_ids`. After this many failed proposals, a slot may omit them."""
PROPOSAL_TIMEOUT_SHARE = 0.3
"""A view's timer runs only on members that could propose, so the coordinator has nothing to collect."""
SLOW_VIEW_ROUND_TRIPS = VIEW_ROUND_TRIPS // 4
"""It is below each timeout of a view, and above the time to skip a coordinator that is down."""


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
        self.has_work = False
        """Whether this member expects a decision, and therefore replaces a silent coordinator."""
        self.proposed_views: set[int] = set()
        self.slow_leaders: list[int] = []
        """The coordinators of the ended views that took `SLOW_VIEW_ROUND_TRIPS` or more."""
        self._view_start: tuple[int, float] | None = None
        """The current view's coordinator, and the monotonic time at which it began."""
        self._parts = parts
        self._cancelled_ids: set[bytes] = set()
        """Those whose cancellation had arrived when the view began. Its coordinator has had it too."""
        self._propose: Callable[[bytes | None], None] | None = None
        self._pending_validation: Callback | None = None

    def update_state(self) -> None:
        """Take every step that has become possible. It is idempotent."""
        self.has_work = self.consensus.voter.lock is not None or self.rules.has_ready_session()
        if self.has_work:
            self.consensus.set_ready()
            self.consensus.start()
            self._start_proposal()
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
            leader, started_seconds = self._view_start
            elapsed_seconds = self.context.get_monotonic_seconds() - started_seconds
            if elapsed_seconds >= SLOW_VIEW_ROUND_TRIPS * self.context.get_round_trip_seconds():
                self.slow_leaders.append(leader)
        self._view_start = None

    def handle_view(self, view: int, leader: int) -> None:
        self.end_view()
        self._view_start = leader, self.context.get_monotonic_seconds()
        self._propose = self._pending_validation = None
        self._cancelled_ids = set(self.rules.list_cancelled_sessions())

    def build_proposal(self, view: int, propose: Callable[[bytes | None], None]) -> None:
        self._propose = propose
        self._start_proposal()

    def build_value(self) -> SlotValue | None:
        """Each failed proposal halves the agenda, so an item that voters cannot confirm blocks no other."""
        session_ids, context = self.rules.list_ready_sessions(), self.context
        if self.proposed_views:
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
        self.proposed_views.add(view)
        self._validate_agenda(value, leader, on_valid)
        if self._pending_validation is not None:
            self._parts.request_histories(value.agenda.participants)

    def verify_evidence(self, value: SlotValue, certificate: QuorumCertificate, evidence: bytes) -> bool:
        """The evidence for a released value proves that its dealings can be opened, which nobody does."""
        return not evidence or isinstance(value, ReleasedValue)

    def _start_proposal(self) -> None:
        if self._propose is not None and (value := self.build_value()):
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

    def _confirms_exemptions(self, agenda: Agenda) -> bool:
        if not agenda.exempt_ids and len(self.proposed_views) > MAX_EXEMPTING_PROPOSALS:
            return True
        return agenda.exempt_ids == self.rules.list_exempt_sessions(agenda)
