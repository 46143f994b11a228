"""Decides when a member stops waiting for its neighbors in one round.

A neighbor that is skipped loses its masks with this member for the session, so a round ends only when at
least 2F + 1 neighbors have answered, and each other one is down, is known to be late, or has run into the
timeout. The timeout starts once most neighbors are accounted for. It grows from round to round, so that a
neighbor that had to wait out one round's timeout is still in time for the next.
"""

from collections.abc import Collection

from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.dealers import is_guest
from peermean.protocol.core.step import Callback, Context, ProtocolViolationError
from peermean.protocol.core.timeouts import OPTIONAL_ANSWER_TICKS
from peermean.protocol.liveness.failure_rules import is_responsive


def require_member(member: int, allowed_members: Collection[int]) -> None:
    if member not in allowed_members:
        raise ProtocolViolationError(f"member {member} is not a neighbor that takes part in this exchange")


def require_dealer(context: Context, sender: int, allowed_members: Collection[int]) -> None:
    """Like `require_member`, but also allow the guest IDs, which `GuestRouter` has checked."""
    if not is_guest(context.roster, sender):
        require_member(sender, allowed_members)


def require_neighborhood(context: Context, vertex: int, sender: int) -> None:
    """Raise unless `sender` and this member are each `vertex` or one of its neighbors."""
    if not 0 <= vertex < context.roster.member_count:
        raise ProtocolViolationError(f"vertex {vertex} is not a member")
    if not {sender, context.own_index} <= {vertex, *context.roster.neighbors[vertex]}:
        raise ProtocolViolationError(f"member {sender} shares no dealing of vertex {vertex} with this member")


class Round:
    """Collects answers from its creation on, and runs `on_end` once after `begin`, as a separate job."""

    def __init__(self, context: Context, peers: Collection[int], timeout_ticks: float) -> None:
        self._context = context
        self._timeout_ticks = timeout_ticks
        self._on_end: Callback | None = None
        self._neighbors = frozenset(peers)
        self._peers = set(peers)
        self._answered: set[int] = set()
        self._optional_peers: Collection[int] = ()
        self._skipped_peers: Collection[int] = ()
        self._has_timer = False
        self._is_cancelled = False

    def add_peers(self, peers: Collection[int]) -> None:
        """Also wait for `peers`, whose answers do not count toward the 2F + 1."""
        self._peers.update(peers)

    def begin(self, on_end: Callback, optional_peers: Collection[int] = ()) -> None:
        """`optional_peers` hold up the round only briefly, but are late only after the full timeout."""
        self._optional_peers = optional_peers
        self._on_end = on_end
        self.check_progress()

    def cancel(self) -> None:
        self._is_cancelled = True
        self._on_end = None

    def record_answer(self, neighbor: int) -> None:
        self._answered.add(neighbor)
        self.check_progress()

    def check_progress(self) -> None:
        required_count = min(RECEIPT_THRESHOLD, len(self._neighbors))
        if self._on_end is None or len(self._answered & self._neighbors) < required_count:
            return
        awaited = self._get_awaited()
        if all(peer in self._skipped_peers for peer in awaited):
            self._context.call_soon(self._end_round)
        elif not self._has_timer and 2 * len(awaited) < len(self._peers):
            self._has_timer = True
            self._context.call_after_idle_ticks(self._timeout_ticks, self._handle_timeout)
            if self._optional_peers:
                self._context.call_after_ticks(OPTIONAL_ANSWER_TICKS, self._skip_optional_peers)

    def _skip_optional_peers(self) -> None:
        self._skipped_peers = self._optional_peers
        self.check_progress()

    def _get_awaited(self) -> list[int]:
        return [peer for peer in self._peers - self._answered if is_responsive(self._context, peer)]

    def _handle_timeout(self) -> None:
        if not self._is_cancelled and (self._on_end is not None or self._skipped_peers):
            late_members = (peer for peer in self._get_awaited() if not is_guest(self._context.roster, peer))
            self._context.memory.late_members.update(late_members)
            self._end_round()

    def _end_round(self) -> None:
        on_end, self._on_end = self._on_end, None
        if on_end is not None:
            on_end()
