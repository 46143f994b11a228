"""The clock and the failure detector of one member, in virtual time with scripted peers."""

from functools import partial

import pytest

from peermean.protocol.core.frames import Probe, ProbeReply, decode_frame
from peermean.protocol.core.timeouts import MAX_ROUND_TRIP_SECONDS, MIN_ROUND_TRIP_SECONDS
from peermean.protocol.liveness.clock import Clock
from peermean.protocol.liveness.failure_detector import FailureDetector
from peermean.testing.simulator import Simulation

NEIGHBORS = tuple(range(1, 9))
NON_NEIGHBOR = 20


class ScriptedHost:
    """Each peer in `answer_delays` answers probes after that many seconds. The others are silent.

    During a stall nothing runs or leaves. After it, timers fire before frames are read, as in an event loop.
    """

    def __init__(self):
        self.simulation = Simulation(9, seed=0)
        for member in range(9):
            self.simulation.crash(member)
        self.run_for, self.generate_random_bytes = self.simulation.run_for, bytes
        self.answer_delays = dict.fromkeys((*NEIGHBORS, NON_NEIGHBOR), 0.002)
        self.awaited_peers, self.probed_peers, self.suspected_peers = [], [], set()
        self.stalled_until_seconds = 0.0
        self.clock = Clock(self, NEIGHBORS, self._handle_round)
        self.detector = FailureDetector(self, self.clock, NEIGHBORS, self._handle_peer_change)
        self.clock.set_active(True)
        self.run_for(0.55)

    def get_monotonic_seconds(self):
        return self.simulation.now_seconds

    def call_later(self, delay_seconds, callback):
        self._schedule_event(max(delay_seconds, 0.001), 0.0, callback)

    def send_frame(self, peer, frame):
        if isinstance(probe := decode_frame(frame), Probe):
            self.probed_peers.append(peer)
            if peer in self.answer_delays:
                delay_seconds = self._get_remaining_stall_seconds() + self.answer_delays[peer]
                self._schedule_event(delay_seconds, 0.0005, partial(self.deliver_reply, peer, probe.number))

    def deliver_reply(self, peer, number=0):
        self.detector.record_frame(peer)
        self.detector.handle_probe(peer, ProbeReply(b"first", number))

    def start_stall(self, duration_seconds):
        self.stalled_until_seconds = self.simulation.now_seconds + duration_seconds

    def measure_seconds_until(self, predicate):
        started_at_seconds = self.simulation.now_seconds
        self.simulation.run_until(predicate, step_seconds=0.001)
        return self.simulation.now_seconds - started_at_seconds

    def measure_timeout_seconds(self, round_trip_count):
        expired = []
        self.clock.call_after_round_trips(round_trip_count, partial(expired.append, True))
        return self.measure_seconds_until(lambda: expired)

    def _get_remaining_stall_seconds(self):
        return max(self.stalled_until_seconds - self.simulation.now_seconds, 0)

    def _schedule_event(self, delay_seconds, wake_up_seconds, callback):
        def run_unless_stalled():
            if remaining_seconds := self._get_remaining_stall_seconds():
                self.simulation.call_later(remaining_seconds + wake_up_seconds, callback)
            else:
                callback()

        self.simulation.call_later(delay_seconds, run_unless_stalled)

    def _handle_round(self):
        for peer in self.awaited_peers:
            self.detector.watch_peer(peer)
        self.detector.handle_round()

    def _handle_peer_change(self, peer):
        if self.detector.peers[peer].is_suspected:
            self.suspected_peers.add(peer)


@pytest.fixture
def host():
    return ScriptedHost()


def test_silent_neighbors_are_marked_down_until_they_answer(host):
    del host.answer_delays[1], host.answer_delays[2]
    host.run_for(4)
    assert [peer for peer in NEIGHBORS if host.detector.peers[peer].is_down] == [1, 2]
    assert host.measure_timeout_seconds(10) == pytest.approx(1, abs=0.1)
    host.deliver_reply(1)
    assert [peer for peer in NEIGHBORS if host.detector.peers[peer].is_suspected] == [2]


@pytest.mark.parametrize("peer", [1, NON_NEIGHBOR])
def test_awaited_peer_is_suspected_within_three_rounds(host, peer):
    host.awaited_peers = [peer]
    host.run_for(0.4)
    del host.answer_delays[peer]
    assert host.measure_seconds_until(lambda: host.suspected_peers == {peer}) < 3 * MIN_ROUND_TRIP_SECONDS
    assert not host.detector.peers[peer].is_down


def test_only_awaited_peers_are_probed_often(host):
    host.awaited_peers, host.probed_peers = [1], []
    host.detector.watch_peer(NON_NEIGHBOR)
    host.run_for(5)
    assert [host.probed_peers.count(peer) for peer in (1, 2, NON_NEIGHBOR)] == [15, 1, 1]
    assert NON_NEIGHBOR not in host.detector.peers


@pytest.mark.parametrize(("slow_count", "expected_seconds"), [(2, 1), (3, 7.5)])
def test_timeouts_stretch_only_with_more_than_two_slow_neighbors(host, slow_count, expected_seconds):
    host.awaited_peers = NEIGHBORS
    host.answer_delays |= dict.fromkeys(NEIGHBORS[:slow_count], 0.6)
    host.run_for(3)
    host.suspected_peers.clear()
    assert host.measure_timeout_seconds(10) == pytest.approx(expected_seconds, rel=0.2)
    assert not host.suspected_peers
    host.answer_delays |= dict.fromkeys(NEIGHBORS, 0.002)
    host.run_for(5)
    assert host.clock.round_trip_seconds == MIN_ROUND_TRIP_SECONDS


@pytest.mark.parametrize("stall_seconds", [0.12, 0.5, 35])
def test_own_stall_expires_no_timer_and_causes_no_suspicion(host, stall_seconds):
    host.awaited_peers, expired = NEIGHBORS, []
    host.start_stall(stall_seconds)
    host.detector.watch_peer(NON_NEIGHBOR)
    host.clock.call_later(0.05, partial(expired.append, "seconds"))
    host.clock.call_after_round_trips(1, partial(expired.append, "round trips"))
    host.run_for(stall_seconds + 0.04)
    assert not expired
    host.run_for(0.5)
    assert (expired, host.suspected_peers) == (["seconds", "round trips"], set())


def test_pause_suspends_a_running_timer_and_waiting_answers_are_read_first(host):
    host.awaited_peers, host.probed_peers, expired = NEIGHBORS, [], []
    host.clock.call_later(1, partial(expired.append, True))
    host.measure_seconds_until(lambda: host.probed_peers)
    host.start_stall(0.15)
    host.run_for(0.2)
    host.start_stall(35)
    assert host.measure_seconds_until(lambda: expired) == pytest.approx(35.7, abs=0.15)
    assert not host.suspected_peers


def test_lasting_starvation_stretches_timeouts_up_to_a_limit(host):
    for _ in range(6):
        host.start_stall(10)
        host.run_for(10.01)
    assert host.clock.round_trip_seconds == MAX_ROUND_TRIP_SECONDS


@pytest.mark.parametrize("delay_seconds", [1.5, 2.5, 3.1, 6.1])
def test_round_trip_follows_lasting_queues_also_beyond_the_probe_interval(host, delay_seconds):
    host.answer_delays = dict.fromkeys(NEIGHBORS, delay_seconds)
    host.run_for(40)
    estimates = []
    for _ in range(100):
        host.run_for(0.2)
        estimates.append(host.clock.round_trip_seconds)
    assert sorted(estimates)[25] >= min(delay_seconds, MAX_ROUND_TRIP_SECONDS)


def test_one_late_answer_of_each_neighbor_stretches_timeouts_only_briefly(host):
    host.answer_delays = dict.fromkeys(NEIGHBORS, 2.5)
    host.awaited_peers = NEIGHBORS
    host.run_for(0.5)
    host.answer_delays = dict.fromkeys(NEIGHBORS, 0.002)
    host.run_for(2.3)
    assert host.clock.round_trip_seconds < 5 * MIN_ROUND_TRIP_SECONDS
    host.run_for(3)
    assert host.clock.round_trip_seconds == MIN_ROUND_TRIP_SECONDS


def test_changed_incarnation_reveals_a_restart(host):
    assert not host.detector.handle_probe(1, Probe(b"first"))
    assert host.detector.handle_probe(1, Probe(b"second"))


def test_slow_first_answers_are_forgotten_although_the_neighbors_do_all_the_probing(host):
    host.answer_delays = dict.fromkeys(NEIGHBORS, 0.6)
    host.run_for(3.4)
    assert host.clock.round_trip_seconds > MIN_ROUND_TRIP_SECONDS
    host.answer_delays = dict.fromkeys(NEIGHBORS, 0.002)
    for _ in range(20):
        for peer in NEIGHBORS:
            host.detector.record_frame(peer)
            host.detector.handle_probe(peer, Probe(b"first"))
        host.run_for(0.5)
    assert host.clock.round_trip_seconds == MIN_ROUND_TRIP_SECONDS
