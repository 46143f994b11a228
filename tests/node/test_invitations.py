"""An invitation makes one proposal."""

from unittest.mock import MagicMock

import pytest

from peermean.errors import ConflictError
from peermean.membership.identity import Identity
from peermean.membership.invitations import Invitation
from peermean.membership.proposals import PROPOSAL_LIFETIME_SECONDS
from peermean.node.owner.invitations import InvitationService
from peermean.protocol.proposals.frames import Verdict
from peermean.testing.proposal_network import ProposalNetwork


def test_withdrawn_proposal_is_not_repeated_after_its_expiry():
    network = ProposalNetwork(10)
    engines, component = MagicMock(own_name="member-0000"), network.get_component(0)
    engines.current.engine.proposals = component
    service = InvitationService(engines)
    invitation = Invitation.from_text(service.create_invitation("acme").invitation)
    guest = invitation.create_guest_identity().describe_member(None)
    request = Identity.generate("acme").describe_light_member()
    assert service._answer_request(guest, request).status == "pending"
    network.give_verdicts(*component.tallies, [0], Verdict.VETO)
    for node in network.simulation.nodes:
        node.clock_skew_seconds += PROPOSAL_LIFETIME_SECONDS
    network.simulation.run_until(lambda: not component.tallies)
    with pytest.raises(ConflictError, match="new invitation"):
        service._answer_request(guest, request)
    assert not component.tallies
