"""CPU time and bytes per node for one whole session of each type, in the simulator, relative to a mean.

Run from the repository root: python -m benchmarks.statistics_sessions [MEMBER_COUNT] [REPEAT_COUNT]
"""

import statistics
import sys
import time

from peermean.testing.freight import MAX_VOLUME
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

LANE_COUNT = 2000
SESSIONS = {
    "mean": {},
    "quadratic price alone": {"statistics": [], "objective": {"type": "quadratic"}},
    "mean and quadratic price": {"objective": {"type": "quadratic"}},
    "mean and trimmed_mean": {"statistics": ["mean", "trimmed_mean"]},
    "mean and asymmetric price": {"objective": {"type": "quadratic", "below_cost_penalty": 3}},
}


def measure_session(member_count, seed, fields):
    """Return the CPU milliseconds and the megabytes sent per node, and the virtual seconds."""
    simulation = Simulation(member_count, seed)
    session = FreightSession(simulation, lane_count=LANE_COUNT, max_volume=MAX_VOLUME, **fields)
    frame_sizes = []
    simulation.frame_listeners.append(lambda source, destination, frame: frame_sizes.append(len(frame)))
    start_cpu_seconds, start_seconds = time.process_time(), simulation.now_seconds
    session.close()
    simulation.wait_until_final(session.id, range(member_count), 600)
    cpu_seconds, seconds = time.process_time() - start_cpu_seconds, simulation.now_seconds - start_seconds
    session.wait_for_result([0, 1])
    return 1000 * cpu_seconds / member_count, sum(frame_sizes) / 1e6 / member_count, seconds


def main(member_count=100, repeat_count=3):
    runs = [
        {name: measure_session(member_count, seed, fields) for name, fields in SESSIONS.items()}
        for seed in range(repeat_count)
    ]
    print("session | CPU ms per node | MB per node | virtual seconds (median, and its ratio to a mean)")
    medians = {
        name: [statistics.median(run[name][index] for run in runs) for index in range(3)] for name in SESSIONS
    }
    for name, values in medians.items():
        cells = (
            f"{value:.2f} ({value / base:.1f}x)" for value, base in zip(values, medians["mean"], strict=True)
        )
        print(name, *cells, sep=" | ")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
