"""Starts large frames a few at a time over all links, so that small frames do not wait behind them.

A frame that a link has begun cannot be overtaken. If all links shared the uplink, each frame would block its
link until the whole upload ends, and together they would overflow the router's queue. So a large frame waits
until it fits the `UploadWindow`. The kernel reports what the peers have acknowledged, so they take no part.

No link counts for more than half of the window, and one whose peer takes nothing does not count. Links within
a local network are not scheduled, and neither is any link on a system without `TcpState`.
"""

import asyncio
import math
import time
from collections.abc import Callable
from operator import attrgetter

from peermean.network.link import Link
from peermean.network.tcp_state import TcpState
from peermean.network.upload_window import INITIAL_SIZE, UploadWindow

MIN_SCHEDULED_SIZE = 4096
MAX_LINK_CHARGE = 2**18
"""More bytes on one link mostly wait for its congestion window, while further links could fill the uplink."""
MIN_FRESH_BYTES = 2**15
"""The kernel's smoothed round trip shows the present queue once a link's upload has delivered this much."""
POLL_SECONDS = 0.01
SIZE_WEIGHT = 16

Flush = Callable[[], None]


class UploadScheduler:
    def __init__(self) -> None:
        self.window = UploadWindow()
        self._started_bytes = 0
        self._outstanding_bytes: dict[Link, int] = {}
        """As of the latest poll, with the frames that were started since."""
        self._fresh_offsets: dict[Link, int] = {}
        """For each of those links, the `acknowledged_bytes` from which its round trip is fresh."""
        self._stalled_links: set[Link] = set()
        self._used_bytes = 0
        """Of the window."""
        self._ranks: dict[Flush, int] = {}
        """Of the frames that wait for the window."""
        self._deferred_flushes: set[Flush] = set()
        """Of the frames that wait for their own link."""
        self._polled_at_seconds = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def compute_rank(self, size: int) -> int:
        """Rank a frame that is queued now. The lowest rank starts first.

        Frames of a similar size start in order. Shorter ones overtake a frame only until about `SIZE_WEIGHT`
        times its size has been started.
        """
        self._started_bytes += 1  # It orders the frames that are queued together.
        return self._started_bytes + (SIZE_WEIGHT << size.bit_length())

    def reserve_window(self, link: Link, size: int, rank: int, flush: Flush) -> bool:
        """Return whether a frame may start on `link` now. Otherwise call `flush` when it should ask again."""
        if size < MIN_SCHEDULED_SIZE or link.is_local:
            return True
        self._ranks.pop(flush, None)
        if self._timer is None and time.monotonic() - self._polled_at_seconds >= POLL_SECONDS:
            self._poll_links()
        link_bytes, may_start = self._outstanding_bytes.get(link, 0), False
        added_bytes = self._compute_charge(link, link_bytes + size) - self._compute_charge(link, link_bytes)
        if link in self._stalled_links:
            may_start = True  # Its socket then applies backpressure.
        elif link_bytes >= self.window.size // 2:
            self._deferred_flushes.add(flush)
        elif self._used_bytes + added_bytes > self.window.size or rank > self._find_first_rank():
            self._ranks[flush] = rank
        else:
            may_start = True
        if may_start:
            self._outstanding_bytes[link] = link_bytes + size
            self._used_bytes += added_bytes
            self._started_bytes += size
        self._schedule_poll()
        return may_start

    def _compute_charge(self, link: Link, link_bytes: int) -> int:
        return 0 if link in self._stalled_links else min(link_bytes, self.window.size // 2, MAX_LINK_CHARGE)

    def _find_first_rank(self) -> float:
        return min(self._ranks.values(), default=math.inf)

    def _schedule_poll(self) -> None:
        """A large upload is also polled if nothing waits, because the uplink may have become slower."""
        if self._timer is None and (self._ranks or self._deferred_flushes or self._used_bytes > INITIAL_SIZE):
            self._timer = asyncio.get_running_loop().call_later(POLL_SECONDS, self._handle_timer)

    def _handle_timer(self) -> None:
        try:
            self._update_window()
            self._start_waiting_frames()
        finally:
            self._timer = None
            self._schedule_poll()

    def _update_window(self) -> None:
        demanded_bytes = self.window.size if self._ranks or self._deferred_flushes else self._used_bytes
        previous_bytes, previous_seconds = sum(self._outstanding_bytes.values()), self._polled_at_seconds
        states = self._poll_links()
        self.window.record_sample(
            self._polled_at_seconds - previous_seconds,
            previous_bytes - sum(self._outstanding_bytes.values()),
            demanded_bytes,
            states,
        )

    def _start_waiting_frames(self) -> None:
        deferred_flushes, self._deferred_flushes = self._deferred_flushes, set()
        for flush in deferred_flushes:
            flush()
        while self._ranks:
            flush = min(self._ranks, key=self._ranks.__getitem__)
            rank = self._ranks.pop(flush)
            flush()
            if self._ranks.get(flush) == rank:
                break

    def _poll_links(self) -> list[TcpState]:
        """Return the states of the sending links with a fresh round trip, or else of the slower half."""
        states = {link: link.read_tcp_state() for link in self._outstanding_bytes}
        sizes = {
            link: size for link, state in states.items() if (size := link.count_outstanding_bytes(state))
        }
        self._outstanding_bytes, self._polled_at_seconds = sizes, time.monotonic()
        self._stalled_links = {link for link in sizes if states[link].is_stalled}
        self._used_bytes = sum(self._compute_charge(link, size) for link, size in sizes.items())
        offsets = self._fresh_offsets = {
            link: self._fresh_offsets.get(link, states[link].acknowledged_bytes + MIN_FRESH_BYTES)
            for link in sizes
        }
        sending_links = sizes.keys() - self._stalled_links
        fresh_states = [
            states[link] for link in sending_links if states[link].acknowledged_bytes >= offsets[link]
        ]
        all_states = sorted(map(states.__getitem__, sending_links), key=attrgetter("queue_seconds"))
        return fresh_states or all_states[len(all_states) // 2 :]
