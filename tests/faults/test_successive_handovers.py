"""Two running copies of a member do not both get the handover to a third roster version."""

from functools import partial
from unittest.mock import Mock

from peermean.protocol.core.frames import WitnessStore
from peermean.protocol.liveness.rollback_detector import GENESIS_RECORDS
from peermean.testing.simulated_node import SimulatedNode
from peermean.testing.simulator import Simulation
from tests.faults.test_version_handover import restrict_witnesses, start_version
from tests.protocol.frame_support import decode_frame
from tests.protocol.test_concurrent_copies import GROUPS, MEMBER, MEMBER_COUNT, request_vote

NEIGHBORS, SUBSTITUTES = GROUPS[0], set().union(*GROUPS[1:])


def start_process(simulation, disk):
    """Peers now reach the new process. The previous one keeps its memory."""
    node = simulation.nodes[MEMBER] = SimulatedNode(simulation, MEMBER, simulation.engine_class, None)
    node.disk = dict(disk)
    node.start()
    return node


def test_first_process_does_not_repeat_the_handover_of_a_copy():
    first, second, third = (Simulation(MEMBER_COUNT, seed) for seed in (3, 4, 5))
    second.crash(MEMBER)
    third.crash(MEMBER)
    first.run_for(3)
    send_vote, receivers, transmit = Mock(), restrict_witnesses(third, NEIGHBORS[:2], MEMBER), second.transmit

    def drop_own_frames(destinations, frame_type):
        def transmit_other_frames(source, destination, data):
            if not (
                source == MEMBER
                and destination in destinations
                and isinstance(decode_frame(data), frame_type)
            ):
                transmit(source, destination, data)

        second.transmit = transmit_other_frames

    def install_third_version(node, honest_witnesses):
        third.crash(MEMBER)
        receivers.clear()
        receivers.update(honest_witnesses)
        successor = start_process(third, GENESIS_RECORDS)
        hand_over = node.engine.services.vote_witnesses.hand_over
        node.execute(node.host, partial(hand_over, successor.engine.services.vote_witnesses))
        request_vote(successor, send_vote)
        second.run_for(4)
        third.run_for(4)

    drop_own_frames(SUBSTITUTES, object)
    start_version(first, second, MEMBER)
    first.run_for(1)
    second.run_for(4)
    original = second.nodes[MEMBER]
    assert original.engine.services.rollback_detector.is_first_process
    original.is_paused = True

    drop_own_frames(NEIGHBORS, WitnessStore)  # So only substitutes witness the handover of the copy.
    copy = start_process(second, original.disk)
    second.run_for(4)
    install_third_version(copy, NEIGHBORS[2:5])
    assert send_vote.call_count == 1
    second.crash(MEMBER)

    second.transmit, second.nodes[MEMBER] = transmit, original
    original.resume()
    install_third_version(original, NEIGHBORS[5:])
    assert send_vote.call_count == 1
