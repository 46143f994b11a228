"""Repeats a frame only once its previous copy has arrived, so that timeouts add nothing to a send queue.

A background frame overtakes no other. So the answer to a `DeliveryQuery` confirms every earlier frame to that
peer. A query is sent only when a repeat is due; an exchange without a timeout has none. The receipt follows
the peer's next commit, and so any answer that the peer could give at once (journal/repeated-frames.md).
"""

import math
from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass
from functools import partial
from itertools import starmap

from peermean.protocol.core.frames import BackgroundMixin, BaseFrame
from peermean.protocol.core.timeouts import PROBE_INTERVAL_SECONDS
from peermean.protocol.liveness.clock import Clock


class DeliveryQuery(BackgroundMixin, BaseFrame, tag=252, frozen=True):
    number: int


class DeliveryReceipt(BackgroundMixin, BaseFrame, tag=253, frozen=True):
    number: int


@dataclass(slots=True)
class _PeerState:
    queried_number: int = 0
    queried_at_seconds: float = -math.inf
    confirmed_number: int = 0
    """The frames before the query with this number have arrived or are lost."""
    confirmed_at_seconds: float = -math.inf


class DeliveryTracker:
    def __init__(self, clock: Clock, send_frame: Callable[[int, BaseFrame], None]) -> None:
        self._clock = clock
        self._send_frame = send_frame
        self._peers: defaultdict[int, _PeerState] = defaultdict(_PeerState)
        self._unanswered_numbers: dict[int, int] = {}
        """Each peer's latest query that awaits a commit."""

    def get_next_number(self, peer: int) -> int:
        """Return the number whose receipt confirms the frames that are sent to `peer` now."""
        return self._peers[peer].queried_number + 1

    def poll_delivery(self, peer: int, number: int) -> bool:
        """Return whether `number` is confirmed, and otherwise query `peer` unless that is in progress."""
        state, now_seconds = self._peers[peer], self._clock.get_seconds()
        if state.confirmed_number >= number:
            return True
        # A node discards frames without a link loss until it has the engine of this roster version.
        if state.queried_number < number or now_seconds - state.queried_at_seconds >= PROBE_INTERVAL_SECONDS:
            state.queried_number, state.queried_at_seconds = state.queried_number + 1, now_seconds
            self._send_frame(peer, DeliveryQuery(state.queried_number))
        return False

    def find_confirmation_time(self, peer: int, number: int) -> float:
        """Like `poll_delivery`, but return the clock's time of the latest receipt, or else infinity."""
        return self._peers[peer].confirmed_at_seconds if self.poll_delivery(peer, number) else math.inf

    def handle_query(self, peer: int, frame: DeliveryQuery) -> None:
        if peer not in self._unanswered_numbers:
            self._clock.call_when_durable(partial(self._send_receipt, peer))
        self._unanswered_numbers[peer] = frame.number

    def handle_receipt(self, peer: int, frame: DeliveryReceipt) -> None:
        state = self._peers[peer]
        if state.confirmed_number < frame.number <= state.queried_number:
            state.confirmed_number, state.confirmed_at_seconds = frame.number, self._clock.get_seconds()

    def handle_link_loss(self, peer: int) -> None:
        if state := self._peers.get(peer):
            state.confirmed_number = state.queried_number = state.queried_number + 1

    def _send_receipt(self, peer: int) -> None:
        self._send_frame(peer, DeliveryReceipt(self._unanswered_numbers.pop(peer)))


class QueueProbe:
    """Measures how long `peers` take to handle the frames that were sent to them so far.

    It follows the `peer_count`-th fastest, so fewer cheaters cannot shorten it.
    """

    def __init__(self, tracker: DeliveryTracker, clock: Clock, peers: Iterable[int], peer_count: int) -> None:
        self._tracker = tracker
        self._clock = clock
        self._peer_count = peer_count
        self._numbers = {peer: tracker.get_next_number(peer) for peer in peers}
        self._started_at_seconds = clock.get_seconds()
        self._ended_at_seconds = math.inf

    def poll_delay_seconds(self) -> float:
        """While too few have answered, return the time so far. A multiple of it is then never reached."""
        if self._ended_at_seconds == math.inf:
            times = sorted(starmap(self._tracker.find_confirmation_time, self._numbers.items()))
            self._ended_at_seconds = times[self._peer_count - 1]
        return max(min(self._ended_at_seconds, self._clock.get_seconds()) - self._started_at_seconds, 0.0)


class Recipients:
    """The peers of one repeated frame. Each has at most one copy in transit."""

    def __init__(self, tracker: DeliveryTracker) -> None:
        self.repeated_peers: set[int] = set()
        """Those that were due again after a copy had arrived or was lost."""
        self._tracker = tracker
        self._scheduled_peers: set[int] = set()
        self._copy_numbers: dict[int, int] = {}
        """Per peer, the number that confirms its latest copy."""

    @property
    def has_scheduled_peers(self) -> bool:
        return bool(self._scheduled_peers)

    def schedule_copies(self, peers: Iterable[int]) -> None:
        self._scheduled_peers.update(peers)

    def take_due_peers(self, answered_peers: Container[int] = ()) -> list[int]:
        """Return the scheduled peers without a copy in transit. The caller must send each one now."""
        due_peers = [
            peer
            for peer in sorted(self._scheduled_peers)
            if peer not in answered_peers
            and (
                peer not in self._copy_numbers or self._tracker.poll_delivery(peer, self._copy_numbers[peer])
            )
        ]
        self._scheduled_peers.difference_update(due_peers)
        self.repeated_peers.update(self._copy_numbers.keys() & due_peers)
        self._copy_numbers.update({peer: self._tracker.get_next_number(peer) for peer in due_peers})
        return due_peers
