"""The coordinator's deadline for live members that have no entry yet; see journal/late-bindings.md."""

import math

from peermean.protocol.core import timeouts
from peermean.protocol.core.hedge_timer import HedgeTimer
from peermean.protocol.core.step import Callback, Context
from peermean.protocol.core.timeouts import VICTIM_DELAY_HEDGES
from peermean.protocol.core.uplink import compute_slow_member_seconds

SHARE_PER_HEDGE = 0.01
"""For each such share of awaited members, the deadline is one hedge later."""
TAIL_FACTOR = 1.5
"""The last members have at least this multiple of the time that the reports since the quorum took."""


class ReportDeadline:
    """That of one view. Its times count from the start of `timer`."""

    def __init__(self, context: Context, timer: HedgeTimer, on_expiry: Callback) -> None:
        self.is_expired = False
        self._context = context
        self._timer = timer
        self._on_expiry = on_expiry
        self._quorum_seconds = self._deadline_seconds = math.inf

    def update_deadline(self, awaited_count: int, grace_end_seconds: float) -> None:
        """Move the deadline earlier if possible. The first call marks the quorum of reports."""
        context, timer = self._context, self._timer
        elapsed_seconds, hedge_seconds = timer.get_elapsed_seconds(), timer.get_hedge_seconds()
        self._quorum_seconds = min(self._quorum_seconds, elapsed_seconds)
        victim_seconds = self._quorum_seconds + VICTIM_DELAY_HEDGES * hedge_seconds
        awaited_share = awaited_count / context.roster.member_count
        tail_seconds = TAIL_FACTOR * (elapsed_seconds - self._quorum_seconds)
        share_seconds = elapsed_seconds + max(hedge_seconds * awaited_share / SHARE_PER_HEDGE, tail_seconds)
        # A later deadline would outlast this view, and likewise every further view.
        max_seconds = self._quorum_seconds + timeouts.REPORT_ROUND_TRIPS * context.get_round_trip_seconds()
        slow_seconds = context.timeout_factor * compute_slow_member_seconds(context.roster.member_count)
        min_seconds = max(grace_end_seconds, context.upload_seconds) + slow_seconds
        deadline_seconds = max(min(max(victim_seconds, share_seconds), max_seconds), min_seconds)
        if deadline_seconds < self._deadline_seconds:
            self._deadline_seconds = deadline_seconds
            context.call_later(deadline_seconds - elapsed_seconds, self._handle_expiry)

    def _handle_expiry(self) -> None:
        self.is_expired = True
        self._on_expiry()
