"""Shared processors, limited uplinks and outbound-only members in the simulator. All times are virtual."""

from functools import partial

import pytest

from peermean.protocol.engine.engine import Engine
from peermean.testing.resources import CostModel, Machine, Resources, Uplink
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MODELED_COSTS = CostModel(measured_factor=0, step_seconds=100e-6)


def run_session(resources, member_count=12, **arguments):
    """Return the simulation, and the virtual seconds from the close until all members have the result."""
    simulation = Simulation(member_count, seed=1, resources=resources, **arguments)
    session = FreightSession(simulation, dense=True)
    simulation.run_for(1.0)
    closed_at_seconds = simulation.now_seconds
    session.close()
    assert len(session.wait_for_result(range(member_count)).counted) == member_count
    return simulation, simulation.now_seconds - closed_at_seconds


@pytest.mark.parametrize(("member_count", "expected_seconds"), [(1, 1.0), (2, 1.0), (6, 3.0)])
def test_members_share_two_cores_equally_and_use_at_most_one(member_count, expected_seconds):
    simulation = Simulation(9, seed=1)
    machine, step_times = Machine(simulation.call_later, core_count=2), [[] for _ in range(member_count)]

    def run_step(times):
        times.append(simulation.now_seconds)
        return 0.001 if len(times) <= 1000 else None

    for step in [partial(run_step, times) for times in step_times] * 2:
        machine.wake_member(step)
    simulation.run_for(5.0)

    assert [times[-1] for times in step_times] == pytest.approx([expected_seconds] * member_count, abs=0.02)


def test_uplink_shares_its_rate_between_connections_and_keeps_their_order():
    simulation, sent_times = Simulation(9, seed=1), {}

    def record_frame(destination, frame):
        sent_times[destination, len(frame)] = simulation.now_seconds

    uplink = Uplink(simulation.call_later, 8e6, record_frame)
    for destination, size in [(1, 2_000_000), (1, 10), (2, 1_000_000), (3, 10), (4, 1_000_000)]:
        uplink.send_frame(destination, bytes(size))
    uplink.discard_frames(4)
    simulation.run_for(5.0)

    expected_times = {(3, 10): 0.0, (2, 1_000_000): 2.0, (1, 2_000_000): 3.0, (1, 10): 3.0}
    assert list(sent_times) == list(expected_times)
    assert sent_times == pytest.approx(expected_times, abs=0.02)


def test_session_takes_longer_on_a_shared_core_and_modeled_costs_are_reproducible():
    shared_core = Resources(MODELED_COSTS, members_per_machine=12)
    assert (
        run_session(shared_core)[1] == run_session(shared_core)[1] > run_session(Resources(MODELED_COSTS))[1]
    )


def test_measured_costs_are_charged():
    simulation, _ = run_session(Resources(CostModel(measured_factor=0.01, frame_seconds=0, byte_seconds=0)))
    assert all(node.processor_seconds > 0 for node in simulation.nodes)


def test_session_takes_longer_on_slow_uplinks():
    simulation, duration_seconds = run_session(Resources(uplink_bits_per_second=20e6))
    assert duration_seconds > run_session(Resources())[1]
    assert all(node.sent_bytes > 0 for node in simulation.nodes)


def test_outbound_only_members_are_counted_without_a_link_between_them():
    senders, lost_peers = set(), set()

    class RecordingEngine(Engine):
        def receive_frames(self, peer, encoded_frames):
            senders.add(peer)
            super().receive_frames(peer, encoded_frames)

        def handle_link_loss(self, peer):
            lost_peers.add(peer)
            super().handle_link_loss(peer)

    simulation, _ = run_session(Resources(outbound_only_share=0.25), 24, cheaters={23: RecordingEngine})
    for source in range(23):
        simulation.transmit(source, 23, b"frame")
    simulation.run_for(70.0)

    assert (senders, lost_peers) == (set(range(18)), set(range(18, 23)))
    assert 23 in simulation.list_peers(0)
