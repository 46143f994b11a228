"""The timeouts of requests that await their replies."""

from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

from peermean.protocol.core.timeouts import REQUEST_ROUND_TRIPS
from peermean.protocol.liveness.clock import Clock

Key = TypeVar("Key", bound=Hashable)


class RequestTimers(Generic[Key]):
    """Contains each key from `start_timer` until `cancel_timer`, or until it calls `on_timeout` with it."""

    def __init__(self, clock: Clock, on_timeout: Callable[[Key], None]) -> None:
        self._clock = clock
        self._on_timeout = on_timeout
        self._timer_ids: dict[Key, object] = {}

    def __len__(self) -> int:
        return len(self._timer_ids)

    def __contains__(self, key: Key) -> bool:
        return key in self._timer_ids

    def start_timer(self, key: Key) -> None:
        timer_id = self._timer_ids[key] = object()

        def handle_timeout() -> None:
            if self._timer_ids.get(key) is timer_id:
                del self._timer_ids[key]
                self._on_timeout(key)

        self._clock.call_after_round_trips(REQUEST_ROUND_TRIPS, handle_timeout)

    def cancel_timer(self, key: Key) -> None:
        self._timer_ids.pop(key, None)
