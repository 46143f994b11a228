"""Decides when a member stops waiting for its neighbors in one round.

A round ends when 2F + 1 holders have answered, and the other peers have answered, are down, or have had one
more hedge. F cheaters can neither start that hedge early nor prevent it. A skipped peer stays countable,
because it can still use this member's mask through a late binding.
"""

from collections.abc import Collection

from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.dealers import is_guest
from peermean.protocol.core.hedge_timer import HedgeTimer
from peermean.protocol.core.step import Callback, Context, ProtocolViolationError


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
    """Collects answers from its creation on, and runs `on_end` once after `begin`, as a separate job.

    The hedge can expire before `begin`, so the delays of consecutive rounds do not add up.
    """

    def __init__(self, context: Context, timer: HedgeTimer, holders: Collection[int]) -> None:
        self.peers = set(holders)
        self.required_count = RECEIPT_THRESHOLD
        """Of answers from `holders`."""
        self._context = context
        self._timer = timer
        self._holders = frozenset(holders)
        self._answered: set[int] = set()
        self._on_end: Callback | None = None
        self._has_timer = False
        self._is_expired = False

    def begin(self, on_end: Callback) -> None:
        self._on_end = on_end
        self.check_progress()

    def cancel(self) -> None:
        self._on_end = None

    def expire(self) -> None:
        """End the round if it has begun, however few have answered."""
        if self._on_end is not None:
            self._handle_timeout()

    def record_answer(self, peer: int) -> None:
        self._answered.add(peer)
        self.check_progress()

    def check_progress(self) -> None:
        is_over = self._is_expired or self.peers <= self._answered
        if not is_over and len(self._answered & self._holders) >= self.required_count:
            awaited_count = sum(not self._context.is_down(peer) for peer in self.peers - self._answered)
            is_over = not awaited_count
            if 0 < awaited_count < len(self._answered) and not self._has_timer:
                self._has_timer = True
                self._timer.call_after_hedges(1, self._handle_timeout)
        if is_over and self._on_end is not None:
            self._context.call_soon(self._end_round)

    def _handle_timeout(self) -> None:
        self._is_expired = True
        self.check_progress()

    def _end_round(self) -> None:
        on_end, self._on_end = self._on_end, None
        if on_end is not None:
            on_end()
