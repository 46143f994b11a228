"""Hops, bytes and virtual time from a final manifest to every member's totals. See journal/summation.md."""

import argparse
import gc
import time
from collections import Counter, defaultdict

import numpy as np

from peermean.testing.resources import CostModel, Resources
from peermean.testing.summation_network import SummationNetwork

CORES_PER_MACHINE = 8


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--sessions", type=int, default=1)
    parser.add_argument("--lanes", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--uplink-mbit", type=float, default=0, help="0 means unlimited")
    parser.add_argument("--outbound-only", type=float, default=0, help="share of the members")
    parser.add_argument("--max-delay-ms", type=float, default=5, help="a hop takes 0.2 to 1 times this")
    parser.add_argument("--paused-share", type=float, default=0)
    parser.add_argument("--pause-after-ms", type=float, default=0, help="0 means before the freeze")
    parser.add_argument("--late-report-share", type=float, default=0.1, help="of the running holders")
    parser.add_argument("--members-per-core", type=int, default=0, help="0 means that jobs take no time")
    return parser.parse_args()


def create_resources(arguments: argparse.Namespace) -> Resources:
    return Resources(
        costs=CostModel() if arguments.members_per_core else None,
        members_per_machine=CORES_PER_MACHINE * max(arguments.members_per_core, 1),
        cores_per_machine=CORES_PER_MACHINE,
        uplink_bits_per_second=1e6 * arguments.uplink_mbit or None,
        outbound_only_share=arguments.outbound_only,
    )


def main() -> None:
    arguments = parse_arguments()
    gc.disable()  # A collection would traverse the objects of all members.
    network = SummationNetwork(
        arguments.members,
        arguments.seed,
        arguments.sessions,
        arguments.lanes,
        max_delay_seconds=arguments.max_delay_ms / 1000,
        resources=create_resources(arguments),
    )
    simulation = network.simulation
    peers: defaultdict[int, set[int]] = defaultdict(set)
    frame_counts: Counter[int] = Counter()
    byte_counts: Counter[int] = Counter()

    def count_frame(source: int, destination: int, frame: bytes) -> None:
        peers[source].add(destination)
        frame_counts[source] += 1
        byte_counts[source] += len(frame)

    def pause_members() -> None:
        paused_count = round(arguments.paused_share * arguments.members)
        for member in simulation.random.sample(range(arguments.members), paused_count):
            simulation.pause(member)

    simulation.frame_listeners.append(count_frame)
    started_at_processor_seconds = time.process_time()
    if not arguments.pause_after_ms:
        pause_members()
    network.record_reporters(arguments.late_report_share)
    started_at_seconds = simulation.now_seconds
    if arguments.pause_after_ms:
        network.start_members()
        simulation.run_for(arguments.pause_after_ms / 1000)
        pause_members()
    network.start_members()
    network.check_totals(timeout_seconds=120)
    processor_seconds = time.process_time() - started_at_processor_seconds
    finish_times = [network.get_engine(key).finished_at_seconds for key in simulation.list_live_members()]
    percentiles = 1000 * (np.percentile(finish_times, [50, 99, 100]) - started_at_seconds)
    counter_names = ("failed_groups", "payload_hedges", "share_hedges", "decodings", "split_sessions")
    print(
        "p50/p99/max ms: {:.0f}/{:.0f}/{:.0f};".format(*percentiles),
        f"mean KB: {byte_counts.total() // arguments.members // 1000};",
        f"max KB: {max(byte_counts.values()) // 1000};",
        f"mean/max frames: {frame_counts.total() // arguments.members}/{max(frame_counts.values())};",
        f"max links: {max(map(len, peers.values()))};",
        f"CPU ms per member, with the simulator: {1000 * processor_seconds / arguments.members:.1f};",
        *(f"{name}: {network.sum_counter(f'summation_{name}')}" for name in counter_names),
    )


if __name__ == "__main__":
    main()
