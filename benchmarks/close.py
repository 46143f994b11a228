"""Simulates the time from a close to its slot and its result, also with faults (journal/speed-close.md).

    python -m benchmarks.close --members 1000 --sessions 1 --round-trip-ms 80 --faults none,coordinator,region
    python -m benchmarks.close --members 320 --sessions 40 --round-trip-ms 1 --faults none \\
        --submitters 10 --spread 10 --frame-microseconds 175

Without submitters the slot refuses its sessions, after the same steps as for a manifest. Every hop takes half
a round trip, and links need no handshake. Computing takes no time, unless frames have a cost: 4 members then
share a core, and some machines run at half speed. The times are percentiles over the live members and the
sessions, and the bytes are those of the mean member until the last result.
"""

import argparse
import random
from dataclasses import replace
from functools import partial

import numpy as np

from peermean.protocol.snapshot.reporter import FIRST_PROPOSER_COUNT, list_proposers
from peermean.testing.cheaters import slow
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.resources import CostModel, Machine, Resources

FAULTS = ("none", "coordinator", "proposers", "region", "slow-coordinator")
REGION_SHARE = 0.25
RECOVERY_SECONDS = 3.0
MEMBERS_PER_MACHINE, CORES_PER_MACHINE = 32, 8
SLOW_MACHINE_SHARE, SLOW_COST_FACTOR = 0.25, 2.0
FRAME_COST_PER_STEP, BYTES_PER_FRAME_COST = 1.4, 17_500


def select_stopped_members(network: CheckedNetwork, fault: str, coordinator: int) -> list[int]:
    if fault == "coordinator":
        return [coordinator]
    if fault == "proposers":
        return list_proposers(network.roster, 1)[:FIRST_PROPOSER_COUNT]
    if fault == "region":
        return random.Random(coordinator).sample(
            network.members[1:], round(REGION_SHARE * len(network.members))
        )
    return []


def add_machines(network: CheckedNetwork, frame_seconds: float) -> None:
    simulation = network.simulation
    costs = CostModel(
        0, FRAME_COST_PER_STEP * frame_seconds, frame_seconds, frame_seconds / BYTES_PER_FRAME_COST
    )
    simulation.resources = replace(simulation.resources, costs=costs)
    for start in range(0, len(simulation.nodes), MEMBERS_PER_MACHINE):
        is_slow = start >= (1 - SLOW_MACHINE_SHARE) * len(simulation.nodes)
        machine = Machine(simulation.call_later, CORES_PER_MACHINE, SLOW_COST_FACTOR if is_slow else 1.0)
        for node in simulation.nodes[start : start + MEMBERS_PER_MACHINE]:
            node.machine = machine


def open_sessions(network: CheckedNetwork, session_count: int, submitter_count: int) -> list[str]:
    simulation = network.simulation
    session_ids = [network.announce_session(topic=f"topic {index}") for index in range(session_count)]
    keys, chains = set(map(bytes.fromhex, session_ids)), [node.engine.chain for node in simulation.nodes]
    simulation.run_until(lambda: all(keys <= chain.sessions.states.keys() for chain in chains))
    calls = [
        network.submit_input(member, session_id, allow_repeat=True)
        for member in range(submitter_count)
        for session_id in session_ids
    ]
    simulation.wait_for_acknowledgement(*calls)
    simulation.run_for(RECOVERY_SECONDS)
    return session_ids


def format_percentiles(seconds: list[float]) -> str:
    median, tail = np.percentile(seconds, [50, 99], method="higher")
    return f"p50 {median:.2f} s, p99 {tail:.2f} s"


def measure_close(
    network: CheckedNetwork, options: argparse.Namespace, fault: str, fail_after_seconds: float
) -> str:
    simulation, session_ids = network.simulation, open_sessions(network, options.sessions, options.submitters)
    if options.frame_microseconds and simulation.resources.costs is None:
        add_machines(network, options.frame_microseconds / 1e6)
    chains = [node.engine.chain for node in simulation.nodes]
    first_slot_number, coordinator = chains[0].head.number, chains[0].head.agreement.consensus.clock.leader
    stopped_members = select_stopped_members(network, fault, coordinator)
    if fault == "slow-coordinator":
        chains[coordinator].head.agreement.__class__ = slow.SlowAgreement
    for member in stopped_members:
        simulation.call_later(fail_after_seconds, partial(simulation.pause, member))
    started_at_seconds, sent_bytes = simulation.now_seconds, sum(node.sent_bytes for node in simulation.nodes)
    close_times, decision_seconds, result_seconds = {}, [], []
    for index, session_id in enumerate(session_ids):
        delay_seconds = options.spread * index / len(session_ids)
        close_times[bytes.fromhex(session_id)] = started_at_seconds + delay_seconds
        simulation.call_later(delay_seconds, partial(network.close_session, session_id))

    def record_times(seconds: list[float], *keys: bytes) -> None:
        seconds.extend(simulation.now_seconds - close_times[key] for key in keys if key in close_times)

    live_members = set(network.members).difference(stopped_members)
    for chain in map(chains.__getitem__, live_members):
        chain.decision_listeners.append(
            lambda _, __, value: record_times(decision_seconds, *value.consumed_ids)
        )
        chain.finish_listeners.append(partial(record_times, result_seconds))
    simulation.run_until(lambda: len(result_seconds) == len(live_members) * len(session_ids))
    kilobytes = (sum(node.sent_bytes for node in simulation.nodes) - sent_bytes) / len(chains) / 1000
    slot_count = chains[0].head.number - first_slot_number
    simulation.run_for(max(started_at_seconds + fail_after_seconds - simulation.now_seconds, 0))
    for member in stopped_members:
        simulation.resume(member)
    simulation.run_for(RECOVERY_SECONDS)
    return (
        f"decision {format_percentiles(decision_seconds)}; result {format_percentiles(result_seconds)}; "
        f"{slot_count} slots, {kilobytes:.1f} KB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=200)
    parser.add_argument("--sessions", type=int, default=1)
    parser.add_argument("--submitters", type=int, default=0, help="a session is opened from 10 on")
    parser.add_argument("--spread", type=float, default=0, help="seconds over which the closes are spread")
    parser.add_argument("--frame-microseconds", type=float, default=0, help="to send or to receive one")
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--uplink-mbits", type=float, default=0, help="default: unlimited")
    parser.add_argument("--faults", default=",".join(FAULTS), help="FAULT, or FAULT@SECONDS after the close")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    network = CheckedNetwork(
        options.members,
        options.seed,
        max_delay_seconds=options.round_trip_ms / 2000,
        resources=Resources(uplink_bits_per_second=1e6 * options.uplink_mbits or None),
    )
    network.simulation.random.random = lambda: 1.0  # Each hop and each commit takes its longest time.
    network.simulation.run_for(RECOVERY_SECONDS)
    for text in options.faults.split(","):
        fault, _, seconds = text.partition("@")
        if fault not in FAULTS:
            parser.error(f"unknown fault {fault!r}; choose from {', '.join(FAULTS)}")
        print(f"{text}: {measure_close(network, options, fault, float(seconds or 0))}", flush=True)


if __name__ == "__main__":
    main()
