"""Schedules in which the witnesses' fence must hold."""

from unittest.mock import Mock

from peermean.protocol.core.frames import (
    WitnessAcknowledgement,
    WitnessAnswer,
    WitnessConflict,
    WitnessQuery,
    WitnessStore,
    encode,
)
from peermean.testing.simulator import Simulation
from tests.protocol.frame_support import decode_frame
from tests.protocol.test_concurrent_copies import create_copy, request_vote

MEMBER = 5


def restrict_requests(simulation, node, cheaters, query_receivers, store_receivers):
    """Deliver requests only to those receivers. `cheaters` acknowledge every record, and show none."""

    def send_frame(peer, data):
        frame = decode_frame(data)
        if isinstance(frame, WitnessQuery):
            receivers, reply = query_receivers, WitnessAnswer(frame.epoch, b"")
        elif isinstance(frame, WitnessStore):
            receivers, reply = store_receivers, WitnessAcknowledgement(frame.counter, 0, frame.epoch)
        else:
            receivers, reply = (peer,), None
        if peer in cheaters and reply is not None:
            simulation.transmit(peer, MEMBER, encode(reply))
        elif peer in receivers:
            simulation.transmit(MEMBER, peer, data)

    node.host.send_frame = send_frame


def resend_request(node, peer):
    node.execute(node.host, lambda: node.engine.services.rollback_detector.handle_link_restored(peer))


def set_receiving(node, is_receiving):
    if is_receiving:
        del node.engine.receive_frames
    else:
        node.engine.receive_frames = lambda *_: None


def start_fenced_pair():
    """The copy has passed its check at the cheaters and at 4 honest witnesses, and has stored no record."""
    simulation = Simulation(12, seed=1)
    simulation.run_for(2.5)
    neighbors = simulation.roster.neighbors[MEMBER]
    cheaters, honest = neighbors[:2], neighbors[2:]
    original, copy = simulation.nodes[MEMBER], create_copy(simulation, MEMBER)
    copy.start()
    restrict_requests(simulation, copy, cheaters, honest[:4], ())
    restrict_requests(simulation, original, cheaters, (), ())
    simulation.run_until(lambda: copy.engine.services.vote_witnesses.can_vote)
    return simulation, original, copy, cheaters, honest


def test_acknowledgements_of_different_epochs_do_not_add_up():
    (simulation, original, copy, cheaters, honest), send_vote = start_fenced_pair(), Mock()
    set_receiving(copy, False)
    restrict_requests(simulation, original, cheaters, (), honest[4:])
    request_vote(original, send_vote)  # 4 acknowledgements in epoch 1.
    simulation.run_for(0.2)
    restrict_requests(simulation, original, cheaters, honest[:4], honest[:1])
    resend_request(original, honest[0])  # A conflict, a check in epoch 3, and 1 honest acknowledgement.
    simulation.run_for(0.2)
    set_receiving(original, False)
    set_receiving(copy, True)
    restrict_requests(simulation, copy, cheaters, honest[1:], honest[1:])
    request_vote(copy, send_vote)  # A conflict, and a check in epoch 4 that finds only epochs 1 and 2.
    simulation.run_for(0.5)
    assert send_vote.call_count == 1


def test_witness_cannot_force_checks_with_the_epochs_of_another_roster():
    """A node runs one engine per roster version, all with the same identity."""
    simulations = [Simulation(12, seed=1), Simulation(13, seed=2)]
    assert len({simulation.identities[MEMBER].signing_seed for simulation in simulations}) == 1
    epochs = [[], []]
    for simulation, seen_epochs in zip(simulations, epochs, strict=True):

        def record_epoch(source, _, data, seen_epochs=seen_epochs):
            if source == MEMBER and isinstance(frame := decode_frame(data), WitnessQuery):
                seen_epochs.append(frame.epoch)

        simulation.frame_listeners.append(record_epoch)
        simulation.run_for(2.5)
    for index in (0, 1) * 50:
        simulation = simulations[index]
        conflict = WitnessConflict(epochs[1 - index][-1], b"")
        simulation.transmit(simulation.roster.neighbors[MEMBER][0], MEMBER, encode(conflict))
        simulation.run_for(0.006)
    assert [len(set(seen_epochs)) for seen_epochs in epochs] == [1, 1]
