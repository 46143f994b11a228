"""Tells a request that is slow from one that is *blocked*. Neither ends; only a caller stops waiting.

Load alone blocks nothing: a request is blocked if the holders that answer and accept it are no write quorum,
or if nothing has brought it forward for `OUTAGE_SECONDS` besides the time of its upload.
"""

import math
from typing import NamedTuple

from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS, OUTAGE_SECONDS
from peermean.protocol.entry.calls import Operation
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.liveness.failure_detector import PeerState
from peermean.protocol.register.attempts import Stage

MAX_SILENCE_SECONDS = INPUT_CALL_SECONDS / 2
"""A holder that is silent for longer is unreachable."""
RECHECK_SECONDS = MAX_SILENCE_SECONDS / 2
"""A request without progress for this long has each holder probed at this interval."""
ADMISSION_REASON = "it waits for the nodes to admit the session"
_STAGE_PROGRESS = {Stage.NUMBERED: 0.05, Stage.PREPARING: 0.1, Stage.CERTIFYING: 0.7, Stage.REGISTERING: 0.9}


class Delay(NamedTuple):
    reason: str
    is_blocked: bool = False


class RequestDelays:
    def __init__(self, entry: EntryComponent) -> None:
        self._services = entry.services
        self._entry = entry
        self._shard = entry.submitter.writer.shard
        self._states: dict[int, PeerState] = {}
        """Of the holders, while they are watched. The failure detector forgets one between its probes."""
        self._heard_at_seconds: dict[int, float] = {}
        self._watched_since_seconds = math.inf
        self._advanced_at_seconds = -math.inf
        """Of the latest dealing, for the requests behind it."""

    @property
    def has_write_quorum(self) -> bool:
        """Whether a write quorum has answered recently. It holds only while the holders are watched."""
        limit_seconds = self._services.clock.get_seconds() - MAX_SILENCE_SECONDS
        silent_holders = {key for key in self._states if self._get_heard_time(key) < limit_seconds}
        return self._watched_since_seconds < math.inf and self._leaves_write_quorum(silent_holders)

    def handle_round(self, waiting_since_seconds: dict[bytes, float]) -> None:
        """`waiting_since_seconds` has, for each unsettled request, the clock's time at which it was made."""
        services, now_seconds = self._services, self._services.clock.get_seconds()
        if running := self._entry.submitter.find_dealing_operation():
            self._advanced_at_seconds = running.advanced_at_seconds
        if not waiting_since_seconds:
            self._states, self._heard_at_seconds, self._watched_since_seconds = {}, {}, math.inf
        elif any(self._get_idle_seconds(*item) > RECHECK_SECONDS for item in waiting_since_seconds.items()):
            self._watched_since_seconds = min(self._watched_since_seconds, now_seconds)
        for holder in self._shard.holder_weights if self._watched_since_seconds < math.inf else ():
            self._heard_at_seconds[holder] = self._get_heard_time(holder)
            is_due = now_seconds - self._heard_at_seconds[holder] > RECHECK_SECONDS
            if is_due and holder != services.own_index and services.can_reach(holder):
                self._states[holder] = services.failure_detector.watch_peer(holder)

    def find_delay(self, session_id: bytes, waiting_since_seconds: float) -> Delay:
        operation = self._entry.submitter.find_session_operation(session_id)
        running = operation or self._entry.submitter.find_dealing_operation()
        upload_seconds = running.max_upload_seconds if running else 0.0
        idle_seconds = self._get_idle_seconds(session_id, waiting_since_seconds)
        unreachable_holders = self._find_unreachable_holders(upload_seconds)
        if idle_seconds > RECHECK_SECONDS and not self._leaves_write_quorum(unreachable_holders):
            count = len(self._shard.holder_weights)
            return Delay(
                f"{len(unreachable_holders)} of the {count} nodes that store it are unreachable", True
            )
        if (
            operation
            and idle_seconds > MAX_SILENCE_SECONDS + upload_seconds
            and not self._leaves_write_quorum(unreachable_holders | operation.refusing_holders)
        ):
            return Delay("too many of the nodes that store it refuse it or are unreachable", True)
        is_stalled = min(idle_seconds, self._get_watched_seconds()) > OUTAGE_SECONDS + upload_seconds
        return Delay(self._describe_stage(session_id, operation, running), is_stalled)

    def estimate_progress(self, session_id: bytes) -> float:
        operation = self._entry.submitter.find_session_operation(session_id)
        if operation is None:
            return 0.0
        progress = _STAGE_PROGRESS[operation.attempt.stage]
        if operation.attempt.stage is Stage.PREPARING:
            share = self._shard.count_share_indexes(operation.accepting_holders) / len(self._shard.holders)
            progress += share * (_STAGE_PROGRESS[Stage.CERTIFYING] - progress)
        return round(progress, 2)

    def _describe_stage(
        self, session_id: bytes, operation: Operation | None, running: Operation | None
    ) -> str:
        if operation is None:
            if session_id not in self._entry.context.sessions:
                return ADMISSION_REASON
            return "it waits for earlier requests" if running else "it waits for the nodes"
        if operation.attempt.stage is Stage.NUMBERED:
            return "it waits for its turn at the node that masks it"
        if operation.attempt.stage is Stage.PREPARING:
            return "it is being sent to the nodes that store it"
        return "it waits for the nodes to confirm it"

    def _get_idle_seconds(self, session_id: bytes, waiting_since_seconds: float) -> float:
        submitter = self._entry.submitter
        if operation := submitter.find_session_operation(session_id):
            waiting_since_seconds = max(waiting_since_seconds, operation.advanced_at_seconds)
        elif session_id in self._entry.context.sessions:
            waiting_since_seconds = max(waiting_since_seconds, self._advanced_at_seconds)
        return self._services.clock.get_seconds() - waiting_since_seconds

    def _get_heard_time(self, holder: int) -> float:
        state = self._states.get(holder)
        return max(
            self._heard_at_seconds.get(holder, -math.inf), state.heard_at_seconds if state else -math.inf
        )

    def _get_watched_seconds(self) -> float:
        return self._services.clock.get_seconds() - self._watched_since_seconds

    def _find_unreachable_holders(self, upload_seconds: float) -> set[int]:
        """A holder that has answered just before the upload may have its probes queued behind its share."""
        now_seconds, unanswered = (
            self._services.clock.get_seconds(),
            self._entry.context.probes.unanswered_holders,
        )
        return {
            holder
            for holder, state in self._states.items()
            if min(now_seconds - self._get_heard_time(holder), self._get_watched_seconds())
            > MAX_SILENCE_SECONDS + upload_seconds * (state.is_connected and holder not in unanswered)
        }

    def _leaves_write_quorum(self, missing_holders: set[int]) -> bool:
        holders = self._shard.holder_weights.keys() - missing_holders
        return self._shard.count_share_indexes(holders) >= self._shard.write_quorum
