"""A burst of full and light members on simulated office links, against the time of the busiest uplink.

    python -m benchmarks.light_burst --nodes 24 --light-members 72

The sessions have their lane masks before the burst begins. Processors take no time.
"""

import argparse
import json

import numpy as np

from peermean.testing.light_burst import announce_sessions, run_burst
from peermean.testing.light_network import LightSimulation
from peermean.testing.resources import Resources


def measure_burst(options: argparse.Namespace) -> dict[str, object]:
    network = LightSimulation(
        options.nodes,
        options.light_members,
        options.seed,
        max_delay_seconds=options.round_trip_ms / 1200,  # A frame takes 0.6 times that on average.
        resources=Resources(uplink_bits_per_second=1e12),
    )
    announce_sessions(network, options.sessions, options.lanes)
    for member in range(len(network.nodes)):
        megabits = options.light_uplink_mbit if network.roster.is_light(member) else None
        network.set_uplink(member, 1e6 * (megabits or options.uplink_mbit))
    for member in network.random.sample(network.full_members[1:], options.paused):
        network.pause(member)
    network.run_for(5)
    full_members = [] if options.only_light else network.list_live_members()
    report = run_burst(network, [*full_members, *network.light_members])
    node_bytes = [report.sent_bytes[member] for member in network.full_members]
    light_bytes = [report.sent_bytes[member] for member in network.light_members] or [0]
    seconds = list(report.acknowledgement_seconds.values())
    return {
        "acknowledgement_p50_p90_max": np.percentile(seconds, [50, 90, 100]).round(1).tolist(),
        "busiest_node_seconds": round(8e-6 * max(node_bytes) / options.uplink_mbit, 1),
        "node_megabytes_mean_max": [round(np.mean(node_bytes) / 1e6, 1), round(max(node_bytes) / 1e6, 1)],
        "light_megabytes_mean_max": [round(np.mean(light_bytes) / 1e6, 1), round(max(light_bytes) / 1e6, 1)],
    } | {name: count for name, count in report.counters.items() if name.startswith(("entry_", "encrypted_"))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--nodes", type=int, default=24)
    add("--light-members", type=int, default=72)
    add("--sessions", type=int, default=20)
    add("--lanes", type=int, default=2000)
    add("--uplink-mbit", type=float, default=20)
    add("--light-uplink-mbit", type=float, help="default: that of the nodes")
    add("--round-trip-ms", type=float, default=60)
    add("--paused", type=int, default=0, help="the number of paused nodes")
    add("--only-light", action="store_true", help="the nodes submit nothing")
    add("--seed", type=int, default=1)
    print(json.dumps(measure_burst(parser.parse_args())))


if __name__ == "__main__":
    main()
