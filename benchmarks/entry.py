"""The cost of one entry to all members together, in the simulator: `python -m benchmarks.entry`.

That sum is the mean per node if every member submits. CPU covers the protocol's own code with its
cryptography, but no TLS, socket, disk or wakeup. Each member has its own cache of verified signatures.
"""

import argparse
import statistics
import time
from collections import Counter, OrderedDict, defaultdict
from functools import partial

from benchmarks.batch_vector import MEMBER_COUNT, create_session
from peermean.crypto import signatures
from peermean.node.runtime.memory import configure_allocator, configure_garbage_collector
from peermean.statistics.plan import Plan
from peermean.testing.entry_network import EntryNetwork
from peermean.testing.topic import Topic

HOP_SECONDS = 0.04
SETTLE_SECONDS = 3
COLUMNS = ("hops", "frames", "KB", "witness frames", "witness KB", "writes", "CPU ms")
LIVENESS_FRAMES = {"Probe", "ProbeReply", "RouteUpdate"}


class Meter:
    """Counts frames, bytes, writes and CPU time, and gives every hop the same delay."""

    def __init__(self, network):
        self.totals = Counter()
        self._network, simulation = network, network.simulation
        self._signature_caches = defaultdict(OrderedDict)
        self._frames = []
        simulation.frame_listeners.append(lambda source, destination, data: self._frames.append(data))
        simulation.write_listeners.append(lambda member, key: self.totals.update(["writes"]))
        simulation.max_delay_seconds = 0.0
        transmit = simulation.transmit
        simulation.transmit = lambda *arguments: simulation.call_later(
            HOP_SECONDS, partial(transmit, *arguments)
        )
        for node in simulation.nodes:
            node.max_commit_seconds = 0.0
            node.execute = partial(self._execute, node.index, node.execute)

    def measure_action(self, action):
        """Return the totals of `action`, which waits for its result, and of the background work after it."""
        simulation = self._network.simulation
        self.totals, self._frames = Counter(), []
        started_at_seconds = simulation.now_seconds
        action()
        self.totals["hops"] = (simulation.now_seconds - started_at_seconds) / HOP_SECONDS
        simulation.run_for(max(started_at_seconds + SETTLE_SECONDS - simulation.now_seconds, 0))
        for data in self._frames:
            name = type(simulation.nodes[0].engine.decode_frame(data)).__name__
            if name not in LIVENESS_FRAMES:
                prefix = "witness " if name.startswith("Witness") else ""
                self.totals.update({f"{prefix}frames": 1, f"{prefix}KB": len(data) / 1000})
        return self.totals

    def _execute(self, member, execute, *arguments):
        signatures._valid_signatures = self._signature_caches[member]
        started_at_seconds = time.thread_time()
        execute(*arguments)
        self.totals["CPU ms"] += 1000 * (time.thread_time() - started_at_seconds)


def run_case(arguments, session, session_count):
    layout = Plan(session.spec, MEMBER_COUNT, 5, session.history, Topic.persistent_noise).layout
    network = EntryNetwork(arguments.members, layout=layout)
    witness, meter = layout.build_witness(session.submission, bytes(32), bytes(32)), Meter(network)
    for member in network.simulation.random.sample(range(arguments.members), arguments.paused):
        network.simulation.pause(member)
    owners, session_ids = network.simulation.list_live_members()[: arguments.entries], []
    network.simulation.run_for(10)
    idle_milliseconds = statistics.median(meter.measure_action(list)["CPU ms"] for _ in range(5))

    def open_sessions():
        session_ids[:] = [network.open_session() for _ in range(session_count)]
        network.simulation.run_until(lambda: all(map(network.has_lane_masks, session_ids)))

    def submit_inputs(owner, omitted_index=None):
        keys = [key for index, key in enumerate(session_ids) if index != omitted_index] or session_ids
        network.check_committed(*(network.submit_input(owner, key, witness=witness) for key in keys))

    def withdraw_inputs(owner):
        network.check_committed(*(network.withdraw_input(owner, key) for key in session_ids))

    steps = {
        "admission, lane masks of all shards": [open_sessions] * 3,
        "first entry of a process": [partial(submit_inputs, owner) for owner in owners],
        "later entry": [partial(submit_inputs, owner) for owner in owners],
        "later entry, each without another session": [
            partial(submit_inputs, owner, index) for index, owner in enumerate(owners)
        ],
        "withdrawal": [partial(withdraw_inputs, owner) for owner in owners],
    }
    for name, actions in steps.items():
        samples = [meter.measure_action(action) for action in actions]
        medians = {column: statistics.median(sample[column] for sample in samples) for column in COLUMNS}
        medians["CPU ms"] -= idle_milliseconds
        cells = " | ".join(f"{value:,.0f}" for value in medians.values())
        print(f"| {session_count} | {name} | {cells} |", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=300)
    parser.add_argument("--paused", type=int, default=0)
    parser.add_argument("--entries", type=int, default=7)
    parser.add_argument("--sessions", type=int, nargs="+", default=[1, 40])
    arguments = parser.parse_args()
    configure_allocator()
    configure_garbage_collector()
    session = create_session("history", 2000, 1)
    print(f"| Sessions | Step | {' | '.join(COLUMNS)} |")
    for session_count in arguments.sessions:
        run_case(arguments, session, session_count)


if __name__ == "__main__":
    main()
