"""Drops, delays and restarts hit what they select, and keep the contract of `Host`."""

from collections import defaultdict

import pytest

from peermean.protocol.engine.engine import Engine
from peermean.testing.engine_adapter import describe_frame
from peermean.testing.fault_injector import FaultInjector, list_record_kinds
from peermean.testing.fault_schedule import Fault, Incident
from peermean.testing.history import History
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBERS = tuple(range(9))


class RecordingEngine(Engine):
    def start(self):
        self.received_frames, self.lost_peers = defaultdict(list), []
        super().start()

    def receive_frames(self, peer, encoded_frames):
        self.received_frames[peer] += encoded_frames
        super().receive_frames(peer, encoded_frames)

    def handle_link_loss(self, peer):
        self.lost_peers.append(peer)
        super().handle_link_loss(peer)


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1, engine_class=RecordingEngine)


def is_close_from_0_to_2(source, destination, data):
    return (source, destination, describe_frame(data).type_name) == (0, 2, "Close")


def list_received_types(simulation):
    return [describe_frame(data).type_name for data in simulation.nodes[2].engine.received_frames[0]]


def test_dropped_frames_are_reported_as_a_link_loss_when_the_fault_ends(simulation):
    session = FreightSession(simulation, dense=True)
    stop_dropping = simulation.drop_frames(is_close_from_0_to_2)
    session.close()
    session.wait_for_result(MEMBERS)
    assert "Close" not in list_received_types(simulation)
    for node in simulation.nodes:
        node.engine.lost_peers.clear()

    stop_dropping()
    simulation.run_for(0.001)

    assert [(node.index, peer) for node in simulation.nodes for peer in node.engine.lost_peers] == [
        (0, 2),
        (2, 0),
    ]


def test_delayed_frames_keep_the_order_of_their_link(simulation):
    session, sent_frames = FreightSession(simulation, dense=True), defaultdict(list)
    simulation.reset_link(0, 2)
    received_frames = simulation.nodes[2].engine.received_frames[0] = []
    simulation.frame_listeners.append(lambda source, peer, data: sent_frames[source, peer].append(data))
    simulation.delay_frames(is_close_from_0_to_2, 5.0)
    session.close()

    simulation.run_for(4.99)
    assert "Close" not in list_received_types(simulation)
    simulation.run_for(0.02)
    assert "Close" in list_received_types(simulation)
    assert received_frames == sent_frames[0, 2][: len(received_frames)]


def test_incident_restarts_its_members_with_the_record_that_started_it(simulation):
    assert "outcome/*" in list_record_kinds()
    injector = FaultInjector(simulation, History(simulation.roster, {}))
    fault = Fault("restart after commit", (3, 4), 0.0, 5.0, target="outcome/*")
    injector.pending_incidents.append(Incident("outcome/*", 2, (fault,)))
    hosts = [node.host for node in simulation.nodes]
    first, second = (FreightSession(simulation, number, dense=True) for number in range(2))
    first.close()
    first.wait_for_result(MEMBERS)
    assert injector.started_faults == []

    second.close()
    simulation.run_until(lambda: simulation.nodes[3].host is None, step_seconds=0.0005)

    assert f"outcome/{second.id}" in simulation.nodes[3].disk
    simulation.run_for(1.0)
    second.wait_for_result(MEMBERS)
    assert [node.index for node in simulation.nodes if node.host and node.host not in hosts] == [3, 4]
