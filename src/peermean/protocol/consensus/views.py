"""Synchronization of views between neighbors, so that a leader that is down or stalls is replaced.

A member moves to a higher view when

- F + 1 neighbors announce it, since one of them is honest, or a certificate proves it (`join_view`);
- its timeout expires. The timer starts only once this member and most of its neighbors are ready in the
  view, so a minority cannot run ahead and slow earlier steps cause no timeout. It grows with the time that
  this member took to become ready, which follows the batch and the load. Each expiry doubles it. The first
  expiries end the view for all, so a member also adopts the factor that F + 1 neighbors announce;
- the leader of its current view skips it, or F + 1 neighbors of that leader report it as faulty.
  These notices are signed and flooded. A leader that falls silent in its view may be in a long job, so each
  later leader gets twice as long.

Views affect only liveness. No rule here is needed for safety.
"""

from collections.abc import Callable
from functools import partial

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.quorum import format_member_names, get_leader
from peermean.protocol.core.step import Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import (
    HEDGE_SHARE,
    IDLE_ROUND_SECONDS,
    MAX_PREPARATION_SECONDS,
    VIEW_ROUND_TRIPS,
)

MAX_BACKOFF_FACTOR = 16
PREPARATION_FACTOR = 3
"""Per second that this member took to become ready, the leader gets this many to wait for slower ones."""
VOTING_TIMEOUT_SHARE = 0.35
"""Of the view's timeout. After its proposal, a leader only collects votes."""
WATCHED_VIEW_COUNT = 4
"""The neighbors of this many first leaders probe them from the start."""
VIEW_WINDOW = 8
"""Messages for this many views beyond the current one are retained."""
MAX_VIEW = 2**31


class ViewNotice(Message, tag=41, frozen=True):
    role: str
    view: int
    is_ready: bool
    backoff_factor: int = 1

    @property
    def is_deferrable(self) -> bool:
        return self.view == 0


class SkipNotice(Message, tag=42, frozen=True):
    """The leader of `view` skips it, or one of its neighbors reports it as faulty."""

    role: str
    view: int
    signer: int
    signature: bytes


class ViewClock(Step):
    """The current view of `role`. `on_view(view)` is called for the first view and after each change."""

    def __init__(
        self,
        context: Context,
        role: str,
        on_view: Callable[[int], None],
        proposal_timeout_share: float = 1.0,
    ) -> None:
        super().__init__(context)
        self.role = role
        self.view = 0
        self.is_running = False
        self.is_leader_watched = False
        """Whether the leader's neighbors report its silence before `set_ready`, since it has no work yet."""
        self._on_view = on_view
        self._proposal_timeout_share = proposal_timeout_share
        self._backoff_factor = 1
        self._timeout_share = proposal_timeout_share
        self._is_ready = False
        self._is_stopped = False
        self._is_overdue = False
        self._started_at_seconds = self._preparation_seconds = 0.0
        self._suspicion: object | None = None
        """Identifies the leader's current silence."""
        self._timer_id = 0
        self._is_timer_running = False
        self._neighbor_views = dict.fromkeys(context.neighbors, 0)
        self._neighbor_factors = dict.fromkeys(context.neighbors, 1)
        self._ready_neighbors: set[int] = set()
        self._skip_signers: dict[int, set[int]] = {}

    @property
    def leader(self) -> int:
        return self.get_leader(self.view)

    def get_leader(self, view: int) -> int:
        return get_leader(self.context.roster, self.context.rotation_seed, self.role, view)

    def get_handlers(self) -> Handlers:
        return {ViewNotice: self._handle_view_notice, SkipNotice: self._handle_skip_notice}

    def start(self, view: int = 0) -> None:
        """Enter `view` or a higher one. A leader that is down is skipped even before `set_ready`."""
        if not self.is_running and not self._is_stopped:
            self.is_running, self._started_at_seconds = True, self.context.get_monotonic_seconds()
            self._enter_view(max(view, self.view))

    def set_ready(self) -> None:
        """Declare that this member has done its part, so that the leader is now expected to make progress."""
        if self._is_ready:
            return
        self._is_ready = True
        if self.is_running:
            elapsed_seconds = self.context.get_monotonic_seconds() - self._started_at_seconds
            if not self.is_leader_watched:
                self._preparation_seconds = min(elapsed_seconds, MAX_PREPARATION_SECONDS)
            self._announce_view()
            self._start_timer()
            self.handle_peer_change()
        self.context.call_after_round_trips(VIEW_ROUND_TRIPS, self._mark_overdue)

    def stop(self) -> None:
        self.is_running = False
        self._is_stopped = True
        self._cancel_timer()

    def join_view(self, view: int) -> None:
        """Move to `view`, which the caller knows that an honest member has reached, unless it is past."""
        if view > self.view and not self._is_stopped:
            self._enter_view(view)

    def restart_timer(self) -> None:
        """Give the leader the time for one round of votes, because it has made verified progress."""
        self._cancel_timer()
        self._timeout_share = VOTING_TIMEOUT_SHARE
        self._start_timer()

    def request_skip(self, view: int) -> None:
        """Skip `view` as its leader, or report it as faulty as its neighbor. Others do nothing."""
        context, leader = self.context, self.get_leader(view)
        is_entitled = leader == context.own_index or leader in context.neighbors
        if is_entitled and self._is_notice_needed(view, context.own_index):
            signature = context.identity.sign(self._compute_skip_statement(view))
            self._add_skip_notice(SkipNotice(self.role, view, context.own_index, signature))

    def list_awaited_peers(self) -> list[int]:
        """Include the next leaders, so that several which have stopped together cost one detection."""
        if not (self.is_running and (self._is_ready or self.is_leader_watched)):
            return []
        leaders = map(self.get_leader, range(self.view, max(WATCHED_VIEW_COUNT, self.view + 1)))
        return [leader for leader in leaders if leader in self.context.neighbors]

    def _is_leader_suspected(self) -> bool:
        return self.leader in self.list_awaited_peers() and self.context.is_suspected(self.leader)

    def handle_peer_change(self) -> None:
        if self.is_running and not self._is_ready:
            self._report_down_leader()
        if not self._is_leader_suspected():
            self._suspicion = None
        elif self._suspicion is None:
            self._suspicion = object()
            round_trip_count = 2 ** min(self.view, MAX_BACKOFF_FACTOR.bit_length())
            hedge_seconds = min(HEDGE_SHARE * self._preparation_seconds, IDLE_ROUND_SECONDS)
            round_trip_count += int(hedge_seconds / self.context.get_round_trip_seconds())
            self.context.call_after_round_trips(
                round_trip_count, partial(self._report_silent_leader, self._suspicion)
            )

    def describe_delay(self) -> str | None:
        context, roster = self.context, self.context.roster
        if not self.is_running or not self._is_overdue:
            return None
        description = (
            f"no quorum: the {self.role} needs {roster.quorum} of {roster.member_count} members, "
            f"and coordinator {roster.members[self.leader].name} has not reached them"
        )
        if down_neighbors := context.list_down_neighbors():
            description += f"; unreachable neighbors: {format_member_names(roster, down_neighbors)}"
        return description

    def list_missing_members(self) -> list[int]:
        return [self.leader] if self.is_running and self._is_ready else []

    def _report_down_leader(self) -> None:
        if self.leader in self.context.neighbors and self.context.is_down(self.leader):
            self.request_skip(self.view)

    def _report_silent_leader(self, suspicion: object) -> None:
        if suspicion is self._suspicion and self.is_running:
            self.request_skip(self.view)

    def _mark_overdue(self) -> None:
        self._is_overdue = True

    def _enter_view(self, view: int) -> None:
        self.view, self._timeout_share, self._suspicion = view, self._proposal_timeout_share, None
        self._skip_signers = {key: signers for key, signers in self._skip_signers.items() if key >= view}
        self._cancel_timer()
        if not self.is_running:
            return
        if view > 0 or self._is_ready:
            self._announce_view()
        self._start_timer()
        self._report_down_leader()
        if 0 < view < WATCHED_VIEW_COUNT and self._is_leader_suspected():
            self.request_skip(view)  # It fell silent before it had any work.
        self.handle_peer_change()
        self.context.call_soon(self._skip_view_if_requested)
        self._on_view(view)

    def _announce_view(self) -> None:
        notice = ViewNotice(self.role, self.view, self._is_ready, self._backoff_factor)
        self.context.multicast(self.context.neighbors, notice)

    def _handle_view_notice(self, sender: int, notice: ViewNotice) -> None:
        if notice.role != self.role or self._is_stopped:
            return
        if sender not in self._neighbor_views or not 0 <= notice.view < MAX_VIEW:
            raise ProtocolViolationError(f"invalid notice of view {notice.view} from member {sender}")
        self._neighbor_views[sender] = max(self._neighbor_views[sender], notice.view)
        self._neighbor_factors[sender] = min(notice.backoff_factor, MAX_BACKOFF_FACTOR)
        attested_factor = sorted(self._neighbor_factors.values())[-(FAULT_BOUND + 1)]
        self._backoff_factor = max(self._backoff_factor, attested_factor)
        if notice.is_ready:
            self._ready_neighbors.add(sender)
        self.join_view(sorted(self._neighbor_views.values())[-(FAULT_BOUND + 1)])
        self._start_timer()

    def _start_timer(self) -> None:
        if self._is_timer_running or not (self.is_running and self._is_ready):
            return
        ready_count = sum(self._neighbor_views[neighbor] >= self.view for neighbor in self._ready_neighbors)
        if 2 * ready_count > len(self.context.neighbors):
            self._is_timer_running = True
            factor = self._timeout_share * self._backoff_factor
            extra_seconds = factor * PREPARATION_FACTOR * self._preparation_seconds
            expire = partial(self._handle_timeout, self._timer_id)
            self.context.call_after_round_trips(
                factor * VIEW_ROUND_TRIPS, partial(self.context.call_later, extra_seconds, expire)
            )

    def _cancel_timer(self) -> None:
        self._timer_id += 1
        self._is_timer_running = False

    def _handle_timeout(self, timer_id: int) -> None:
        if timer_id == self._timer_id:
            self._backoff_factor = min(2 * self._backoff_factor, MAX_BACKOFF_FACTOR)
            self._enter_view(self.view + 1)

    def _compute_skip_statement(self, view: int) -> bytes:
        return compute_digest("skip view", self.context.consensus_id, self.role, view)

    def _is_skipped(self, view: int) -> bool:
        signers = self._skip_signers.get(view)
        return signers is not None and (len(signers) > FAULT_BOUND or self.get_leader(view) in signers)

    def _is_notice_needed(self, view: int, signer: int) -> bool:
        return (
            not self._is_stopped
            and self.view <= view <= self.view + VIEW_WINDOW
            and signer not in self._skip_signers.get(view, ())
            and not self._is_skipped(view)
        )

    def _handle_skip_notice(self, sender: int, notice: SkipNotice) -> None:
        if notice.role != self.role or not self._is_notice_needed(notice.view, notice.signer):
            return
        roster, leader = self.context.roster, self.get_leader(notice.view)
        if notice.signer != leader and notice.signer not in roster.neighbors[leader]:
            raise ProtocolViolationError(f"member {notice.signer} may not skip view {notice.view}")
        statement = self._compute_skip_statement(notice.view)
        if not verify_signature(roster.members[notice.signer].signing_key, statement, notice.signature):
            raise ProtocolViolationError(f"the notice to skip view {notice.view} has an invalid signature")
        self._add_skip_notice(notice)

    def _add_skip_notice(self, notice: SkipNotice) -> None:
        self._skip_signers.setdefault(notice.view, set()).add(notice.signer)
        self.context.broadcast(notice, notice.signer)
        self.context.call_soon(self._skip_view_if_requested)

    def _skip_view_if_requested(self) -> None:
        if self.is_running and self._is_skipped(self.view):
            self._enter_view(self.view + 1)
