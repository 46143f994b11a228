"""Probes peers in rounds, and holds the state of each: suspected, down, connected and its load level.

In a round, every peer that has been silent is probed, so a link that carries other frames needs no probes.
The round may end once most neighbors have been heard: F neighbors can neither prevent nor force that. A
member with at most F live neighbors follows F + 1 members of a live neighbor's neighborhood instead.

A peer is suspected when its probe is overdue (`probe_deadlines`), and down after several silent rounds.
The clock starts and ends the rounds. Steps read the states through `failure_rules`.
"""

import itertools
import math
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.frames import LoadReport, Probe, ProbeFrame, ProbeReply, encode
from peermean.protocol.core.host import Host
from peermean.protocol.liveness.probe_deadlines import ProbeDeadlines

STALLED_ROUND_SECONDS = 3.0
"""After this long, F + 1 answers complete a round, and after five times as long, none is needed."""
SUSPECTED_ROUND_SECONDS = 0.25
"""After this long, a round does not wait for suspected neighbors, of which an isolated member has many."""
REPROBE_SECONDS = 1.0
MAX_LOAD_LEVEL = 3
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


class FailureDetector:
    def __init__(
        self,
        host: Host,
        neighborhoods: Mapping[int, Collection[int]],
        get_load_level: Callable[[], int],
        on_answer: Callable[[], object],
        on_peer_change: Callable[[int], None],
    ) -> None:
        """`neighborhoods` has the other neighbors of each neighbor.

        `get_load_level` returns the level to report. `on_answer` is called when a waiting round hears a peer.
        """
        self.round_count = 0
        self.is_active = False
        """Whether sessions are running or being fetched. Otherwise an overdue probe causes no suspicion."""
        self.peers = {neighbor: PeerState() for neighbor in neighborhoods}
        self.neighbor_states = dict(self.peers)
        self._host = host
        self._neighborhoods = neighborhoods
        self._get_load_level = get_load_level
        self._on_answer = on_answer
        self._on_peer_change = on_peer_change
        self._incarnation = host.generate_random_bytes(8)
        self._deadlines = ProbeDeadlines(host, tuple(neighborhoods), self._request_probe, self._suspect_peer)
        self.expect_frames = self._deadlines.expect_frames
        self.get_mean_round_trip_seconds = self._deadlines.get_mean_round_trip_seconds
        self._probed_at_seconds: float | None = None
        """When the current round sent its first probes."""
        self._last_wait_seconds = 0.0

    def watch_peer(self, peer: int, round_count: int = WATCH_ROUNDS) -> PeerState:
        """Return the state of `peer`, and keep it current for at least the next `round_count` rounds."""
        state = self.peers.get(peer)
        if state is None:
            state = self.peers[peer] = PeerState(silent_rounds=-CONNECT_ALLOWANCE_ROUNDS, is_connected=True)
            self._send_probe(peer, state)
        if peer not in self.neighbor_states:
            state.watched_until_round = max(self.round_count + round_count, state.watched_until_round or 0)
        return state

    def is_unreachable(self, peer: int) -> bool:
        """Return whether `peer` is down, or silent while too many others are for the clock to advance."""
        state = self.peers[peer]
        is_stalled = max(self.get_wait_seconds(), self._last_wait_seconds) >= STALLED_ROUND_SECONDS
        return state.is_down or (is_stalled and state.probed_at_seconds is not None)

    def record_frame(self, peer: int) -> None:
        """Note that any frame has arrived from `peer`."""
        state = self.peers.get(peer)
        if state is None:
            return
        self._deadlines.record_frame(peer)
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
            self._on_answer()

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
            self._deadlines.record_reply(peer)
            state.probed_at_seconds = None
        state.load_level = max(0, min(frame.load_level, MAX_LOAD_LEVEL))
        has_restarted = state.incarnation not in (b"", frame.incarnation)
        state.incarnation = frame.incarnation[: len(self._incarnation)]
        return has_restarted

    def get_wait_seconds(self) -> float:
        """Return how long the current round has been waiting for answers."""
        probed_at_seconds = self._probed_at_seconds
        return 0.0 if probed_at_seconds is None else self._host.get_monotonic_seconds() - probed_at_seconds

    def probe_silent_peers(self) -> None:
        now_seconds = self._host.get_monotonic_seconds()
        if self._probed_at_seconds is None:
            self._probed_at_seconds = now_seconds
        for peer, state in self.peers.items():
            is_due = (
                state.probed_at_seconds is None or now_seconds - state.probed_at_seconds >= REPROBE_SECONDS
            )
            if is_due and not state.was_heard:
                self._send_probe(peer, state)

    def probe_substitutes(self) -> None:
        for peer in itertools.chain.from_iterable(self._list_substitutes()):
            self.watch_peer(peer)

    def has_enough_answers(self) -> bool:
        """Return whether the round may end."""
        states = self.neighbor_states.values()
        wait_seconds = self.get_wait_seconds()
        if wait_seconds < STALLED_ROUND_SECONDS:
            skips_suspects = wait_seconds >= SUSPECTED_ROUND_SECONDS
            up_count = sum(
                not (state.is_down or state.has_stalled_round or (skips_suspects and state.is_suspected))
                for state in states
            )
            required_count = max(FAULT_BOUND + 1, min(RECEIPT_THRESHOLD, up_count - 1))
        else:
            required_count = FAULT_BOUND + 1 if wait_seconds < 5 * STALLED_ROUND_SECONDS else 0
        return sum(state.was_heard for state in states) >= required_count or any(
            sum(peer in self.peers and self.peers[peer].was_heard for peer in substitutes) > FAULT_BOUND
            for substitutes in self._list_substitutes()
        )

    def end_round(self, interval_seconds: float, is_neighborhood_loaded: bool) -> list[int]:
        """Return the peers that are now down. The caller reports them once the next round has begun."""
        self._last_wait_seconds, self._probed_at_seconds = self.get_wait_seconds(), None
        self.round_count += 1
        down_peers: list[int] = []
        for peer, state in list(self.peers.items()):
            if state.watched_until_round is not None and state.watched_until_round < self.round_count:
                del self.peers[peer]
                self._deadlines.remove_peer(peer)
            elif not state.was_heard and not state.is_down:
                self._record_missed_round(peer, state, interval_seconds, is_neighborhood_loaded)
                if state.is_down:
                    down_peers.append(peer)
        return down_peers

    def begin_round(self, load_level: int) -> None:
        """Send a load report to each live peer that last heard another level than `load_level`.

        Only neighbors relay levels. Any other peer only distinguishes `MAX_LOAD_LEVEL` from the lower ones.
        """
        for peer, state in self.peers.items():
            state.was_heard = False
            is_relevant = peer in self.neighbor_states or MAX_LOAD_LEVEL in (
                state.reported_load_level,
                load_level,
            )
            is_outdated = is_relevant and state.reported_load_level != load_level
            if is_outdated and state.is_connected and not state.is_down:
                self._send_level(peer, state, LoadReport)

    def _send_level(self, peer: int, state: PeerState, frame_type: type[ProbeFrame]) -> None:
        state.reported_load_level = self._get_load_level()
        self._host.send_frame(peer, encode(frame_type(self._incarnation, state.reported_load_level)))

    def _send_probe(self, peer: int, state: PeerState) -> None:
        state.probed_at_seconds = self._host.get_monotonic_seconds()
        self._send_level(peer, state, Probe)
        if not state.is_suspected:
            self._deadlines.record_probe(peer)

    def _request_probe(self, peer: int) -> None:
        if self.peers[peer].probed_at_seconds is None:
            self._send_probe(peer, self.peers[peer])

    def _cancel_probe(self, peer: int, state: PeerState) -> None:
        state.probed_at_seconds = None
        self._deadlines.cancel_probe(peer)

    def _suspect_peer(self, peer: int) -> None:
        if self.is_active and not self.peers[peer].is_suspected:
            self.peers[peer].is_suspected = True
            self._on_peer_change(peer)

    def _list_substitutes(self) -> list[Collection[int]]:
        """Return the neighborhoods that may end the round, if it has waited in vain for F + 1 neighbors."""
        if not self.is_active or self.get_wait_seconds() < SUSPECTED_ROUND_SECONDS:
            return []
        heard = [peer for peer, state in self.neighbor_states.items() if state.was_heard]
        return [self._neighborhoods[peer] for peer in heard] if len(heard) <= FAULT_BOUND else []

    def _record_missed_round(
        self, peer: int, state: PeerState, interval_seconds: float, is_neighborhood_loaded: bool
    ) -> None:
        is_loaded = is_neighborhood_loaded or state.load_level == MAX_LOAD_LEVEL
        state.silent_rounds += LOADED_SILENCE_WEIGHT if is_loaded and state.silent_rounds else 1.0
        state.has_stalled_round |= self._last_wait_seconds >= STALLED_ROUND_SECONDS
        queue_rounds = int(2 * self._deadlines.get_mean_round_trip_seconds(peer) / interval_seconds)
        state.is_down = state.silent_rounds >= DOWN_AFTER_ROUNDS + queue_rounds
        state.is_suspected |= state.is_down
        if state.is_down and state.incarnation:
            state.down_at_seconds = self._host.get_monotonic_seconds()
