"""The health of each peer: connected, suspected or down.

Any frame shows that its sender is alive. A peer is probed only if it is silent: a neighbor after a few
seconds, and any peer that somebody waits for after one round trip. It is suspected if it stays silent for
another round trip, and down after `DOWN_ROUND_TRIPS`. All times are those of the `Clock`, so this member's
own stalls count against nobody. Both states can be wrong, and affect only speed and who is counted.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from peermean.protocol.core.frames import Probe, ProbeFrame, ProbeReply, encode
from peermean.protocol.core.host import Host
from peermean.protocol.core.timeouts import (
    DOWN_ROUND_TRIPS,
    IDLE_ROUND_SECONDS,
    MIN_ROUND_TRIP_SECONDS,
    PROBE_INTERVAL_SECONDS,
    QUIET_INTERVAL_FACTOR,
    TOLERATED_LATENESS_SECONDS,
)
from peermean.protocol.liveness.clock import Clock

PROBE_INTERVAL_SHARE = 0.2
"""Of the time for which a peer has been watched. Probes must not add much to an overload."""
INCARNATION_SIZE = 8


@dataclass(slots=True)
class PeerState:
    is_connected: bool = False
    """False from a link loss until the next frame from the peer."""
    is_suspected: bool = False
    is_down: bool = False
    incarnation: bytes = b""
    heard_at_seconds: float = -math.inf
    watched_at_seconds: float = -math.inf
    measured_at_seconds: float = -math.inf
    watched_since_seconds: float = 0.0
    awaited_since_seconds: float | None = None
    """The first round since its last frame in which a probe was due. Earlier, that may not have left."""
    probed_at_seconds: float | None = None
    """When the first unanswered probe was sent."""
    probe_number: int = 0
    """Of that probe. A late answer to the repeat of an earlier one would make the round trip look short."""
    repeated_at_seconds: float = -math.inf
    """When the latest probe was sent."""

    @property
    def health(self) -> str:
        if self.is_down:
            return "down"
        return "up" if self.is_connected and not self.is_suspected else "late"


class FailureDetector:
    def __init__(
        self, host: Host, clock: Clock, neighbors: Iterable[int], on_peer_change: Callable[[int], None]
    ) -> None:
        self.peers = {neighbor: PeerState() for neighbor in neighbors}
        """The neighbors, and the other peers that were watched recently."""
        self._neighbors = dict(self.peers)
        self._host = host
        self._clock = clock
        self._on_peer_change = on_peer_change
        self._incarnation = host.generate_random_bytes(INCARNATION_SIZE)

    @property
    def _interval_seconds(self) -> float:
        """Between the probes of a silent neighbor that nobody waits for."""
        return PROBE_INTERVAL_SECONDS * (QUIET_INTERVAL_FACTOR if self._clock.is_quiet else 1)

    def list_down_neighbors(self) -> list[int]:
        return [peer for peer, state in self._neighbors.items() if state.is_down]

    def watch_peer(self, peer: int) -> PeerState:
        """Return the state of `peer`, and find out whether it is alive now."""
        state = self.peers.get(peer) or self.peers.setdefault(peer, PeerState(is_connected=True))
        now_seconds = self._clock.get_seconds()
        if now_seconds - state.watched_at_seconds > 2 * MIN_ROUND_TRIP_SECONDS:
            state.watched_since_seconds = now_seconds
        state.watched_at_seconds = now_seconds
        if self._is_probe_due(peer, state, now_seconds):
            self._send_probe(peer, state, now_seconds)
        return state

    def record_frame(self, peer: int) -> None:
        """Note that any frame has arrived from `peer`."""
        state = self.peers.get(peer)
        if state is not None:
            state.heard_at_seconds, state.awaited_since_seconds = self._clock.get_seconds(), None
            if state.is_suspected or not state.is_connected:
                if not state.is_connected:
                    state.probed_at_seconds = None  # The answer would measure the wait for the link.
                state.is_connected, state.is_suspected, state.is_down = True, False, False
                self._on_peer_change(peer)

    def record_link_loss(self, peer: int) -> None:
        state = self.peers.get(peer)
        if state is not None:
            state.is_connected, state.probed_at_seconds = False, None

    def handle_probe(self, peer: int, frame: ProbeFrame) -> bool:
        """Answer a probe, or record its round trip. Return whether the peer has restarted."""
        state, now_seconds = self.peers.get(peer) or PeerState(), self._clock.get_seconds()
        if isinstance(frame, Probe):
            self._host.send_frame(peer, encode(ProbeReply(self._incarnation, frame.number)))
            # The peer's probes make this member's unnecessary, except to measure the round trip.
            if (
                peer in self._neighbors
                and now_seconds - state.measured_at_seconds > 2 * self._interval_seconds
            ):
                self._send_probe(peer, state, now_seconds)
        elif state.probed_at_seconds is not None and frame.number == state.probe_number:
            self._clock.record_answer(peer, now_seconds - state.probed_at_seconds)
            state.probed_at_seconds, state.measured_at_seconds = None, now_seconds
        has_restarted = state.incarnation not in (b"", frame.incarnation)
        state.incarnation = frame.incarnation[:INCARNATION_SIZE]
        return has_restarted

    def handle_round(self) -> None:
        now_seconds = self._clock.get_seconds()
        retention_seconds = IDLE_ROUND_SECONDS + DOWN_ROUND_TRIPS * self._clock.round_trip_seconds
        for peer, state in list(self.peers.items()):
            if peer not in self._neighbors and now_seconds - state.watched_at_seconds > retention_seconds:
                del self.peers[peer]
                continue
            if state.awaited_since_seconds is None and self._is_probe_due(peer, state, now_seconds):
                state.awaited_since_seconds = now_seconds
            if state.awaited_since_seconds is not None:
                self._send_probe(peer, state, now_seconds)
                if not state.is_down:
                    self._check_silence(peer, state, now_seconds - state.awaited_since_seconds)

    def _check_silence(self, peer: int, state: PeerState, silent_seconds: float) -> None:
        round_trip_seconds = self._clock.get_peer_round_trip_seconds(peer)
        round_trip_count = (silent_seconds + TOLERATED_LATENESS_SECONDS) / round_trip_seconds
        state.is_down = round_trip_count >= DOWN_ROUND_TRIPS
        if state.is_down or (round_trip_count >= 1 and not state.is_suspected):
            state.is_suspected = True
            self._on_peer_change(peer)

    def _is_probe_due(self, peer: int, state: PeerState, now_seconds: float) -> bool:
        silent_seconds = now_seconds - state.heard_at_seconds + TOLERATED_LATENESS_SECONDS
        interval_seconds = min(
            PROBE_INTERVAL_SHARE * (now_seconds - state.watched_since_seconds), IDLE_ROUND_SECONDS
        )
        return silent_seconds >= self._clock.round_trip_seconds and (
            (state.watched_at_seconds >= state.heard_at_seconds and silent_seconds >= interval_seconds)
            or not state.is_connected
            or (peer in self._neighbors and silent_seconds >= self._interval_seconds)
        )

    def _send_probe(self, peer: int, state: PeerState, now_seconds: float) -> None:
        if state.probed_at_seconds is None:
            state.probed_at_seconds, state.probe_number = now_seconds, state.probe_number + 1
        elif now_seconds - state.repeated_at_seconds < PROBE_INTERVAL_SECONDS:
            return
        state.repeated_at_seconds = now_seconds
        self._host.send_frame(peer, encode(Probe(self._incarnation, state.probe_number)))
