"""Completed against offered sessions per second, on simulated slow processors or slow uplinks.

Each rate runs in its own alliance and prints one line. `completed` counts each session with a result by
the share of the members that it acknowledged, per second of offered load.
"""

import argparse
import json
from collections import Counter
from contextlib import suppress

import numpy as np

from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.resources import Resources
from peermean.testing.session_series import SessionSeries, create_slow_processors
from peermean.testing.simulator import SimulationTimeoutError

RECOVERY_SECONDS = 60


def measure_rate(options: argparse.Namespace, rate: float) -> dict[str, object]:
    resources = create_slow_processors(options.entry_frame_ms / 1000)
    if options.uplink_mbit:
        resources = Resources(uplink_bits_per_second=options.uplink_mbit * 1e6)
    network = CheckedNetwork(options.members, options.seed, resources=resources)
    simulation = network.simulation
    for node in simulation.nodes:
        if node.machine:
            node.machine.cost_factor = 1 + options.speed_spread * simulation.random.uniform(-1, 1)
    simulation.run_for(10)
    series = SessionSeries(network, options.lanes)
    sessions = series.offer_sessions(rate, options.seconds)
    load_ended_at_seconds = simulation.now_seconds
    with suppress(SimulationTimeoutError):
        series.wait_for_outcomes(3 * RECOVERY_SECONDS)
    results = [item for item in sessions if item.finished_at_seconds and not item.is_refused]
    latencies = [item.finished_at_seconds - item.closed_at_seconds for item in results] or [0]
    acknowledgements = [seconds for item in results for seconds in item.acknowledgement_seconds]
    counters = sum((node.engine.counters for node in simulation.nodes), Counter())
    return {
        "offered": rate,
        "completed": round(len(acknowledgements) / options.members / options.seconds, 2),
        "accepted": len(sessions),
        "refused": sum(item.is_refused for item in sessions),
        "unfinished": sum(not item.finished_at_seconds for item in sessions),
        "missed_inputs": len(sessions) * options.members - len(acknowledgements),
        "status_503": series.unavailable_count,
        "result_p50_max": np.percentile(latencies, [50, 100]).round(1).tolist(),
        "acknowledgement_p50_p99": np.percentile(acknowledgements or [0], [50, 99]).round(1).tolist(),
        "drain_seconds": round(simulation.now_seconds - load_ended_at_seconds),
        "processor_seconds": round(float(np.mean([node.processor_seconds for node in simulation.nodes]))),
        "megabytes_sent": round(float(np.mean([node.sent_bytes for node in simulation.nodes])) / 1e6, 1),
        "violations": len(network.find_violations()),
    } | {
        name: count
        for name, count in counters.most_common()
        if options.counters and name.startswith(tuple(options.counters.split(",")))
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--rates", default="0.33,0.55,0.8,1.6", help="offered sessions per second")
    add("--seconds", type=float, default=120, help="for which each rate is offered")
    add("--members", type=int, default=9)
    add("--lanes", type=int, default=20)
    add("--entry-frame-ms", type=float, default=30, help="processor time for a received share or entry")
    add("--speed-spread", type=float, default=0.5, help="the members' processor times differ by this share")
    add("--uplink-mbit", type=float, help="slow uplinks instead of slow processors")
    add("--seed", type=int, default=1)
    add("--counters", default="", help="prefixes of the engine's counters to print")
    options = parser.parse_args()
    for rate in map(float, options.rates.split(",")):
        print(json.dumps(measure_rate(options, rate)), flush=True)


if __name__ == "__main__":
    main()
