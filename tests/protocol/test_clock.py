"""The logical clock and the failure detector of one member, in virtual time with scripted neighbors."""

from functools import partial

import pytest

from peermean.protocol.core.frames import Probe, ProbeReply, decode_frame
from peermean.protocol.liveness.clock import ACTIVE_INTERVAL_SECONDS, LogicalClock
from peermean.protocol.liveness.failure_detector import (
    DOWN_AFTER_ROUNDS,
    MAX_LOAD_LEVEL,
    STALLED_ROUND_SECONDS,
)
from peermean.testing.simulator import Simulation

NEIGHBORS = tuple(range(1, 9))
NEIGHBORHOODS = {peer: range(10 * peer, 10 * peer + 7) for peer in NEIGHBORS}


class ScriptedHost:
    """Each neighbor in `load_levels` answers probes with its level. The others are silent."""

    def __init__(self):
        self.simulation = Simulation(9, seed=0)
        for member in range(9):
            self.simulation.crash(member)
        self.call_later, self.run_for = self.simulation.call_later, self.simulation.run_for
        self.generate_random_bytes = bytes
        self.load_levels = dict.fromkeys(NEIGHBORS, 0)
        self.clock = LogicalClock(self, NEIGHBORHOODS, set(), lambda: 0.0, lambda: None, lambda peer: None)
        self.detector = self.clock.failure_detector
        self.clock.set_active(True)
        self.run_for(1)

    def get_monotonic_seconds(self):
        return self.simulation.now_seconds

    get_unix_seconds = get_monotonic_seconds

    def send_frame(self, peer, frame):
        if isinstance(decode_frame(frame), Probe) and peer in self.load_levels:
            self.call_later(0.002, partial(self.deliver_reply, peer, self.load_levels[peer]))

    def deliver_reply(self, peer, load_level):
        self.detector.record_frame(peer)
        self.detector.handle_probe(peer, ProbeReply(b"first", load_level))

    def measure_ticks(self, duration_seconds):
        start_ticks = self.clock.now_ticks
        self.run_for(duration_seconds)
        return self.clock.now_ticks - start_ticks


@pytest.fixture
def host():
    return ScriptedHost()


def test_two_silent_neighbors_are_marked_down_and_do_not_slow_the_clock(host):
    expected_ticks = host.measure_ticks(2)
    del host.load_levels[1], host.load_levels[2]
    assert host.measure_ticks(2) == pytest.approx(expected_ticks, abs=2)
    assert [peer for peer in NEIGHBORS if host.detector.is_unreachable(peer)] == [1, 2]
    host.load_levels[1] = 0
    host.run_for(2)
    assert [peer for peer in NEIGHBORS if host.detector.is_unreachable(peer)] == [2]


def test_four_neighbors_that_fall_silent_together_do_not_stall_the_clock(host):
    host.load_levels = dict.fromkeys(NEIGHBORS[4:], 0)
    host.run_for(STALLED_ROUND_SECONDS / 2)
    assert [peer for peer in NEIGHBORS if host.detector.peers[peer].is_down] == [1, 2, 3, 4]


@pytest.mark.parametrize(("substitutes", "is_advancing"), [((10, 11, 12), True), ((10, 11, 20, 21), False)])
def test_member_with_two_live_neighbors_follows_three_members_of_one_neighborhood(
    host, substitutes, is_advancing
):
    host.load_levels = dict.fromkeys((1, 2, *substitutes), 0)
    host.run_for(2)
    assert host.detector.peers[3].is_down == is_advancing


def test_two_neighbors_cannot_advance_the_clock(host):
    host.load_levels = {1: 0, 2: 0}
    host.run_for(0.5)
    for index in range(100):
        host.call_later(index / 100, partial(host.deliver_reply, 1, 0))
    assert host.measure_ticks(2 * STALLED_ROUND_SECONDS) == 0
    assert not any(state.is_down for state in host.detector.peers.values())


def test_false_load_report_delays_a_timeout_of_ten_ticks_for_a_bounded_time(host):
    host.load_levels[1] = MAX_LOAD_LEVEL
    host.run_for(0.5)
    expired = []
    host.clock.call_after_ticks(10, partial(expired.append, "ticks"))
    host.clock.call_after_idle_ticks(10, partial(expired.append, "idle ticks"))
    host.run_for(6)
    assert expired[0] == "ticks"
    host.run_for(10)
    assert expired == ["ticks", "idle ticks"]


@pytest.mark.parametrize(
    ("levels", "min_seconds", "max_seconds"),
    [([MAX_LOAD_LEVEL] * 2, 2.5, 6), ([MAX_LOAD_LEVEL - 2] * 8, 6, 8), ([MAX_LOAD_LEVEL] * 3, 10, 16)],
)
def test_load_report_delays_an_idle_timeout_only_until_the_credit_is_spent(
    host, levels, min_seconds, max_seconds
):
    host.load_levels.update(zip(NEIGHBORS, levels, strict=False))
    host.run_for(0.5)
    expired = []
    host.clock.call_after_ticks(5, partial(expired.append, "ticks"))
    host.clock.call_after_idle_ticks(7, partial(expired.append, "idle ticks"))
    host.run_for(min_seconds)
    assert expired == ["ticks"]
    host.run_for(max_seconds - min_seconds)
    assert expired == ["ticks", "idle ticks"]


def test_stalled_clock_stops_passing_on_a_load_level(host):
    def query_level():
        host.detector.handle_probe(1, Probe(b"first", 0))
        return host.detector.peers[1].reported_load_level

    host.load_levels[2] = MAX_LOAD_LEVEL
    host.run_for(1)
    assert query_level() == MAX_LOAD_LEVEL - 1
    host.load_levels = dict.fromkeys(NEIGHBORS[:4], 0)
    host.run_for(0.7)
    assert query_level() == 0


def test_toggling_a_false_load_report_does_not_restore_the_credit(host):
    host.load_levels[1] = MAX_LOAD_LEVEL
    host.run_for(12)
    host.load_levels[1] = 0
    host.run_for(1)
    host.load_levels[1] = MAX_LOAD_LEVEL
    host.run_for(1)
    expired = []
    host.clock.call_after_idle_ticks(10, partial(expired.append, "idle ticks"))
    host.run_for(6)
    assert expired == ["idle ticks"]


def measure_seconds_until_suspected(host):
    """Neighbor 1 falls silent while frames are expected, and answers right after it is suspected."""
    started_at = host.simulation.now_seconds
    del host.load_levels[1]
    host.detector.expect_frames(host.detector.peers.keys)
    host.simulation.run_until(lambda: host.detector.peers[1].is_suspected, step_seconds=0.002)
    host.load_levels[1] = 0
    host.deliver_reply(1, 0)
    return host.simulation.now_seconds - started_at


def test_silent_neighbor_is_suspected_within_one_round_while_frames_are_expected(host):
    assert measure_seconds_until_suspected(host) < ACTIVE_INTERVAL_SECONDS
    assert not any(state.is_suspected for state in host.detector.peers.values())


@pytest.mark.parametrize("peer", [1, 20])
def test_peer_is_suspected_within_one_round_of_the_last_expected_frame(host, peer):
    host.load_levels[peer] = 0
    host.detector.watch_peer(peer)
    host.detector.expect_frames(host.detector.peers.keys)
    host.run_for(0.01)
    host.detector.record_frame(peer)
    host.detector.expect_frames(lambda: [peer])
    del host.load_levels[peer]
    host.run_for(ACTIVE_INTERVAL_SECONDS)
    assert host.detector.peers[peer].is_suspected


def test_silent_neighbor_that_is_not_awaited_gets_no_early_probe(host):
    del host.load_levels[1], host.load_levels[2]
    host.detector.expect_frames(lambda: [2])
    host.simulation.run_until(lambda: host.detector.peers[2].probed_at_seconds, step_seconds=0.002)
    assert host.detector.peers[1].probed_at_seconds is None


def test_peer_is_watched_for_the_longest_requested_number_of_rounds(host):
    host.detector.watch_peer(20, round_count=1)
    host.detector.watch_peer(21)
    host.detector.watch_peer(21, round_count=1)
    host.run_for(3 * ACTIVE_INTERVAL_SECONDS)
    assert host.detector.peers.keys() - set(NEIGHBORS) == {21}


@pytest.mark.parametrize(("load_level", "expected_peers"), [(1, {*NEIGHBORS}), (3, {*NEIGHBORS, 20})])
def test_only_neighbors_get_reports_of_relayed_load(host, load_level, expected_peers):
    host.detector.watch_peer(20)
    frames = {}
    host.send_frame = frames.__setitem__
    host.detector.begin_round(load_level)
    assert frames.keys() == expected_peers


def test_false_suspicions_raise_the_threshold_of_suspicion_for_a_while(host):
    durations = [measure_seconds_until_suspected(host) for _ in range(12)]
    assert durations[3] > 3 * durations[0]
    queue_seconds = 2 * host.detector.get_mean_round_trip_seconds(1)
    assert max(durations) < (DOWN_AFTER_ROUNDS + 1) * ACTIVE_INTERVAL_SECONDS + queue_seconds
    host.run_for(30)
    assert measure_seconds_until_suspected(host) == pytest.approx(durations[0], abs=0.025)


def test_repeatedly_silent_neighbor_is_suspected_within_three_rounds(host):
    state = host.detector.peers[1]
    for _ in range(12):
        del host.load_levels[1]
        host.simulation.run_until(lambda: state.is_suspected, step_seconds=0.01)
        assert state.silent_rounds <= 3  # Without load, each round has weight 1.
        host.load_levels[1] = 0
        host.detector.record_frame(1)


def test_member_that_is_cut_off_suspects_nobody(host):
    host.load_levels = {1: 0, 2: 0}
    host.detector.expect_frames(host.detector.peers.keys)
    host.run_for(2)
    assert not any(state.is_suspected for state in host.detector.peers.values())


def test_changed_incarnation_reveals_a_restart(host):
    assert not host.detector.handle_probe(1, Probe(b"first", 0))
    assert host.detector.handle_probe(1, Probe(b"second", 0))
