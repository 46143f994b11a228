from functools import partial

from peermean.protocol.dealing_window import MAX_UNCERTIFIED_DEALINGS, DealingWindow
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

SESSION_IDS = [bytes([index]) for index in range(MAX_UNCERTIFIED_DEALINGS + 3)]


def create_full_window():
    window, started = DealingWindow(), []
    for session_id in SESSION_IDS:
        window.request_slot(session_id, partial(started.append, session_id))
    assert started == SESSION_IDS[:MAX_UNCERTIFIED_DEALINGS]
    started.clear()
    return window, started


def test_released_slot_is_granted_once_to_the_oldest_request():
    window, started = create_full_window()
    for _ in range(2):
        window.release_slot(SESSION_IDS[2])
    assert started == [SESSION_IDS[MAX_UNCERTIFIED_DEALINGS]]


def test_timed_out_request_starts_without_a_slot():
    window, started = create_full_window()
    window.release_slot(SESSION_IDS[-1])
    window.release_slot(SESSION_IDS[0])
    assert started == [SESSION_IDS[-1], SESSION_IDS[MAX_UNCERTIFIED_DEALINGS]]


def test_every_member_is_counted_with_a_full_window_and_slow_disks():
    simulation = Simulation(10, seed=1)
    sessions = [
        FreightSession(simulation, number, lane_count=40, dense=True)
        for number in range(MAX_UNCERTIFIED_DEALINGS + 4)
    ]
    for node in simulation.nodes[::2]:
        node.max_commit_seconds = 0.5
    for session in sessions:
        session.close()
    for session in sessions:
        assert not session.wait_for_result(range(10)).excluded


def test_session_that_ends_during_contribution_releases_its_slot():
    simulation = Simulation(10, seed=1)
    freight = FreightSession(simulation)
    freight.close()
    session = simulation.nodes[0].engine._pool.sessions[bytes.fromhex(freight.id)]
    started = []
    for session_id in (session.record.session_id, *SESSION_IDS):
        session.context.memory.dealing_window.request_slot(session_id, partial(started.append, session_id))
    session.end()
    assert len(started) == MAX_UNCERTIFIED_DEALINGS + 1
