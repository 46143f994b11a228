"""A long series of closes is paced by the members' load, but not by the network's latency."""

import math
from functools import partial

from peermean.protocol.snapshot import report_batcher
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


def create_saturated_network(seed):
    costs = CostModel(measured_factor=0, step_seconds=1e-4, frame_seconds=1e-4)
    return CheckedNetwork(MEMBER_COUNT, seed=seed, resources=Resources(costs, members_per_machine=12))


def record_overlaps(chain):
    """Return a list that receives, for each reported batch, the number of batches without any outcome."""
    batcher, batches, batch_counts = chain.pipeline.snapshots._batcher, [], []
    report_batch = batcher._on_batch

    def record_batch(session_ids):
        batches.append(session_ids)
        batch_counts.append(sum(all(map(chain.sessions.is_unfinished, batch)) for batch in batches))
        report_batch(session_ids)

    batcher._on_batch = record_batch
    return batch_counts


def measure_saturated_series(seed):
    return measure_lone_close_and_series(create_saturated_network(seed))[1]


def test_saturated_holder_has_at_most_two_batches_without_an_outcome():
    """On 24 seeds, the series takes 2.5 to 5.6 times as long as the lone close, and 3.7 times on average."""
    ratios = []
    for seed in range(7, 13):
        network = create_saturated_network(seed)
        overlaps = [record_overlaps(network.get_engine(member).chain) for member in network.members]
        lone_seconds, series_seconds = measure_lone_close_and_series(network)
        assert max(map(max, overlaps)) == 2
        ratios.append(series_seconds / lone_seconds)
    assert sum(ratios) / len(ratios) < 4.7
    assert max(ratios) < 6


def test_pacing_shortens_a_series_on_saturated_members(monkeypatch):
    """One seed's ratio varies from 0.37 to 0.85 (journal/speed-close.md), so four seeds are summed."""
    paced_seconds = sum(map(measure_saturated_series, range(4)))
    monkeypatch.setattr(report_batcher, "UNPACED_BATCH_COUNT", math.inf)
    assert paced_seconds < 0.8 * sum(map(measure_saturated_series, range(4)))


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
