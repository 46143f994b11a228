"""Notices that a dealer's current round is overdue, or has stalled."""

from functools import partial

from peermean.protocol.core.hedge_timer import HedgeTimer
from peermean.protocol.core.step import Callback, Context
from peermean.protocol.core.timeouts import DOWN_ROUND_TRIPS, STALL_HEDGES


class ProgressTimer:
    """A round is *overdue* if its last answers are late compared with the others, and after a stall."""

    def __init__(self, context: Context, timer: HedgeTimer, on_overdue: Callback, on_stall: Callback) -> None:
        self.is_overdue = False
        self._context = context
        self._timer = timer
        self._on_overdue = on_overdue
        self._on_stall = on_stall
        self._round_count = 0

    def stop(self) -> None:
        self._round_count, self.is_overdue = self._round_count + 1, False

    def record_progress(self) -> None:
        self.stop()
        self._start_stall_timer()

    def expect_answers(self, hedge_count: int = 2) -> None:
        self._timer.call_after_hedges(hedge_count, partial(self._handle_overdue, self._round_count))

    def expect_commits(self) -> None:
        """Under load, commits take far longer than other answers, and the round trip follows them."""
        self._context.call_after_round_trips(
            DOWN_ROUND_TRIPS, partial(self._handle_overdue, self._round_count)
        )

    def _start_stall_timer(self) -> None:
        self._timer.call_after_upload(STALL_HEDGES, partial(self._handle_stall, self._round_count))

    def _handle_overdue(self, round_count: int) -> None:
        if round_count == self._round_count and not self.is_overdue:
            self.is_overdue = True
            self._on_overdue()

    def _handle_stall(self, round_count: int) -> None:
        if round_count == self._round_count:
            self._start_stall_timer()
            self.expect_answers(hedge_count=1)
            self._on_stall()
