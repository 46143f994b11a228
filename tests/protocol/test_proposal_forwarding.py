"""A large proposal spreads only if it is valid, and an early one is kept for a returning member."""

import msgspec
import pytest

from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.consensus.views import VIEW_WINDOW
from tests.protocol.consensus_harness import Network

PADDING = bytes(2 * 2**20)


@pytest.mark.parametrize("is_valid", [False, True])
def test_large_proposals_are_forwarded_only_after_their_validation(is_valid):
    class PaddingProposer(Proposer):
        def send_proposal(self, proposal):
            context = self.context
            for suffix in [b""] if is_valid else [b"first", b"second"]:
                value = bytes([context.own_index + (not is_valid)]) + PADDING + suffix
                context.multicast(context.neighbors, self.sign_proposal(proposal.view, value, None))

    network = Network()
    network.classes[network.get_leader(0)] = PaddingProposer
    value = network.start().run_to_decision()
    assert value[0] == network.get_leader(0 if is_valid else 1)
    forwarder_count = sum(
        any(len(data) > len(PADDING) for data in network.contexts[member].gossip_forwarded)
        for member in network.list_honest_members()
    )
    assert forwarder_count == (len(network.members) - 1 if is_valid else 0)


def test_member_votes_for_a_proposal_that_arrived_before_its_neighbors_views():
    network, view = Network().start(), 3 * VIEW_WINDOW
    leader = network.get_leader(view)
    member = network.roster.neighbors[leader][0]
    network.partition({member})
    proposal = network.instances[leader].proposer.sign_proposal(view, bytes([leader]), None)
    network.contexts[member].dispatch(leader, msgspec.msgpack.encode(proposal))
    network.instances[member].clock.join_view(view)
    network.run_for(1)
    assert network.instances[member].accepted_view == view
