"""Frames that arrive whole, but exceed what a member may forward or queue."""

import pytest

from peermean.protocol.consensus.decision import compute_value_digest
from peermean.protocol.consensus.messages import Certificate, Phase
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.core.frames import Poll, Resend, encode
from peermean.protocol.core.quorum import QuorumCertificate
from peermean.protocol.instance import router
from peermean.protocol.instance.context import InstanceContext
from peermean.testing.simulator import Simulation
from tests.protocol.consensus_harness import ROLE, Network

OVERSIZED_BYTES = 20 * 2**20


@pytest.mark.parametrize("is_justified", [False, True], ids=["value", "justification"])
def test_proposal_above_the_frame_limit_is_not_forwarded(is_justified):
    network = Network().start()
    view, value, justification = 2, bytes(OVERSIZED_BYTES), None
    leader = network.get_leader(view)
    receiver = network.instances[network.roster.neighbors[leader][0]]
    if is_justified:  # The receiver's lock outranks the justification, which is therefore not verified.
        network.run_until(lambda: receiver.voter.lock, 100)
        value = receiver.voter.lock.value
        quorum = QuorumCertificate(bytes(OVERSIZED_BYTES), b"")
        justification = Certificate(ROLE, 0, Phase.PREPARE, compute_value_digest(value), quorum)
    proposal = Proposer.sign_proposal(network.instances[leader].proposer, view, value, justification)
    receiver.context.dispatch(leader, encode(proposal))
    assert max((len(packet[2]) for _, packet in receiver.context.sent), default=0) < OVERSIZED_BYTES
    assert [member for _, member, _ in network.observations] == [leader]
    network.run_to_decision()


def test_floods_of_all_peers_queue_no_more_than_the_common_quota(monkeypatch):
    monkeypatch.setattr(router, "MAX_QUEUED_BYTES", 100_000, raising=False)
    monkeypatch.setattr(router, "GUARANTEED_BYTES_PER_PEER", 1000, raising=False)
    simulation, peers, senders, resend_receivers = Simulation(9, seed=1), range(1, 9), [], set()
    simulation.run_for(5)
    node = simulation.nodes[0]
    slot_id = node.engine.chain.head.context.consensus_id
    monkeypatch.setattr(InstanceContext, "handle_poll", lambda _, peer: senders.append(peer))
    simulation.frame_listeners.append(
        lambda _, receiver, data: data == encode(Resend(slot_id)) and resend_receivers.add(receiver)
    )

    def receive_floods():
        for peer in peers:
            node.engine.receive_frames(peer, [encode(Poll(slot_id))] * 1000)

    node.execute(node.host, receive_floods)
    simulation.run_for(6)
    assert len(senders) <= 100_000 / router.QUEUED_FRAME_OVERHEAD_BYTES + 2 * len(peers)
    assert set(senders) == resend_receivers == set(peers)
