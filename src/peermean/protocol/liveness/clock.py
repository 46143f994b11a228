"""The logical clock, and the probes that mark a peer as down.

Steps count timeouts in ticks. The clock advances in probe rounds: after an interval it probes the peers
that have been silent, and the round ends once most neighbors have been heard. So it follows the round-trip
time, and stands still while this member is paused or cut off. F neighbors can neither stop it nor speed it
up. A link that carries other frames needs no probes. `probe_deadlines` suspects a peer before it is down.
A member with at most F live neighbors follows F + 1 members of a live neighbor's neighborhood instead.

Overload is not failure. A member with a backlog reports the highest load level, and each hop reduces the
level by one. While any level reaches this member, its rounds are longer and count for less. Timeouts
therefore expire quickly when the network is idle, which is when waiting costs most.
"""

import heapq
import itertools
import math
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.frames import LoadReport, Probe, ProbeFrame, ProbeReply, encode
from peermean.protocol.core.host import Host
from peermean.protocol.core.step import Callback
from peermean.protocol.liveness.probe_deadlines import ProbeDeadlines

ACTIVE_INTERVAL_SECONDS = 0.12
LOADED_INTERVAL_SECONDS = 0.2
IDLE_INTERVAL_SECONDS = 2.0
STALLED_ROUND_SECONDS = 3.0
"""After this long, F + 1 answers complete a round, and after five times as long, none is needed."""
SUSPECTED_ROUND_SECONDS = 0.25
"""After this long, a round does not wait for suspected neighbors, of which an isolated member has many."""
REPROBE_SECONDS = 1.0
BACKLOG_SECONDS = 0.06
MAX_LOAD_LEVEL = 3
LOAD_LEVEL_LIFETIME_SECONDS = 0.2
"""In a stalled round. A stale level would freeze the timeouts of the neighbors that wait for this member."""
TICKS_PER_ROUND = 1.5
TICKS_PER_LOADED_ROUND = 0.5
IDLE_TICKS_PER_LOADED_ROUND = 0.04
LOAD_CREDIT_FACTOR = 20
"""For each second of its own backlog, a member believes the load reports of others for this long."""
INITIAL_LOAD_CREDIT_SECONDS = 10.0
"""Restored only while no session runs, so that a neighbor gains nothing by toggling its reports."""
MAX_LOAD_CREDIT_SECONDS = 300.0
UNCONFIRMED_CREDIT_FACTOR = 2
INITIAL_UNCONFIRMED_CREDIT_SECONDS = 2.5
MAX_UNCONFIRMED_CREDIT_SECONDS = 10.0
"""The same three for load that at most F neighbors claim as their own, and that may therefore be invented."""
RELAYED_LOAD_DISCOUNT = 0.2
"""Per hop from the loaded member. Whoever waits for a member that waits must believe the load for longer."""
DOWN_AFTER_ROUNDS = 3.0
"""The round in which the probe is sent counts as the first."""
LOADED_SILENCE_WEIGHT = 0.4
CONNECT_ALLOWANCE_ROUNDS = 2
WATCH_ROUNDS = 10


@dataclass(slots=True)
class PeerState:
    silent_rounds: float = 0.0
    """Weighted by load."""
    has_stalled_round: bool = False
    """Whether a round has waited `STALLED_ROUND_SECONDS` for it in vain. Later rounds do not."""
    was_heard: bool = False
    is_suspected: bool = False
    is_down: bool = False
    down_at_seconds: float = -math.inf
    """When it was last marked down after it had answered probes of this process."""
    is_connected: bool = False
    """False from a link loss until the next frame from the peer."""
    load_level: int = 0
    reported_load_level: int = 0
    """This member's level as the peer last heard it."""
    incarnation: bytes = b""
    probed_at_seconds: float | None = None
    watched_until_round: int | None = None
    """None for a neighbor, which is always probed."""


class _Timeline:
    """Timers on one tick counter."""

    def __init__(self) -> None:
        self.now_ticks = 0.0
        self.round_ticks = TICKS_PER_ROUND
        """What the current round adds when it ends."""
        self._timers: list[tuple[float, int, Callback]] = []
        self._timer_order = itertools.count()

    def add_timer(self, tick_count: float, elapsed_round_share: float, callback: Callback) -> None:
        deadline = self.now_ticks + elapsed_round_share * self.round_ticks + tick_count
        heapq.heappush(self._timers, (deadline, next(self._timer_order), callback))

    def end_round(self, next_round_ticks: float) -> None:
        self.now_ticks += min(self.round_ticks, next_round_ticks)
        self.round_ticks = next_round_ticks

    def run_due_timers(self) -> None:
        while self._timers and self._timers[0][0] < self.now_ticks:
            heapq.heappop(self._timers)[2]()


class _Credit:
    """How much longer this member believes the load reports of others."""

    def __init__(self, factor: float, initial_seconds: float, max_seconds: float) -> None:
        self.seconds = self._initial_seconds = initial_seconds
        self._factor = factor
        self._max_seconds = max_seconds

    def record_round(self, is_backlogged: bool, is_active: bool, spent_seconds: float) -> None:
        if is_backlogged:
            self.seconds = min(self.seconds + self._factor * LOADED_INTERVAL_SECONDS, self._max_seconds)
        elif is_active:
            self.seconds = max(self.seconds - spent_seconds, 0.0)
        else:
            self.seconds = max(self.seconds, self._initial_seconds)


class LogicalClock:
    def __init__(
        self,
        host: Host,
        neighbors: tuple[int, ...],
        late_members: set[int],
        get_backlog_seconds: Callable[[], float],
        on_round: Callback,
        on_peer_change: Callable[[int], None],
        neighborhoods: Mapping[int, Collection[int]],
    ) -> None:
        """`neighborhoods` has the other neighbors of each of `neighbors`."""
        self._neighborhoods = neighborhoods
        self.round_count = 0
        self.peers = {neighbor: PeerState() for neighbor in neighbors}
        self._late_members = late_members
        self._host = host
        self._neighbor_states = dict(self.peers)
        self._get_backlog_seconds = get_backlog_seconds
        self._on_round = on_round
        self._on_peer_change = on_peer_change
        self._incarnation = host.generate_random_bytes(8)
        self._ticks = _Timeline()
        self._idle_ticks = _Timeline()
        self._load_credit = _Credit(LOAD_CREDIT_FACTOR, INITIAL_LOAD_CREDIT_SECONDS, MAX_LOAD_CREDIT_SECONDS)
        self._unconfirmed_credit = _Credit(
            UNCONFIRMED_CREDIT_FACTOR, INITIAL_UNCONFIRMED_CREDIT_SECONDS, MAX_UNCONFIRMED_CREDIT_SECONDS
        )
        self._is_active = False
        self._interval_seconds = IDLE_INTERVAL_SECONDS
        self._load_level = 0
        self._was_starved = False
        self.deadlines = ProbeDeadlines(host, neighbors, self._request_probe, self._suspect_peer)
        self._probed_at_seconds: float | None = None
        """When the interval of the current round ended."""
        self._last_wait_seconds = 0.0
        self._round_started_at_seconds = host.get_monotonic_seconds()
        self._check_generation = 0

    @property
    def now_ticks(self) -> float:
        return self._ticks.now_ticks

    def start(self) -> None:
        self._schedule_check(0.0)

    def set_active(self, is_active: bool) -> None:
        """Run short rounds while sessions are running or being fetched, and long ones otherwise."""
        if is_active and self._interval_seconds == IDLE_INTERVAL_SECONDS:
            self._interval_seconds = ACTIVE_INTERVAL_SECONDS
            self._round_started_at_seconds = self._host.get_monotonic_seconds()
            self._schedule_check(ACTIVE_INTERVAL_SECONDS)
        self._is_active = is_active

    def call_after_ticks(self, tick_count: float, callback: Callback) -> None:
        """Call `callback` at the end of the first round by which about `tick_count` ticks have passed."""
        self._ticks.add_timer(tick_count, self._get_elapsed_round_share(), callback)

    def call_after_idle_ticks(self, tick_count: float, callback: Callback) -> None:
        """Like `call_after_ticks`, but time under load hardly counts."""
        self._idle_ticks.add_timer(tick_count, self._get_elapsed_round_share(), callback)

    def watch_peer(self, peer: int) -> PeerState:
        """Return the state of `peer`, and keep it current for the next `WATCH_ROUNDS` rounds."""
        state = self.peers.get(peer)
        if state is None:
            state = self.peers[peer] = PeerState(silent_rounds=-CONNECT_ALLOWANCE_ROUNDS, is_connected=True)
            self._send_probe(peer, state)
        if peer not in self._neighbor_states:
            state.watched_until_round = self.round_count + WATCH_ROUNDS
        return state

    def is_unreachable(self, peer: int) -> bool:
        """Return whether `peer` is down, or silent while too many others are for the clock to advance."""
        state = self.peers[peer]
        is_stalled = max(self._get_wait_seconds(), self._last_wait_seconds) >= STALLED_ROUND_SECONDS
        return state.is_down or (is_stalled and state.probed_at_seconds is not None)

    def record_frame(self, peer: int) -> None:
        """Note that any frame has arrived from `peer`."""
        state = self.peers.get(peer)
        if state is None:
            return
        self.deadlines.record_frame(peer)
        state.is_suspected = False
        if state.was_heard:
            return
        state.was_heard, state.has_stalled_round = True, False
        state.silent_rounds = 0
        if state.is_down or not state.is_connected:
            state.is_down = False
            state.is_connected = True
            self._cancel_probe(peer, state)
            self._on_peer_change(peer)
        if self._probed_at_seconds is not None:
            self._try_complete_round()

    def record_link_loss(self, peer: int) -> None:
        state = self.peers.get(peer)
        if state is not None:
            state.is_connected = state.was_heard = False
            self._cancel_probe(peer, state)

    def handle_probe(self, peer: int, frame: ProbeFrame) -> bool:
        """Answer a probe, and record the peer's load. Return whether the peer has restarted."""
        state = self.peers.get(peer) or PeerState()
        if isinstance(frame, Probe):
            self._send_level(peer, state, ProbeReply)
        elif isinstance(frame, ProbeReply) and state.probed_at_seconds is not None:
            self.deadlines.record_reply(peer)
            state.probed_at_seconds = None
        state.load_level = min(frame.load_level, MAX_LOAD_LEVEL)
        has_restarted = state.incarnation not in (b"", frame.incarnation)
        state.incarnation = frame.incarnation[: len(self._incarnation)]
        return has_restarted

    def _get_elapsed_round_share(self) -> float:
        elapsed_seconds = self._host.get_monotonic_seconds() - self._round_started_at_seconds
        return min(elapsed_seconds / self._interval_seconds, 1.0)

    def _get_wait_seconds(self) -> float:
        """Return how long the current round has been waiting for answers."""
        probed_at_seconds = self._probed_at_seconds
        return 0.0 if probed_at_seconds is None else self._host.get_monotonic_seconds() - probed_at_seconds

    def _is_backlogged(self) -> bool:
        return self._was_starved or self._get_backlog_seconds() > BACKLOG_SECONDS

    def _send_level(self, peer: int, state: PeerState, frame_type: type[ProbeFrame]) -> None:
        round_level = self._load_level if self._get_wait_seconds() < LOAD_LEVEL_LIFETIME_SECONDS else 0
        state.reported_load_level = MAX_LOAD_LEVEL if self._is_backlogged() else round_level
        self._host.send_frame(peer, encode(frame_type(self._incarnation, state.reported_load_level)))

    def _send_probe(self, peer: int, state: PeerState) -> None:
        state.probed_at_seconds = self._host.get_monotonic_seconds()
        self._send_level(peer, state, Probe)
        if not state.is_suspected:
            self.deadlines.record_probe(peer)

    def _request_probe(self, peer: int) -> None:
        if self.peers[peer].probed_at_seconds is None:
            self._send_probe(peer, self.peers[peer])

    def _cancel_probe(self, peer: int, state: PeerState) -> None:
        state.probed_at_seconds = None
        self.deadlines.cancel_probe(peer)

    def _suspect_peer(self, peer: int) -> None:
        if self._is_active and not self.peers[peer].is_suspected:
            self.peers[peer].is_suspected = True
            self._on_peer_change(peer)

    def _schedule_check(self, delay_seconds: float) -> None:
        self._check_generation += 1
        generation = self._check_generation
        due_at_seconds = self._host.get_monotonic_seconds() + delay_seconds

        def check() -> None:
            if generation == self._check_generation:
                self._was_starved = self._host.get_monotonic_seconds() - due_at_seconds > BACKLOG_SECONDS
                self._probe_silent_peers()

        self._host.call_later(delay_seconds, check)

    def _probe_silent_peers(self) -> None:
        now_seconds = self._host.get_monotonic_seconds()
        if self._probed_at_seconds is None:
            self._probed_at_seconds = now_seconds
        for peer, state in self.peers.items():
            is_due = (
                state.probed_at_seconds is None or now_seconds - state.probed_at_seconds >= REPROBE_SECONDS
            )
            if is_due and not state.was_heard:
                self._send_probe(peer, state)
        if not self._try_complete_round():
            for peer in itertools.chain.from_iterable(self._list_substitutes()):
                self.watch_peer(peer)
            is_early = self._is_active and self._get_wait_seconds() < REPROBE_SECONDS
            self._schedule_check(SUSPECTED_ROUND_SECONDS if is_early else REPROBE_SECONDS)

    def _list_substitutes(self) -> list[Collection[int]]:
        """Return the neighborhoods that may end the round, if it has waited in vain for F + 1 neighbors."""
        if not self._is_active or self._get_wait_seconds() < SUSPECTED_ROUND_SECONDS:
            return []
        heard = [peer for peer, state in self._neighbor_states.items() if state.was_heard]
        return [self._neighborhoods[peer] for peer in heard] if len(heard) <= FAULT_BOUND else []

    def _try_complete_round(self) -> bool:
        states = self._neighbor_states.values()
        wait_seconds = self._get_wait_seconds()
        if wait_seconds < STALLED_ROUND_SECONDS:
            skips_suspects = wait_seconds >= SUSPECTED_ROUND_SECONDS
            up_count = sum(
                not (state.is_down or state.has_stalled_round or (skips_suspects and state.is_suspected))
                for state in states
            )
            required_count = max(FAULT_BOUND + 1, min(RECEIPT_THRESHOLD, up_count - 1))
        else:
            required_count = FAULT_BOUND + 1 if wait_seconds < 5 * STALLED_ROUND_SECONDS else 0
        if sum(state.was_heard for state in states) < required_count and not any(
            sum(peer in self.peers and self.peers[peer].was_heard for peer in substitutes) > FAULT_BOUND
            for substitutes in self._list_substitutes()
        ):
            return False
        self._last_wait_seconds, self._probed_at_seconds = wait_seconds, None
        self._complete_round()
        return True

    def _complete_round(self) -> None:
        levels = [
            state.load_level
            for peer, state in self._neighbor_states.items()
            if not state.is_down and peer not in self._late_members
        ]
        is_backlogged = self._is_backlogged()
        self._load_level = MAX_LOAD_LEVEL if is_backlogged else max(max(levels, default=0) - 1, 0)
        self.round_count += 1
        changed_peers = self._detect_failures(is_backlogged or levels.count(MAX_LOAD_LEVEL) > FAULT_BOUND)
        is_loaded = is_backlogged or any(levels)
        self._advance_timelines(is_backlogged, levels)
        self._begin_round(is_loaded)
        for peer in changed_peers:
            self._on_peer_change(peer)
        self._ticks.run_due_timers()
        self._idle_ticks.run_due_timers()
        self._on_round()

    def _advance_timelines(self, is_backlogged: bool, levels: list[int]) -> None:
        """The credits bound the delay that a neighbor causes by reporting load that does not exist."""
        is_loaded = is_backlogged or any(levels)
        is_confirmed = is_backlogged or levels.count(MAX_LOAD_LEVEL) > FAULT_BOUND
        spent_seconds = LOADED_INTERVAL_SECONDS * is_loaded
        weight = (
            0.0 if is_confirmed else 1 - RELAYED_LOAD_DISCOUNT * (MAX_LOAD_LEVEL - max(levels, default=0))
        )
        self._load_credit.record_round(is_backlogged, self._is_active, spent_seconds)
        self._unconfirmed_credit.record_round(is_backlogged, self._is_active, weight * spent_seconds)
        is_believed = self._load_credit.seconds > 0 and (is_confirmed or self._unconfirmed_credit.seconds > 0)
        round_ticks = TICKS_PER_LOADED_ROUND if is_loaded else TICKS_PER_ROUND
        self._ticks.end_round(round_ticks)
        self._idle_ticks.end_round(IDLE_TICKS_PER_LOADED_ROUND if is_loaded and is_believed else round_ticks)

    def _detect_failures(self, is_neighborhood_loaded: bool) -> list[int]:
        changed_peers: list[int] = []
        for peer, state in list(self.peers.items()):
            if state.watched_until_round is not None and state.watched_until_round < self.round_count:
                del self.peers[peer]
                self.deadlines.remove_peer(peer)
            elif not state.was_heard and not state.is_down:
                self._record_missed_round(peer, state, is_neighborhood_loaded)
                if state.is_down:
                    changed_peers.append(peer)
        return changed_peers

    def _record_missed_round(self, peer: int, state: PeerState, is_neighborhood_loaded: bool) -> None:
        is_loaded = is_neighborhood_loaded or state.load_level == MAX_LOAD_LEVEL
        state.silent_rounds += LOADED_SILENCE_WEIGHT if is_loaded and state.silent_rounds else 1.0
        state.has_stalled_round |= self._last_wait_seconds >= STALLED_ROUND_SECONDS
        queue_rounds = int(2 * self.deadlines.get_mean_round_trip_seconds(peer) / self._interval_seconds)
        state.is_down = state.silent_rounds >= DOWN_AFTER_ROUNDS + queue_rounds
        state.is_suspected |= state.is_down
        if state.is_down and state.incarnation:
            state.down_at_seconds = self._host.get_monotonic_seconds()

    def _begin_round(self, is_loaded: bool) -> None:
        self._round_started_at_seconds = self._host.get_monotonic_seconds()
        if self._is_active:
            self._interval_seconds = LOADED_INTERVAL_SECONDS if is_loaded else ACTIVE_INTERVAL_SECONDS
        else:
            self._interval_seconds = IDLE_INTERVAL_SECONDS
        for peer, state in self.peers.items():
            state.was_heard = False
            if state.reported_load_level != self._load_level and state.is_connected and not state.is_down:
                self._send_level(peer, state, LoadReport)
        self._schedule_check(self._interval_seconds)
