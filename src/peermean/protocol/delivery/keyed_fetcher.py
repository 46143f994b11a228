"""A long-lived component's requests for missing data: batched per peer, and repeated with more sources.

A source is asked again only after it has answered the previous request, whose reply can be large.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from peermean.protocol.core.host import Host
from peermean.protocol.core.timeouts import REQUEST_ROUND_TRIPS
from peermean.protocol.delivery.receipts import DeliveryTracker, Recipients
from peermean.protocol.liveness.clock import Clock

Key = TypeVar("Key", bound=Hashable)

OPTIONAL_ATTEMPT_COUNT = 5
"""A fetch that is not required ends after these attempts. A required one continues at longer intervals."""
MAX_FANOUT = 16
MAX_INTERVAL_ROUND_TRIPS = 16 * REQUEST_ROUND_TRIPS


@dataclass(slots=True)
class _Fetch:
    sources: list[int]
    """The next one to ask comes first."""
    fanout: int
    is_required: bool
    due_at_round_trips: float
    recipients: Recipients
    attempt_count: int = 0
    awaited_peers: set[int] = field(default_factory=set)

    def start_attempt(self, now_round_trips: float) -> None:
        peers = self.sources[: self.fanout]
        self.sources = self.sources[self.fanout :] + peers
        self.recipients.schedule_copies(peers)
        self.awaited_peers.update(peers)
        self.attempt_count += 1
        self.fanout = max(self.fanout, min(2 * self.fanout, MAX_FANOUT))
        interval = min(self.attempt_count * REQUEST_ROUND_TRIPS, MAX_INTERVAL_ROUND_TRIPS)
        self.due_at_round_trips = now_round_trips + interval


class KeyedFetcher(Generic[Key]):
    """Calls `send_request(peer, keys)` until `cancel_key`. The caller validates the replies."""

    def __init__(
        self,
        host: Host,
        clock: Clock,
        tracker: DeliveryTracker,
        can_reach: Callable[[int], bool],
        send_request: Callable[[int, list[Key]], None],
    ) -> None:
        self._host = host
        self._clock = clock
        self._tracker = tracker
        self._can_reach = can_reach
        self._send_request = send_request
        self._fetches: dict[Key, _Fetch] = {}
        self._is_scheduled = False

    @property
    def is_active(self) -> bool:
        return any(fetch.attempt_count < OPTIONAL_ATTEMPT_COUNT for fetch in self._fetches.values())

    def fetch_key(
        self,
        key: Key,
        sources: Iterable[int],
        is_required: bool = False,
        fanout: int = 1,
        delay_round_trips: float = 0,
    ) -> None:
        """Ask the first `fanout` of `sources`, and twice as many of the next ones after each timeout.

        Those behind a tunnel come last. A running fetch of `key` only gains the new sources, unless this
        call makes it required.
        """
        ordered = sorted(dict.fromkeys(sources), key=self._can_reach, reverse=True)
        fetch = self._fetches.get(key)
        if fetch and (fetch.is_required or not is_required):
            fetch.sources = list(dict.fromkeys(fetch.sources + ordered))
            return
        due_at_round_trips = self._clock.count_round_trips() + delay_round_trips
        recipients = fetch.recipients if fetch else Recipients(self._tracker)
        self._fetches[key] = _Fetch(
            ordered, fanout, is_required, due_at_round_trips if delay_round_trips else -math.inf, recipients
        )
        self._clock.set_active(True)
        if not self._is_scheduled and not delay_round_trips:
            self._is_scheduled = True
            self._host.call_later(0.0, self.send_due_requests)

    def accept_reply(self, peer: int, key: Key) -> bool:
        """Return whether `peer` owed a reply for `key`. Each request admits one reply."""
        fetch = self._fetches.get(key)
        if fetch is None or peer not in fetch.awaited_peers:
            return False
        fetch.awaited_peers.remove(peer)
        return True

    def cancel_key(self, key: Key) -> None:
        self._fetches.pop(key, None)

    def cancel_keys(self, predicate: Callable[[Key], bool]) -> None:
        self._fetches = {key: fetch for key, fetch in self._fetches.items() if not predicate(key)}

    def send_due_requests(self) -> None:
        """The owner calls it in each round of the clock."""
        self._is_scheduled = False
        now = self._clock.count_round_trips()
        requests: defaultdict[int, list[Key]] = defaultdict(list)
        for key, fetch in list(self._fetches.items()):
            if fetch.due_at_round_trips <= now:
                if fetch.attempt_count >= OPTIONAL_ATTEMPT_COUNT and not fetch.is_required:
                    del self._fetches[key]
                    continue
                fetch.start_attempt(now)
            for peer in fetch.recipients.take_due_peers() if fetch.attempt_count else ():
                requests[peer].append(key)
                fetch.awaited_peers.add(peer)
        for peer, keys in requests.items():
            self._send_request(peer, keys)
