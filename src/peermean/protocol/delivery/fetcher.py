"""Requests for missing data, which move on to further sources after each timeout."""

from collections.abc import Callable, Hashable, Iterable
from typing import Generic, TypeVar

from peermean.protocol.core.step import Callback

Source = TypeVar("Source", bound=Hashable)


class Fetcher(Generic[Source]):
    """One fetch, from `start` until `stop`. The caller verifies the replies.

    `choose_sources(attempt)` returns the sources of an attempt, counted from 0, and filters them by liveness.
    `send_request` receives those that were not asked before. With `repeats_requests`, for frames that no
    outbox resends, every attempt may ask them again. The last of `attempt_count` attempts has no timeout.
    """

    def __init__(
        self,
        call_after_round_trips: Callable[[float, Callback], None],
        timeout_round_trips: float,
        choose_sources: Callable[[int], Iterable[Source]],
        send_request: Callable[[list[Source]], object],
        attempt_count: float = 2,
        repeats_requests: bool = False,
    ) -> None:
        self.attempt = 0
        self.asked_sources: set[Source] = set()
        self._call_after_round_trips = call_after_round_trips
        self._timeout_round_trips = timeout_round_trips
        self._callbacks: tuple[Callable[[int], Iterable[Source]], Callable[[list[Source]], object]] | None = (
            choose_sources,
            send_request,
        )
        self._attempt_count = attempt_count
        self._repeats_requests = repeats_requests

    @property
    def is_exhausted(self) -> bool:
        return self.attempt + 1 >= self._attempt_count

    def start(self) -> None:
        attempt = self.attempt
        self.send_requests()
        if self._callbacks is not None and attempt + 1 < self._attempt_count:
            self._call_after_round_trips(self._timeout_round_trips, lambda: self._handle_timeout(attempt))

    def stop(self) -> None:
        self._callbacks = None

    def send_requests(self) -> None:
        """Choose the sources of the current attempt again, and ask the new ones."""
        if self._callbacks is None:
            return
        choose_sources, send_request = self._callbacks
        sources = dict.fromkeys(choose_sources(self.attempt))
        new_sources = [source for source in sources if source not in self.asked_sources]
        if new_sources and self._callbacks is not None:
            self.asked_sources.update(new_sources)
            send_request(new_sources)

    def start_next_attempt(self) -> None:
        """End the current attempt before its timeout, unless it is the last."""
        if not self.is_exhausted:
            self.attempt += 1
            if self._repeats_requests:
                self.asked_sources.clear()
            self.start()

    def _handle_timeout(self, attempt: int) -> None:
        if attempt == self.attempt:
            self.start_next_attempt()
