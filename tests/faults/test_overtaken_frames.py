"""The promises hold while later frames overtake background frames, as they do on a busy uplink."""

from collections import Counter, defaultdict, deque

import pytest

from peermean.protocol.core.host import BackgroundFrame
from peermean.testing.fault_run import FaultRun, RunOptions
from peermean.testing.simulator import Simulation

MAX_QUEUE_SECONDS = 0.5


@pytest.fixture
def counts(monkeypatch):
    """Hold each background frame at its sender. Like a node's queue, it survives a link loss."""
    counts, queues, transmit = Counter(), defaultdict(deque), Simulation.transmit

    def transmit_with_priority(simulation, source, destination, frame):
        host = simulation.nodes[source].host
        queue = queues[host, destination]

        def release_first_frame():
            if (first := queue.popleft()) and simulation.nodes[source].host is host:
                transmit(simulation, source, destination, first)

        if type(frame) is BackgroundFrame:
            queue.append(frame)
            simulation.call_later(MAX_QUEUE_SECONDS * simulation.random.random() ** 3, release_first_frame)
        else:
            counts["overtaking frames"] += bool(queue)
            transmit(simulation, source, destination, frame)

    monkeypatch.setattr(Simulation, "transmit", transmit_with_priority)
    return counts


@pytest.mark.parametrize("seed", range(8))
def test_promises_hold_under_faults(seed, counts):
    report = FaultRun(seed, RunOptions(member_count=10)).run()
    assert report.violations == []
    assert report.counters["recorded decisions"]
    assert counts["overtaking frames"] > 0
