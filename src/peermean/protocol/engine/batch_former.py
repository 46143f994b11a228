"""The organizer's side of closing: which batch a session joins, and when that batch starts.

A close is signed and sent at once, so submissions end everywhere even if the batch waits. Like a group
commit, the organizer *seals* the batch when no further close is likely to follow soon. The seal only tells
members to start. Without it they start after a timeout, with the closes that they have.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from peermean.protocol.core.frames import Close, Seal
from peermean.protocol.core.timeouts import BATCH_IDLE_SECONDS, BATCH_WINDOW_SECONDS
from peermean.protocol.instance.context import Services
from peermean.protocol.sessions.announcement import sign_close, sign_seal
from peermean.protocol.sessions.batches import SessionKind, SessionLoad, can_share_instance, estimate_load
from peermean.protocol.sessions.history import HistoryStore
from peermean.protocol.sessions.registry import Registry, SessionRecord


@dataclass
class _OpenBatch:
    number: int
    """The sequence number of its first session."""
    loads: list[SessionLoad] = field(default_factory=list)


class BatchFormer:
    def __init__(
        self,
        services: Services,
        registry: Registry,
        histories: HistoryStore,
        is_busy: Callable[[], bool],
        on_close: Callable[[SessionRecord, Close], None],
        on_seal: Callable[[Seal], None],
    ) -> None:
        self._services = services
        self._registry = registry
        self._histories = histories
        self._is_busy = is_busy
        self._on_close = on_close
        self._on_seal = on_seal
        self._open_batches: dict[SessionKind | None, _OpenBatch] = {}

    def close_session(self, record: SessionRecord) -> None:
        services, load = self._services, estimate_load(self._registry.get_spec(record))
        batch = self._open_batches.get(load.kind)
        if batch is not None and not can_share_instance([*batch.loads, load]):
            self._seal_batch(batch)
            batch = None
        if batch is None:
            batch = self._open_batches[load.kind] = _OpenBatch(record.sequence)
            services.host.call_later(BATCH_WINDOW_SECONDS, partial(self._seal_batch, batch))
        batch.loads.append(load)
        unfinished = self._registry.unfinished.values()
        is_first_session = self._registry.may_be_first_session(record) and not any(
            other.close is not None for other in unfinished
        )
        history_id = self._histories.get_latest_id(record.topic)
        unsigned = Close(record.session_id, batch.number, history_id, is_first_session)
        self._on_close(record, sign_close(services.identity, unsigned))
        if not any(other.organizer == record.organizer and other.close is None for other in unfinished):
            for open_batch in list(self._open_batches.values()):
                self._seal_batch(open_batch)
        elif not can_share_instance([*batch.loads, SessionLoad(1, load.kind)]):
            self._seal_batch(batch)
        else:
            services.host.call_later(BATCH_IDLE_SECONDS, partial(self._seal_if_idle, batch, len(batch.loads)))

    def _seal_if_idle(self, batch: _OpenBatch, session_count: int) -> None:
        """While other instances run, a batch that waits for its whole window saves more than it costs."""
        if len(batch.loads) == session_count and not self._is_busy():
            self._seal_batch(batch)

    def _seal_batch(self, batch: _OpenBatch) -> None:
        kind = batch.loads[0].kind
        if self._open_batches.get(kind) is batch:
            del self._open_batches[kind]
            services = self._services
            self._on_seal(sign_seal(services.roster, services.identity, batch.number, len(batch.loads)))
