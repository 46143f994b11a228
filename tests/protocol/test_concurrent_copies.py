"""Of two processes that run with copies of one member's disk, at most one deals or votes in a slot."""

import random
from functools import partial
from unittest.mock import Mock

import pytest

from peermean.protocol.core.frames import (
    WitnessAcknowledgement,
    WitnessAnswer,
    WitnessConflict,
    WitnessQuery,
    WitnessStore,
    encode,
)
from peermean.protocol.liveness.witness import list_witness_groups
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import SimulatedNode
from peermean.testing.simulator import Simulation, create_members
from tests.protocol.frame_support import decode_frame

MEMBER_COUNT = 48
ROSTER = create_members(MEMBER_COUNT, 8, 0)[1]
MEMBER = next(member for member in range(1, MEMBER_COUNT) if len(list_witness_groups(ROSTER, member)[-1]) < 8)
"""It votes through substitute groups."""
WIDE_MEMBER = next(
    member for member in range(1, MEMBER_COUNT) if len(list_witness_groups(ROSTER, member)[-1]) > 8
)
GROUPS = list_witness_groups(ROSTER, MEMBER)


def create_copy(simulation, member):
    """Return an unstarted node with the disk of `member`. Both receive every frame for that member."""
    copy = SimulatedNode(simulation, member, simulation.engine_class, None)
    copy.disk = dict(simulation.nodes[member].disk)

    def mirror_frame(source, destination, data):
        if destination == member and copy.host is not None:
            receive = partial(copy.engine.receive_frames, source, [data])
            simulation.call_later(simulation.max_delay_seconds / 2, partial(copy.execute, copy.host, receive))

    simulation.frame_listeners.append(mirror_frame)
    return copy


def request_vote(node, send_vote):
    node.execute(node.host, lambda: node.engine.services.vote_witnesses.call_when_witnessed(0, send_vote))


def delay_witness_frames(simulation, generator, member=MEMBER):
    """Reorder the requests of `member`. Two witnesses per neighborhood acknowledge all, and show nothing."""
    groups = (group for group in list_witness_groups(ROSTER, member) if len(group) <= 8)
    transmit, cheaters = simulation.transmit, {peer for group in groups for peer in group[:2]}

    def transmit_late(source, destination, data):
        frame = decode_frame(data) if source == member else None
        if not isinstance(frame, WitnessQuery | WitnessStore):
            transmit(source, destination, data)
        elif destination not in cheaters:
            simulation.call_later(generator.random() ** 3 / 4, partial(transmit, source, destination, data))
        elif isinstance(frame, WitnessQuery):
            transmit(destination, source, encode(WitnessAnswer(frame.epoch, b"", frame.group_index)))
        else:
            acknowledgement = WitnessAcknowledgement(frame.counter, frame.group_index, frame.epoch)
            transmit(destination, source, encode(acknowledgement))

    simulation.transmit = transmit_late


@pytest.mark.parametrize("seed", range(4))
def test_copies_that_start_together_deal_once(seed):
    simulation, member = Simulation(12, seed), 5
    history = History(simulation.roster, {})
    simulation.frame_listeners.append(FrameRecorder(history).handle_frame)
    session = FreightSession(simulation, dense=True)
    simulation.restart(member)
    create_copy(simulation, member).start()
    simulation.run_for(1)
    session.close()
    session.wait_for_result([peer for peer in range(12) if peer != member])
    assert find_violations(history) == []


@pytest.mark.parametrize("member", [MEMBER, WIDE_MEMBER])
@pytest.mark.parametrize("seed", range(40))
def test_copies_vote_at_most_once_in_any_order_of_their_requests(seed, member):
    simulation, generator, send_vote = Simulation(MEMBER_COUNT, seed), random.Random(seed), Mock()
    simulation.run_for(2.5)
    delay_witness_frames(simulation, generator, member)
    copy = create_copy(simulation, member)
    copy.start()
    if seed % 2:
        simulation.restart(member)
    for node in (copy, simulation.nodes[member]):
        simulation.call_later(generator.random() ** 2 / 2, partial(request_vote, node, send_vote))
    simulation.run_for(5)
    assert send_vote.call_count <= 1


def test_copy_cannot_vote_through_substitutes_while_the_original_votes_through_neighbors():
    simulation, send_vote = Simulation(MEMBER_COUNT, seed=1), Mock()
    simulation.run_for(2.5)
    original, copy = simulation.nodes[MEMBER], create_copy(simulation, MEMBER)
    copy.start()
    for node, group in ((original, GROUPS[0]), (copy, GROUPS[1])):

        def send_frame(peer, data, group=group):
            if peer in group or not isinstance(decode_frame(data), WitnessStore):
                simulation.transmit(MEMBER, peer, data)

        node.host.send_frame = send_frame
    for node in (copy, original):
        simulation.run_for(3)
        request_vote(node, send_vote)
    simulation.run_for(3)
    assert send_vote.call_count == 1


def test_original_continues_without_a_restart_after_a_copy_that_stored_no_record():
    simulation, send_vote = Simulation(MEMBER_COUNT, seed=1), Mock()
    simulation.run_for(2.5)
    original, copy = simulation.nodes[MEMBER], create_copy(simulation, MEMBER)
    copy.start()
    detectors = copy.engine.services.vote_witnesses.detectors
    simulation.run_until(lambda: any(detector.is_ready for detector in detectors), step_seconds=0.00001)
    copy.host = None
    request_vote(original, send_vote)
    simulation.run_for(3)
    assert send_vote.call_count == 1
    assert original.engine.owner.is_storage_intact


@pytest.mark.parametrize("is_forged", [False, True])
def test_witness_cannot_force_a_check_with_a_forged_or_the_current_epoch(is_forged):
    simulation, queries = Simulation(12, seed=1), []

    def record_query(source, _, data):
        if source == 0 and isinstance(frame := decode_frame(data), WitnessQuery):
            queries.append(frame)

    simulation.frame_listeners.append(record_query)
    simulation.run_for(2.5)
    engine, epoch = simulation.nodes[0].engine, queries[0].epoch
    conflict = WitnessConflict(b"\xff" + epoch[1:] if is_forged else epoch, b"")
    engine.receive_frames(simulation.roster.neighbors[0][0], [encode(conflict)])
    assert engine.counters["protocol_violations"] == is_forged
    assert engine.services.vote_witnesses.can_vote
