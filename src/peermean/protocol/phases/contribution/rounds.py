"""Decides when a member stops waiting for its neighbors in one round.

A round ends when 2F + 1 holders have answered, and the other peers have answered, are down, or have had one
more hedge. With few live holders, all but F of them and two hedges suffice. F cheaters can neither start a
hedge early nor prevent it. A skipped peer stays countable,
because it can still use this member's mask through a late binding.
"""

from collections.abc import Collection

from peermean.membership.roster import FAULT_BOUND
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


def is_isolated(context: Context, holders: Collection[int], busy_holders: Collection[int] = ()) -> bool:
    return sum(not context.is_down(peer) or peer in busy_holders for peer in holders) < RECEIPT_THRESHOLD


class Round:
    """Collects answers from its creation on, and runs `on_end` once after `begin`, as a separate job.

    The hedge can expire before `begin`, so the delays of consecutive rounds do not add up.
    """

    def __init__(self, context: Context, timer: HedgeTimer, holders: Collection[int]) -> None:
        self.peers = set(holders)
        self.on_shortage: Callback = lambda: None
        """Called if at most F holders have answered and F more may, since cheaters can then block it."""
        self._context = context
        self._timer = timer
        self._holders = frozenset(holders)
        self._answered: set[int] = set()
        self._on_end: Callback | None = None
        self._timers: set[int] = set()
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

    def count_available_peers(self) -> int:
        """Return how many holders have answered, or may still."""
        awaited = self.peers & self._holders - self._answered
        return len(self._answered & self._holders) + sum(not self._context.is_down(peer) for peer in awaited)

    def check_progress(self) -> None:
        is_over = self._is_expired or self.peers <= self._answered
        answer_count = len(self._answered & self._holders)
        if (
            not is_over
            and answer_count > FAULT_BOUND
            and (answer_count >= RECEIPT_THRESHOLD or not is_isolated(self._context, self._holders))
        ):
            awaited = {peer for peer in self.peers - self._answered if not self._context.is_down(peer)}
            is_over = not awaited
            hedge_count = 1 if answer_count >= RECEIPT_THRESHOLD else 2
            is_nearly_over = hedge_count == 1 or len(awaited & self._holders) <= FAULT_BOUND
            if is_nearly_over and 0 < len(awaited) < len(self._answered) and hedge_count not in self._timers:
                self._timers.add(hedge_count)
                self._timer.call_after_hedges(hedge_count, self._handle_timeout)
        if is_over and self._on_end is not None:
            self._context.call_soon(self._end_round)
        elif self._on_end and self.count_available_peers() - FAULT_BOUND <= answer_count <= FAULT_BOUND:
            self.on_shortage()

    def _handle_timeout(self) -> None:
        self._is_expired = True
        self.check_progress()

    def _end_round(self) -> None:
        on_end, self._on_end = self._on_end, None
        if on_end is not None:
            on_end()
