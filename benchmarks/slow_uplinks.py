"""A simulated burst on slow uplinks, with members that accept no connections, and the recovery after it.

    python -m benchmarks.slow_uplinks [--members 128] [--uplink-mbit 20] [--outbound-only 0.25]

The burst has 31 exact sessions of 2,000 lanes, whose vector is about as long as the realistic burst's.
5% of the members are paused. Single sessions run before and after it. Times are virtual, and arithmetic
is free.
"""

import argparse
import json

import numpy as np

from peermean.testing.resources import CostModel, Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation


def measure_sessions(simulation: Simulation, sessions: list[FreightSession]) -> dict[str, object]:
    members = [node.index for node in simulation.nodes if not node.is_paused]
    start_seconds = simulation.now_seconds
    start_bytes = np.array([node.sent_bytes for node in simulation.nodes])
    for session in sessions:
        session.close()
    results = [session.wait_for_result(members, timeout_seconds=300) for session in sessions]
    megabytes = ([node.sent_bytes for node in simulation.nodes] - start_bytes)[members] / 1e6
    return {
        "sessions": len(sessions),
        "last_result_seconds": round(simulation.now_seconds - start_seconds, 2),
        "live_counted_share": round(min(len(result.counted) for result in results) / len(members), 4),
        "megabytes_sent_mean_max": [round(megabytes.mean(), 1), round(megabytes.max(), 1)],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=128)
    parser.add_argument("--sessions", type=int, default=31)
    parser.add_argument("--uplink-mbit", type=float, default=20)
    parser.add_argument("--outbound-only", type=float, default=0.25, help="share of the members")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    costs = CostModel(measured_factor=0, step_seconds=1e-4, frame_seconds=50e-6, byte_seconds=15e-9)
    resources = Resources(costs, 1, 1, 1e6 * options.uplink_mbit, outbound_only_share=options.outbound_only)
    simulation = Simulation(options.members, options.seed, max_delay_seconds=0.02, resources=resources)
    burst = [FreightSession(simulation, number, 2000) for number in range(options.sessions)]
    before, *after = ([FreightSession(simulation, options.sessions + number, 2000)] for number in range(3))
    for member in simulation.random.sample(range(1, options.members), options.members // 20):
        simulation.pause(member)
    simulation.run_for(7)
    for sessions in (before, burst, *after):
        print(json.dumps(measure_sessions(simulation, sessions)), flush=True)


if __name__ == "__main__":
    main()
