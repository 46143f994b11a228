"""The organizer's side of closing: which batch a session joins, and when that batch starts.

A close is signed and sent at once, so submissions end everywhere even if the batch waits. All organizers
close into the same batches. Like a group commit, one of them *seals* a batch when no further close is likely
to follow soon, and later if earlier instances are still running (journal/batches.md).

A seal only tells members which sessions to start with. Without it they start after a timeout, with the closes
that they have. An empty seal comes first if other organizers could still join, and tells them not to.
"""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from peermean.protocol.core.frames import Close, Seal
from peermean.protocol.core.timeouts import (
    BATCH_IDLE_SECONDS,
    BATCH_WINDOW_SECONDS,
    MAX_BATCH_WINDOW_SECONDS,
    SEAL_NOTICE_SECONDS,
    SEAL_TAKEOVER_SECONDS,
    SUSTAINED_BATCH_INTERVAL_SECONDS,
)
from peermean.protocol.engine.batch_runner import BatchRunner
from peermean.protocol.instance.context import Services
from peermean.protocol.sessions.announcement import sign_close, sign_seal
from peermean.protocol.sessions.batches import BatchRecord, SessionLoad, can_share_instance, select_sessions
from peermean.protocol.sessions.history import HistoryStore
from peermean.protocol.sessions.registry import Registry, SessionRecord

MAX_OVERLAPPING_INSTANCES = 4
"""While this many run, a batch keeps growing. An instance costs about as much as 9 more sessions."""
BURST_BATCH_COUNT = 3
"""The size of the token bucket that spaces batches by `SUSTAINED_BATCH_INTERVAL_SECONDS`."""


@dataclass
class _BatchTimes:
    """In monotonic seconds."""

    first_close: float
    last_close: float
    token: float
    """When the token bucket allows the seal."""
    due: float | None = None
    notice: float | None = None


class BatchFormer:
    def __init__(
        self,
        services: Services,
        registry: Registry,
        histories: HistoryStore,
        runner: BatchRunner,
        count_running_instances: Callable[[], int],
        on_close: Callable[[SessionRecord, Close], None],
        on_seal: Callable[[Seal], None],
    ) -> None:
        self._services = services
        self._registry = registry
        self._histories = histories
        self._runner = runner
        self._count_running_instances = count_running_instances
        self._on_close = on_close
        self._on_seal = on_seal
        self._times: dict[int, _BatchTimes] = {}
        """Per unsealed batch."""
        self._token_seconds = -math.inf

    def close_session(self, record: SessionRecord) -> None:
        is_first_session = self._registry.may_be_first_session(record) and not any(
            other.close is not None for other in self._registry.unfinished.values()
        )
        history_id = self._histories.get_latest_id(record.topic)
        unsigned = Close(record.session_id, self._choose_batch(record), history_id, is_first_session)
        self._on_close(record, sign_close(self._services.identity, unsigned))

    def cancel_session(self, record: SessionRecord) -> None:
        """An open session is closed as well, because an instance must decide its refusal."""
        close = record.close or Close(record.session_id, self._choose_batch(record), b"", False)
        self._on_close(record, sign_close(self._services.identity, replace(close, is_cancellation=True)))

    def handle_close(self, close: Close) -> None:
        """Note a close of any organizer."""
        now_seconds = self._services.host.get_monotonic_seconds()
        batch = self._runner.batches.get(close.batch_number)
        if batch is None or not batch.is_forming:
            self.seal_due_batches()
            return
        if close.batch_number not in self._times:
            token_seconds = self._take_token(now_seconds)
            self._times[close.batch_number] = _BatchTimes(now_seconds, now_seconds, token_seconds)
        self._times[close.batch_number].last_close = now_seconds
        self._services.host.call_later(BATCH_IDLE_SECONDS, self.seal_due_batches)
        self.seal_due_batches()

    def seal_due_batches(self) -> None:
        for number, times in list(self._times.items()):
            batch = self._runner.batches.get(number)
            if batch is None or not batch.is_forming:
                del self._times[number]
            else:
                self._seal_if_due(batch, times)

    def _take_token(self, now_seconds: float) -> float:
        interval_seconds = SUSTAINED_BATCH_INTERVAL_SECONDS
        earliest_seconds = now_seconds - (BURST_BATCH_COUNT - 1) * interval_seconds
        token_seconds = max(self._token_seconds + interval_seconds, earliest_seconds)
        self._token_seconds = min(token_seconds, now_seconds + interval_seconds)
        return self._token_seconds

    def _choose_batch(self, record: SessionRecord) -> int:
        runner, load = self._runner, self._runner.get_load(record)
        for batch in runner.batches.values():
            if (
                batch.is_forming
                and batch.seal is None
                and can_share_instance([*self._list_loads(batch), load])
            ):
                return batch.number
        numbers = itertools.count(self._registry.certified_batch_number + 1)
        return next(number for number in numbers if number not in runner.batches)

    def _list_loads(self, batch: BatchRecord) -> list[SessionLoad]:
        return list(map(self._runner.get_load, self._runner.list_records(batch)))

    def _seal_if_due(self, batch: BatchRecord, times: _BatchTimes) -> None:
        """The batch's organizer with the lowest index seals it. The others take over in turn."""
        services, records = self._services, self._runner.list_records(batch)
        organizers = sorted({record.organizer for record in records})
        if services.own_index not in organizers:
            return
        now_seconds = services.host.get_monotonic_seconds()
        open_organizers = {
            record.organizer for record in self._registry.unfinished.values() if record.is_open
        }
        takeover_seconds = organizers.index(services.own_index) * SEAL_TAKEOVER_SECONDS
        if times.due is None and (not open_organizers or self._is_due(batch, times, now_seconds)):
            times.due = now_seconds + takeover_seconds
            services.host.call_later(takeover_seconds, self.seal_due_batches)
        if times.due is None or now_seconds < times.due:
            return
        may_be_joined = bool(open_organizers - {services.own_index}) and not self._is_full(batch)
        if may_be_joined and times.notice is None:
            times.notice = now_seconds
            services.host.call_later(SEAL_NOTICE_SECONDS, self.seal_due_batches)
            self._on_seal(sign_seal(services.roster, services.identity, batch.number, ()))
        elif not may_be_joined or now_seconds >= (times.notice or 0) + SEAL_NOTICE_SECONDS:
            session_ids = select_sessions(
                (record.session_id, self._runner.get_load(record)) for record in records
            )
            self._on_seal(sign_seal(services.roster, services.identity, batch.number, tuple(session_ids)))

    def _is_full(self, batch: BatchRecord) -> bool:
        loads = self._list_loads(batch)
        return not can_share_instance([*loads, loads[-1]])

    def _is_due(self, batch: BatchRecord, times: _BatchTimes, now_seconds: float) -> bool:
        running_count = self._count_running_instances()
        is_idle = not running_count and now_seconds >= times.last_close + BATCH_IDLE_SECONDS
        is_overloaded = running_count >= MAX_OVERLAPPING_INSTANCES
        window_seconds = MAX_BATCH_WINDOW_SECONDS if is_overloaded else BATCH_WINDOW_SECONDS
        due_seconds = max(times.first_close + window_seconds, times.token)
        return is_idle or now_seconds >= due_seconds or self._is_full(batch)
