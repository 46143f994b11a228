"""Closes that arrive one by one share a slot, and an open session delays no other for long."""

from peermean.protocol.core.timeouts import MIN_ROUND_TRIP_SECONDS
from peermean.protocol.snapshot.frames import SnapshotReport
from peermean.protocol.snapshot.report_batcher import MAX_HOLD_ROUND_TRIPS
from peermean.testing.checked_network import CheckedNetwork

MEMBER_COUNT, MEMBER = 12, 3


def close_in_turn(session_count, closed_count, gap_seconds):
    """Return the seconds after the first close, and the session count, of each distinct report of MEMBER."""
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation, reports = network.simulation, {}
    session_ids = [network.open_session() for _ in range(session_count)]
    started_at_seconds = simulation.now_seconds

    def record_report(source, destination, data):
        frame = simulation.nodes[source].engine.decode_frame(data)
        if source == MEMBER and isinstance(frame, SnapshotReport):
            key = frozenset(frame.tagged.report.table_digests)
            reports.setdefault(key, simulation.now_seconds - started_at_seconds)

    simulation.frame_listeners.append(record_report)
    for session_id in session_ids[:closed_count]:
        network.close_session(session_id)
        simulation.run_for(gap_seconds)
    for session_id in session_ids[:closed_count]:
        network.wait_for_result(session_id)
    return [(seconds, len(key)) for key, seconds in reports.items()]


def test_closes_in_quick_succession_share_one_report():
    assert [count for _, count in close_in_turn(8, 8, gap_seconds=0.04)] == [8]


def test_only_many_open_sessions_delay_a_report_by_about_one_round_trip():
    ((lone_seconds, _),) = close_in_turn(2, 1, gap_seconds=0)
    ((held_seconds, _),) = close_in_turn(8, 1, gap_seconds=0)
    assert lone_seconds < MIN_ROUND_TRIP_SECONDS / 2 < held_seconds < lone_seconds + MIN_ROUND_TRIP_SECONDS


def test_a_long_series_of_closes_cannot_hold_back_its_first_report():
    (seconds, count), *_ = close_in_turn(14, 14, gap_seconds=0.05)
    assert 1 < count < 14
    assert seconds < (MAX_HOLD_ROUND_TRIPS + 1) * MIN_ROUND_TRIP_SECONDS
