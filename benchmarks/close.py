"""Simulates the time from a close to its decided slot, with and without faults (journal/speed-close.md).

    python -m benchmarks.close --members 1000 --sessions 1 --round-trip-ms 80 --faults none,coordinator,region

Nobody submits, so the slot refuses its sessions, after the same steps as for a manifest. Every hop takes half
a round trip, links need no handshake, and computing takes no time. Each row is one close: the times are
percentiles over the live members, and the bytes are those of the mean member until the last decision.
"""

import argparse
import random

import numpy as np

from peermean.protocol.snapshot.reporter import FIRST_PROPOSER_COUNT, list_proposers
from peermean.testing.cheaters import slow
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.resources import Resources

FAULTS = ("none", "coordinator", "proposers", "region", "slow-coordinator")
REGION_SHARE = 0.25
RECOVERY_SECONDS = 3.0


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


def measure_close(network: CheckedNetwork, session_count: int, fault: str, fail_after_seconds: float) -> str:
    simulation = network.simulation
    session_ids = [network.announce_session(topic=f"topic {index}") for index in range(session_count)]
    keys, chains = set(map(bytes.fromhex, session_ids)), [node.engine.chain for node in simulation.nodes]
    simulation.run_until(lambda: all(keys <= chain.sessions.states.keys() for chain in chains))
    simulation.run_for(RECOVERY_SECONDS)
    first_slot_number, coordinator = chains[0].head.number, chains[0].head.agreement.consensus.clock.leader
    stopped_members = select_stopped_members(network, fault, coordinator)
    if fault == "slow-coordinator":
        chains[coordinator].head.agreement.__class__ = slow.SlowAgreement
    for member in stopped_members:
        simulation.call_later(fail_after_seconds, lambda member=member: simulation.pause(member))
    started_at_seconds, sent_bytes = simulation.now_seconds, sum(node.sent_bytes for node in simulation.nodes)
    for session_id in session_ids:
        network.close_session(session_id)
    waiting, seconds = set(network.members).difference(stopped_members), []

    def record_decisions() -> bool:
        decided = {
            member for member in waiting if keys.isdisjoint(chains[member].head.agreement.rules.admissions)
        }
        seconds.extend([simulation.now_seconds - started_at_seconds] * len(decided))
        waiting.difference_update(decided)
        return not waiting

    simulation.run_until(record_decisions, step_seconds=0.01)
    kilobytes = (sum(node.sent_bytes for node in simulation.nodes) - sent_bytes) / len(chains) / 1000
    median, tail = np.percentile(seconds, [50, 99], method="higher")
    slot_count = chains[0].head.number - first_slot_number
    simulation.run_for(max(started_at_seconds + fail_after_seconds - simulation.now_seconds, 0))
    for member in stopped_members:
        simulation.resume(member)
    simulation.run_for(RECOVERY_SECONDS)
    return f"p50 {median:.2f} s, p99 {tail:.2f} s, {slot_count} slots, {kilobytes:.1f} KB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=200)
    parser.add_argument("--sessions", type=int, default=1)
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
        print(f"{text}: {measure_close(network, options.sessions, fault, float(seconds or 0))}", flush=True)


if __name__ == "__main__":
    main()
