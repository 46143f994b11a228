"""Turns a refused or invalid request into a `Rejection`, and limits the requests of each peer."""

from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from typing import Any

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.decoding import ProtocolViolationError
from peermean.protocol.components.component import FrameHandler
from peermean.protocol.entry.context import RefusalError
from peermean.protocol.entry.frames import Cause, Rejection
from peermean.protocol.services import Services

MAX_VIOLATIONS_PER_WINDOW = 32
"""Per peer. An invalid request can cost a joint circuit and a key exchange before its fault is found."""
WINDOW_SECONDS = 10.0
MAX_REQUESTS_PER_SECOND = 256
"""Per peer. A valid duplicate still costs its signature checks, and a withdrawal a write."""
MAX_REASON_LENGTH = 200
RECENT_REJECTION_COUNT = 64


class RequestGuard:
    def __init__(self, services: Services) -> None:
        self.recent_rejections: deque[tuple[int, Cause, str]] = deque(maxlen=RECENT_REJECTION_COUNT)
        """The peer, cause and reason of the final rejections that this member has received, for diagnosis."""
        self._services = services
        self._violation_counts: Counter[int] = Counter()
        self._request_counts: Counter[int] = Counter()

    def limit_rate(self, handler: FrameHandler) -> FrameHandler:
        """Return `handler` with the rate limit, for `wrap_handler`. A sender repeats a refused frame."""

        def handle_request(peer: int, frame: object) -> None:
            if not self._request_counts:
                self._services.host.call_later(1.0, self._request_counts.clear)
            self._request_counts[peer] += 1
            if self._request_counts[peer] > MAX_REQUESTS_PER_SECOND:
                self._services.counters["entry_throttled_requests"] += 1
                raise RefusalError(Cause.UNAVAILABLE, f"more than {MAX_REQUESTS_PER_SECOND} requests in 1 s")
            handler(peer, frame)

        return handle_request

    def wrap_handler(self, handler: FrameHandler, get_subject: Callable[[Any], bytes]) -> FrameHandler:
        return partial(self._handle_request, handler, get_subject)

    def record_rejection(self, peer: int, rejection: Rejection) -> None:
        self._services.counters[f"entry_rejections_{rejection.cause.name.lower()}"] += 1
        if rejection.cause is not Cause.UNAVAILABLE:
            self.recent_rejections.append((peer, rejection.cause, rejection.reason[:MAX_REASON_LENGTH]))

    def _handle_request(
        self, handler: FrameHandler, get_subject: Callable[[Any], bytes], peer: int, frame: object
    ) -> None:
        def reject_frame(cause: Cause, error: Exception) -> None:
            subject = get_subject(frame)[:DIGEST_SIZE]
            self._services.send_frame(peer, Rejection(subject, type(frame).__name__, cause, str(error)))

        if self._violation_counts[peer] >= MAX_VIOLATIONS_PER_WINDOW:
            self._services.counters["entry_ignored_requests"] += 1
            return
        try:
            handler(peer, frame)
        except RefusalError as error:
            reject_frame(error.cause, error)
        except ProtocolViolationError as error:
            if not self._violation_counts:
                self._services.host.call_later(WINDOW_SECONDS, self._violation_counts.clear)
            self._violation_counts[peer] += 1
            reject_frame(Cause.INVALID, error)
            raise
