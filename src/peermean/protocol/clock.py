"""The logical clock and the failure detector, both driven by probes.

No timeout is a number of seconds. The clock ticks when most neighbors have been heard since the last tick,
so it follows the round-trip time, and it stands still while this member is paused or cut off. F neighbors can
neither stop it nor speed it up.

Overload is not failure. A member with a backlog reports the highest load level, and each hop reduces the
level by one. While any level reaches this member, a tick counts only for a fraction. Timeouts therefore
expire quickly when the network is idle, which is when waiting costs most.
"""

import heapq
import itertools
from collections.abc import Callable
from dataclasses import dataclass

from peermean.protocol.certificates import RECEIPT_THRESHOLD
from peermean.protocol.frames import Probe, ProbeReply, encode
from peermean.protocol.host import Host
from peermean.protocol.step import Callback
from peermean.roster import FAULT_BOUND

ACTIVE_TICK_SECONDS = 0.08
IDLE_TICK_SECONDS = 1.0
STALLED_TICK_SECONDS = 3.0
"""After this long, F + 1 answers complete a tick, and after five times as long, none is needed."""
BACKLOG_SECONDS = 0.06
MAX_LOAD_LEVEL = 3
LOADED_TICK_WEIGHT = 1 / 6
LOADED_SILENCE_WEIGHT = 1 / 4
DOWN_AFTER_TICKS = 4
CONNECT_ALLOWANCE_TICKS = 3
WATCH_TICKS = 100
REPROBE_TICKS = 8
MAX_ROUND_TRIP_SECONDS = 2.0


@dataclass(slots=True)
class PeerState:
    is_neighbor: bool
    silent_ticks: float = 0.0
    was_heard: bool = False
    is_down: bool = False
    is_connected: bool = False
    """False from a link loss until the next frame from the peer."""
    load_level: int = 0
    incarnation: bytes = b""
    probed_at_seconds: float | None = None
    round_trip_seconds: float = 0.0
    watched_until_tick: int = 0


class LogicalClock:
    def __init__(
        self,
        host: Host,
        neighbors: tuple[int, ...],
        late_members: set[int],
        get_backlog_seconds: Callable[[], float],
        on_tick: Callback,
        on_peer_change: Callable[[int], None],
    ) -> None:
        self.now_ticks = 0.0
        self.tick_count = 0
        self.peers = {neighbor: PeerState(is_neighbor=True) for neighbor in neighbors}
        self._late_members = late_members
        self._host = host
        self._neighbor_states = dict(self.peers)
        self._get_backlog_seconds = get_backlog_seconds
        self._on_tick = on_tick
        self._on_peer_change = on_peer_change
        self._incarnation = host.generate_random_bytes(8)
        self._timers: list[tuple[float, int, Callback]] = []
        self._timer_order = itertools.count()
        self._interval_seconds = IDLE_TICK_SECONDS
        self._load_level = 0
        self._tick_started_at_seconds = host.get_monotonic_seconds()
        self._last_tick_seconds = 0.0
        self._check_generation = 0
        self._is_tick_due = False

    def start(self) -> None:
        self._begin_tick()

    def set_active(self, is_active: bool) -> None:
        """Tick quickly while sessions run, and slowly otherwise."""
        was_idle = self._interval_seconds == IDLE_TICK_SECONDS
        self._interval_seconds = ACTIVE_TICK_SECONDS if is_active else IDLE_TICK_SECONDS
        if is_active and was_idle:
            self._schedule_check(ACTIVE_TICK_SECONDS)

    def call_after_ticks(self, tick_count: float, callback: Callback) -> None:
        heapq.heappush(self._timers, (self.now_ticks + tick_count, next(self._timer_order), callback))

    def watch_peer(self, peer: int) -> PeerState:
        """Return the state of `peer`, and probe it for the next `WATCH_TICKS` ticks."""
        state = self.peers.get(peer)
        if state is None:
            state = self.peers[peer] = PeerState(
                is_neighbor=False, silent_ticks=-CONNECT_ALLOWANCE_TICKS, is_connected=True
            )
            self._send_probe(peer, state)
        state.watched_until_tick = self.tick_count + WATCH_TICKS
        return state

    def is_unreachable(self, peer: int, timeout_seconds: float) -> bool:
        """Return whether `peer` is down, or silent for `timeout_seconds` while the clock stands still."""
        state = self.peers[peer]
        stalled_seconds = self._host.get_monotonic_seconds() - self._tick_started_at_seconds
        is_stalled = stalled_seconds > timeout_seconds or self._last_tick_seconds > timeout_seconds
        return state.is_down or (is_stalled and not state.was_heard)

    def record_frame(self, peer: int) -> None:
        """Note that any frame has arrived from `peer`."""
        state = self.peers.get(peer)
        if state is None or state.was_heard:
            return
        state.was_heard = True
        state.silent_ticks = 0.0
        if state.is_down or not state.is_connected:
            state.is_down = False
            state.is_connected = True
            state.probed_at_seconds = None
            self._on_peer_change(peer)
        if self._is_tick_due:
            self._try_tick()

    def record_link_loss(self, peer: int) -> None:
        state = self.peers.get(peer)
        if state is not None:
            state.is_connected = state.was_heard = False
            state.probed_at_seconds = None

    def handle_probe(self, peer: int, frame: Probe | ProbeReply) -> bool:
        """Answer a probe or record a reply. Return whether the peer has restarted."""
        if isinstance(frame, Probe):
            self._host.send_frame(peer, encode(ProbeReply(self._incarnation, self._get_load_level())))
        state = self.peers.get(peer)
        if state is None:
            return False
        state.load_level = min(frame.load_level, MAX_LOAD_LEVEL)
        if isinstance(frame, ProbeReply) and state.probed_at_seconds is not None:
            sample = self._host.get_monotonic_seconds() - state.probed_at_seconds
            state.round_trip_seconds += (min(sample, MAX_ROUND_TRIP_SECONDS) - state.round_trip_seconds) / 8
            state.probed_at_seconds = None
        has_restarted = state.incarnation not in (b"", frame.incarnation)
        state.incarnation = frame.incarnation[: len(self._incarnation)]
        return has_restarted

    def _get_load_level(self) -> int:
        return MAX_LOAD_LEVEL if self._get_backlog_seconds() > BACKLOG_SECONDS else self._load_level

    def _send_probe(self, peer: int, state: PeerState) -> None:
        if state.probed_at_seconds is None:
            state.probed_at_seconds = self._host.get_monotonic_seconds()
        self._host.send_frame(peer, encode(Probe(self._incarnation, self._get_load_level())))

    def _schedule_check(self, delay_seconds: float) -> None:
        self._check_generation += 1
        generation = self._check_generation
        due_at_seconds = self._host.get_monotonic_seconds() + delay_seconds

        def check() -> None:
            if generation != self._check_generation:
                return
            if self._host.get_monotonic_seconds() - due_at_seconds > BACKLOG_SECONDS:
                self._load_level = MAX_LOAD_LEVEL + 1  # The process was starved; lasts one more tick.
            self._is_tick_due = True
            if not self._try_tick():
                self._probe_peers()
                self._schedule_check(IDLE_TICK_SECONDS)

        self._host.call_later(delay_seconds, check)

    def _try_tick(self) -> bool:
        states = self._neighbor_states.values()
        heard_count = sum(state.was_heard for state in states)
        elapsed_seconds = self._host.get_monotonic_seconds() - self._tick_started_at_seconds
        if elapsed_seconds < STALLED_TICK_SECONDS:
            up_count = sum(not state.is_down for state in states)
            required_count = max(FAULT_BOUND + 1, min(RECEIPT_THRESHOLD, up_count - 1))
        else:
            required_count = FAULT_BOUND + 1 if elapsed_seconds < 5 * STALLED_TICK_SECONDS else 0
        if heard_count < required_count:
            return False
        self._complete_tick()
        return True

    def _complete_tick(self) -> None:
        levels = [
            state.load_level
            for peer, state in self._neighbor_states.items()
            if not state.is_down and peer not in self._late_members
        ]
        is_backlogged = self._load_level > MAX_LOAD_LEVEL or self._get_backlog_seconds() > BACKLOG_SECONDS
        self._load_level = MAX_LOAD_LEVEL if is_backlogged else max(max(levels, default=0) - 1, 0)
        self.tick_count += 1
        self.now_ticks += LOADED_TICK_WEIGHT if is_backlogged or any(levels) else 1.0
        newly_down = self._detect_failures(is_backlogged or levels.count(MAX_LOAD_LEVEL) > FAULT_BOUND)
        self._begin_tick()
        for peer in newly_down:
            self._on_peer_change(peer)
        while self._timers and self._timers[0][0] < self.now_ticks:
            heapq.heappop(self._timers)[2]()
        self._on_tick()

    def _detect_failures(self, is_neighborhood_loaded: bool) -> list[int]:
        newly_down = []
        for peer, state in list(self.peers.items()):
            if not state.is_neighbor and state.watched_until_tick < self.tick_count:
                del self.peers[peer]
            elif not state.was_heard and not state.is_down:
                is_loaded = is_neighborhood_loaded or state.load_level == MAX_LOAD_LEVEL
                state.silent_ticks += LOADED_SILENCE_WEIGHT if is_loaded else 1.0
                allowance_ticks = 2 * state.round_trip_seconds / self._interval_seconds
                if state.silent_ticks >= DOWN_AFTER_TICKS + allowance_ticks:
                    state.is_down = True
                    newly_down.append(peer)
        return newly_down

    def _begin_tick(self) -> None:
        self._last_tick_seconds = self._host.get_monotonic_seconds() - self._tick_started_at_seconds
        self._tick_started_at_seconds = self._host.get_monotonic_seconds()
        self._is_tick_due = False
        for state in self.peers.values():
            state.was_heard = False
        self._probe_peers()
        self._schedule_check(self._interval_seconds)

    def _probe_peers(self) -> None:
        """Probe each silent peer that has no probe outstanding, and the others now and then."""
        is_retry_due = (
            self._is_tick_due
            or self._interval_seconds == IDLE_TICK_SECONDS
            or self.tick_count % REPROBE_TICKS == 0
        )
        for peer, state in self.peers.items():
            if not state.was_heard and (state.probed_at_seconds is None or is_retry_due):
                self._send_probe(peer, state)
