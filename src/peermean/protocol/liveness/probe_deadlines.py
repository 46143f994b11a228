"""The estimate of round trips, and the early suspicion of a peer whose probe is overdue.

Mixing runs in lockstep, so everyone waits until a paused member is suspected (journal/clock.md). A probe is
overdue after the peer's minimum round trip, plus a multiple of the longest recent queueing delay of any peer.
The answer after a false suspicion raises that delay, so overload does not sustain itself through
recomputation. A cheater that answers slowly can postpone a suspicion only until the peer is marked down.

Times are wall-clock times, because they must include the sleep of this member's scheduler. A step of that
clock causes at most one early or late suspicion per peer.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.host import Host

SILENCE_SECONDS = 0.02
MARGIN_SECONDS = 0.02
DELAY_FACTOR = 1.25
DELAY_HALF_LIFE_SECONDS = 2.0
MAX_ROUND_TRIP_SECONDS = 1.0
MAX_CHECK_INTERVAL_SECONDS = 0.1
UNMEASURED_ROUND_TRIPS = 1.5
"""The allowance for a peer that has never answered, in round trips to a distant neighbor."""

PeerSource = Callable[[], Iterable[int]]


@dataclass(slots=True)
class _Timing:
    heard_at_seconds: float = -math.inf
    probed_at_seconds: float | None = None
    min_round_trip_seconds: float | None = None
    mean_round_trip_seconds: float = 0.0


class ProbeDeadlines:
    """Calls `on_overdue(peer)`. `request_probe(peer)` sends a probe unless one is unanswered."""

    def __init__(
        self,
        host: Host,
        neighbors: tuple[int, ...],
        request_probe: Callable[[int], None],
        on_overdue: Callable[[int], None],
    ) -> None:
        self._host = host
        self._neighbors = neighbors
        self._request_probe = request_probe
        self._on_overdue = on_overdue
        self._timings = {neighbor: _Timing() for neighbor in neighbors}
        self._pending_peers: set[int] = set()
        self._next_peer_sources: list[PeerSource] = []
        """For the next silence check, which has not been scheduled yet."""
        self._peak_delay_seconds = 0.0
        self._peak_at_seconds = 0.0
        self._is_silence_check_scheduled = False
        self._is_deadline_check_scheduled = False

    def record_frame(self, peer: int) -> None:
        if timing := self._timings.get(peer):
            timing.heard_at_seconds = self._host.get_unix_seconds()

    def record_probe(self, peer: int) -> None:
        self._timings.setdefault(peer, _Timing()).probed_at_seconds = self._host.get_unix_seconds()
        self._pending_peers.add(peer)
        self._schedule_deadline_check()

    def record_reply(self, peer: int) -> None:
        timing, now_seconds = self._timings[peer], self._host.get_unix_seconds()
        if timing.probed_at_seconds is None or timing.probed_at_seconds > now_seconds:
            return
        sample_seconds = min(now_seconds - timing.probed_at_seconds, MAX_ROUND_TRIP_SECONDS)
        timing.min_round_trip_seconds = min(sample_seconds, timing.min_round_trip_seconds or sample_seconds)
        timing.mean_round_trip_seconds += (sample_seconds - timing.mean_round_trip_seconds) / 8
        delay_seconds = max(sample_seconds - timing.min_round_trip_seconds, self._get_delay_seconds())
        self._peak_delay_seconds, self._peak_at_seconds = delay_seconds, now_seconds
        self.cancel_probe(peer)

    def get_mean_round_trip_seconds(self, peer: int) -> float:
        return self._timings[peer].mean_round_trip_seconds

    def cancel_probe(self, peer: int) -> None:
        self._timings[peer].probed_at_seconds = None
        self._pending_peers.discard(peer)

    def remove_peer(self, peer: int) -> None:
        self._pending_peers.discard(peer)
        del self._timings[peer]

    def expect_frames(self, list_awaited_peers: PeerSource) -> None:
        """After a short time, probe the watched peers that are still awaited and have been silent."""
        if list_awaited_peers not in self._next_peer_sources:
            self._next_peer_sources.append(list_awaited_peers)
        # A scheduled check misses a peer that was heard early in its interval, so another one follows it.
        if not self._is_silence_check_scheduled:
            self._schedule_silence_check()

    def _schedule_silence_check(self) -> None:
        self._is_silence_check_scheduled = True
        sources, self._next_peer_sources = self._next_peer_sources, []
        check = partial(self._probe_silent_peers, sources, self._host.get_unix_seconds())
        self._host.call_later(SILENCE_SECONDS + self._get_delay_seconds() / 2, check)

    def _get_delay_seconds(self) -> float:
        age_seconds = abs(self._host.get_unix_seconds() - self._peak_at_seconds)
        return self._peak_delay_seconds * math.exp2(-age_seconds / DELAY_HALF_LIFE_SECONDS)

    def _probe_silent_peers(self, sources: list[PeerSource], silent_since_seconds: float) -> None:
        self._is_silence_check_scheduled = False
        awaited_peers = {peer for list_peers in sources for peer in list_peers()}
        for peer, timing in self._timings.items():
            if peer in awaited_peers and timing.heard_at_seconds <= silent_since_seconds:
                self._request_probe(peer)
        if self._next_peer_sources:
            self._schedule_silence_check()

    def _compute_deadlines(self) -> dict[int, float]:
        allowance_seconds = MARGIN_SECONDS + DELAY_FACTOR * self._get_delay_seconds()
        deadlines = {}
        for peer in self._pending_peers:
            timing = self._timings[peer]
            assert timing.probed_at_seconds is not None
            round_trip_seconds = timing.min_round_trip_seconds or self._estimate_round_trip()
            due_at_seconds = max(timing.probed_at_seconds + round_trip_seconds, timing.heard_at_seconds)
            deadlines[peer] = due_at_seconds + allowance_seconds
        return deadlines

    def _estimate_round_trip(self) -> float:
        samples = sorted(self._timings[peer].min_round_trip_seconds or 0.0 for peer in self._neighbors)
        return UNMEASURED_ROUND_TRIPS * samples[-FAULT_BOUND - 1] or MAX_ROUND_TRIP_SECONDS

    def _schedule_deadline_check(self) -> None:
        if self._is_deadline_check_scheduled or not self._pending_peers:
            return
        self._is_deadline_check_scheduled = True
        wait_seconds = min(self._compute_deadlines().values()) - self._host.get_unix_seconds()
        wait_seconds = min(max(wait_seconds, MARGIN_SECONDS / 2), MAX_CHECK_INTERVAL_SECONDS)
        self._host.call_later(wait_seconds, self._read_before_check)

    def _read_before_check(self) -> None:
        """A timer can fire before the sockets are read. A second one lets waiting replies arrive first."""
        now_seconds = self._host.get_unix_seconds()
        if self._pending_peers:
            self._host.call_later(0.0, lambda: self._check_deadlines(now_seconds))
        else:
            self._is_deadline_check_scheduled = False

    def _check_deadlines(self, now_seconds: float) -> None:
        for peer, deadline_seconds in self._compute_deadlines().items():
            if deadline_seconds <= now_seconds:
                self._handle_deadline(peer, now_seconds - deadline_seconds)
        self._is_deadline_check_scheduled = False
        self._schedule_deadline_check()

    def _handle_deadline(self, peer: int, overdue_seconds: float) -> None:
        """Suspect `peer` only if F + 1 peers were heard since its probe. Else this member is cut off."""
        probed_at_seconds = self._timings[peer].probed_at_seconds
        assert probed_at_seconds is not None
        heard_peers = [
            other for other, timing in self._timings.items() if timing.heard_at_seconds >= probed_at_seconds
        ]
        if len(heard_peers) > FAULT_BOUND:
            self._pending_peers.remove(peer)
            self._on_overdue(peer)
        elif overdue_seconds > MAX_ROUND_TRIP_SECONDS / 4:
            self._pending_peers.remove(peer)
        else:
            for neighbor in self._neighbors:
                if neighbor not in heard_peers:
                    self._request_probe(neighbor)
