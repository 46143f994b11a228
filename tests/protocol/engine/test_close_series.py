"""A long series of closes is paced by the members' load, but not by the network's latency."""

from functools import partial

from peermean.protocol.snapshot.report_batcher import MIN_BURST_SESSION_COUNT, SERIES_INTERVAL_SECONDS
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.resources import CostModel, Resources
from tests.protocol.engine.test_close_delays import MEMBER_COUNT, admit_sessions

SERIES_LENGTH, GAP_SECONDS = 24, 0.25


def measure_slowest_result(network, session_ids):
    """Close the sessions in turn, and return the most seconds from a close to its outcome on member 0."""
    simulation, close_times, latencies = network.simulation, {}, []
    listeners = network.get_engine(0).chain.finish_listeners
    listeners.append(lambda key: latencies.append(simulation.now_seconds - close_times[key.hex()]))
    for index, session_id in enumerate(session_ids):
        close_times[session_id] = simulation.now_seconds + index * GAP_SECONDS
        simulation.call_later(index * GAP_SECONDS, partial(network.close_session, session_id))
    simulation.run_until(lambda: len(latencies) == len(session_ids))
    listeners.pop()
    simulation.run_for(5)
    return max(latencies)


def measure_lone_close_and_series(network):
    first_id, *other_ids = admit_sessions(network, 1 + SERIES_LENGTH)
    chain = network.get_engine(0).chain
    network.simulation.run_until(lambda: len(chain.head.agreement.rules.admissions) == 1 + SERIES_LENGTH)
    network.simulation.run_for(10)
    return measure_slowest_result(network, [first_id]), measure_slowest_result(network, other_ids)


def test_series_on_saturated_members_takes_a_few_times_a_lone_close():
    costs = CostModel(measured_factor=0, step_seconds=1e-4, frame_seconds=1e-4)
    network = CheckedNetwork(MEMBER_COUNT, seed=7, resources=Resources(costs, members_per_machine=12))
    lone_seconds, series_seconds = measure_lone_close_and_series(network)
    assert series_seconds < 3 * lone_seconds


def test_slots_of_a_series_overlap_on_distant_idle_members():
    network = CheckedNetwork(MEMBER_COUNT, seed=7, max_delay_seconds=0.04)
    network.simulation.random.random = lambda: 1.0  # Each hop takes its longest time.
    lone_seconds, series_seconds = measure_lone_close_and_series(network)
    assert series_seconds < lone_seconds + 1.5 * SERIES_INTERVAL_SECONDS


def test_sessions_that_are_cancelled_while_their_reports_are_held_delay_no_later_close():
    network = CheckedNetwork(MEMBER_COUNT, seed=7)
    *session_ids, later_id = admit_sessions(network, SERIES_LENGTH)
    simulation, organizer = network.simulation, network.simulation.nodes[0]
    simulation.run_for(10)
    for session_id in session_ids[:MIN_BURST_SESSION_COUNT]:
        network.close_session(session_id)
        simulation.run_for(0.01)
        organizer.execute(organizer.host, partial(organizer.engine.owner.cancel_session, session_id))
        simulation.run_for(0.39)
    simulation.run_for(0.3)
    assert measure_slowest_result(network, [later_id]) < SERIES_INTERVAL_SECONDS
    for engine in map(network.get_engine, network.members):
        assert not engine.chain.pipeline.snapshots._batcher._running_batches
