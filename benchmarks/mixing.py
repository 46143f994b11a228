"""Time and traffic from the manifest to the totals in the simulator, without faults and with each fault.

    python -m benchmarks.mixing [--members 200] [--sessions 10] [--uplink-mbit 20]

Four members share a core, and a byte costs 15 ns at each end. Arithmetic is free, so runs are reproducible.
All cases continue one dealing, in forks.
"""

import argparse
import gc
import multiprocessing
from collections import Counter

import numpy as np

from peermean.protocol.phases.audit.messages import ClaimCertificate, ClaimVector
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.testing.resources import CostModel, Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

LANE_COUNT = 10_000
CASES = {
    "no fault": lambda mixing: ([], ()),
    "3 heads pause": lambda mixing: (mixing.graph.heads[:3], ()),
    "3 heads withhold their vector": lambda mixing: (mixing.graph.heads[:3], ClaimVector),
    "3 heads withhold their certificate": lambda mixing: (mixing.graph.heads[:3], ClaimCertificate),
    "an issuer pauses": lambda mixing: (mixing.manifest.lane_mask_issuers[:1], ()),
    "an issuer withholds its certificate": lambda mixing: (
        mixing.manifest.lane_mask_issuers[:1],
        ClaimCertificate,
    ),
    "2 replicas pause": lambda mixing: (mixing.graph.replicas[0][:2], ()),
    "2 replicas withhold their states": lambda mixing: (mixing.graph.replicas[0][:2], MixingState),
    "3 replicas pause": lambda mixing: (mixing.graph.replicas[0][:3], ()),
    "10% pause": lambda mixing: (range(5, len(mixing.graph.heads), 10), ()),
}
"""The faulty members, and the messages that they withhold. Without any, they pause."""


def withhold_messages(context, message_type):
    multicast = context.multicast
    context.multicast = lambda peers, message: isinstance(message, message_type) or multicast(peers, message)


def measure_case(simulation, instances, name):
    members, message_type = CASES[name](next(item.mixing for item in instances if item.phase == "mixing"))
    for member in members:
        if message_type:
            withhold_messages(instances[member].context, message_type)
        else:
            simulation.pause(member)
    nodes = [node for node in simulation.nodes if node.index not in members]
    start_seconds, start_bytes = simulation.now_seconds, np.array([node.sent_bytes for node in nodes])
    simulation.run_until(
        lambda: all(instances[node.index].phase in ("certification", "finished") for node in nodes),
        step_seconds=0.01,
    )
    vector_counts = ([node.sent_bytes for node in nodes] - start_bytes) / (
        4 * instances[0].context.layout.length
    )
    counters = sum((node.engine.counters for node in nodes), Counter())
    print(
        f"| {name} | {simulation.now_seconds - start_seconds:.2f} | {vector_counts.mean():.1f} "
        f"| {vector_counts.max():.0f} | {counters['bypassed_claims']} |",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=200)
    parser.add_argument("--sessions", type=int, default=10, help=f"of {LANE_COUNT} lanes")
    parser.add_argument("--uplink-mbit", type=float)
    options = parser.parse_args()
    costs = CostModel(measured_factor=0, step_seconds=1e-4, frame_seconds=50e-6, byte_seconds=15e-9)
    resources = Resources(costs, 32, 8, options.uplink_mbit and 1e6 * options.uplink_mbit)
    simulation = Simulation(options.members, seed=1, max_delay_seconds=0.002, resources=resources)
    sessions = [FreightSession(simulation, number, LANE_COUNT) for number in range(options.sessions)]
    simulation.run_for(10)
    for session in sessions:
        session.close()
    slots = [node.engine.chain.head for node in simulation.nodes]
    simulation.run_until(lambda: any(slot.decided for slot in slots), step_seconds=0.0005)
    instances = [slot.instance for slot in slots]
    print(f"{instances[0].context.layout.length} elements\n")
    print("| Fault | Seconds | Vectors sent, mean | Maximum | Bypasses |\n|---|---|---|---|---|", flush=True)
    gc.freeze()  # A collection in a fork would be charged to one member.
    for name in CASES:
        process = multiprocessing.get_context("fork").Process(
            target=measure_case, args=(simulation, instances, name)
        )
        process.start()
        process.join()


if __name__ == "__main__":
    main()
