"""The callers that wait for the verdict of a session's request. None of them affects the request."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from peermean.errors import PeermeanError
from peermean.protocol.chain.request_status import create_error
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.services import Services
from peermean.protocol.status import create_queued_error

ConfirmationCallback = Callable[[PeermeanError | None], None]


@dataclass(eq=False)
class _Waiter:
    callback: ConfirmationCallback
    has_timeout: bool
    requested_at: float | None
    is_replaced: bool = False
    """Whether it has made an earlier request, which may count although the current one fails."""


class RequestWaiters:
    """`describe_delay` returns why the request of a session is not committed yet."""

    def __init__(self, services: Services, describe_delay: Callable[[bytes], str]) -> None:
        self._host = services.host
        self._is_light = services.roster.is_light(services.own_index)
        self._describe_delay = describe_delay
        self._waiters: dict[bytes, list[_Waiter]] = {}

    def list_sessions(self) -> list[bytes]:
        return list(self._waiters)

    def add_waiter(
        self,
        session_id: bytes,
        callback: ConfirmationCallback,
        timeout_seconds: float | None,
        requested_at: float | None,
    ) -> None:
        waiter = _Waiter(callback, timeout_seconds is not None, requested_at)
        self._waiters.setdefault(session_id, []).append(waiter)
        if timeout_seconds is not None:
            self._host.call_later(timeout_seconds, partial(self._report_queued, session_id, waiter))

    def mark_replaced(self, session_id: bytes) -> None:
        for waiter in self._waiters.get(session_id, ()):
            waiter.is_replaced = True

    def report_result(self, session_id: bytes, result: WriteResult) -> None:
        for waiter in self._waiters.pop(session_id, ()):
            verdict = WriteResult.UNDECIDED if waiter.is_replaced else result
            waiter.callback(None if result is WriteResult.COMMITTED else create_error(session_id, verdict))

    def report_blocked(self, session_id: bytes) -> None:
        """End the waits that have no timeout of their own."""
        for waiter in [item for item in self._waiters.get(session_id, ()) if not item.has_timeout]:
            self._report_queued(session_id, waiter)

    def _report_queued(self, session_id: bytes, waiter: _Waiter) -> None:
        if waiter in (waiters := self._waiters.get(session_id, [])):
            waiters.remove(waiter)
            if not waiters:
                del self._waiters[session_id]
            error = create_queued_error(session_id.hex(), self._describe_delay(session_id), self._is_light)
            error.requested_at = waiter.requested_at
            waiter.callback(error)
