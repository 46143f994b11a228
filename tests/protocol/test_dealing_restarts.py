"""A member that restarts during the contribution does not continue its dealing, but may be a guest."""

import numpy as np
import pytest

from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.phases.contribution.messages import (
    Abstention,
    BindingRequest,
    Dealing,
    DealingCertified,
    EntryCertified,
    MaskChallenge,
    MaskOffer,
)
from peermean.statistics.submission import Submission
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.privacy.recording import call_on_first_message
from tests.protocol.contribution_harness import Network

pytestmark = pytest.mark.dealing_only

MEMBER = 5
MESSAGE_TYPES = (MaskOffer, MaskChallenge, Dealing, DealingCertified, EntryRequest, EntryCertified)
SECRET_MESSAGE_TYPES = (MaskOffer, MaskChallenge, Dealing, EntryRequest, BindingRequest)


def list_sent(network, message_type):
    return [message for sender, _, message in network.get_sent_messages(message_type) if sender == MEMBER]


def restart_member(network, submission, storage=None):
    if storage is not None:
        network.members[MEMBER].storage = storage
    member = network.restart_member(MEMBER)
    network.resend_messages(MEMBER)
    member.call_after_ticks(0.3, lambda: member.contribution.start([submission]))
    return member


def create_network(message_type):
    """Run until `MEMBER` sends `message_type`. Its first issuer's certificate is lost on the way to it."""
    network = Network()
    link = (network.roster.neighbors[MEMBER][0], MEMBER)
    network.rewrite = lambda sender, peer, message: (
        None if (sender, peer) == link and isinstance(message, DealingCertified) else message
    )
    network.run_contribution(tick_count=0)
    network.run_until_sent(MEMBER, message_type)
    return network


@pytest.mark.parametrize("message_type", MESSAGE_TYPES)
@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_restarted_member_sends_no_further_offer_role_difference_or_request(message_type, is_rolled_back):
    """The input changes, and a rollback that keeps the start record is undetectable."""
    network = create_network(message_type)
    sent_messages = list_sent(network, SECRET_MESSAGE_TYPES)
    storage = network.members[MEMBER].storage
    storage = {key: value for key, value in storage.items() if "OwnStart" in key or not is_rolled_back}
    spec = network.session_layout.spec
    submission = Submission(np.ones(spec.lane_count, np.bool_), spec.maximums)
    member = restart_member(network, submission, storage)
    network.run_ticks()
    assert list_sent(network, SECRET_MESSAGE_TYPES) == sent_messages
    assert list_sent(network, Abstention)
    assert member.report_ticks
    has_entry = message_type is EntryCertified and not is_rolled_back
    assert len(network.get_entries()) == 15 + has_entry
    if not has_entry:
        network.submissions[MEMBER] = submission
    network.finish_session()
    assert MEMBER in network.manifest.list_counted()
    assert network.violations == []


def test_certificate_that_follows_a_disclosure_changes_no_request():
    network = create_network(EntryRequest)
    issuer = network.roster.neighbors[MEMBER][0]
    network.rewrite = lambda sender, peer, message: message
    message = next(
        item for sender, _, item in network.get_sent_messages(DealingCertified) if sender == issuer
    )
    network.send_message(issuer, MEMBER, message)
    network.run_ticks()
    assert len(set(list_sent(network, EntryRequest))) == 1
    assert not network.get_entries()[MEMBER].used_dealings[0]
    network.finish_session()


@pytest.mark.parametrize("message_type", MESSAGE_TYPES)
@pytest.mark.parametrize("restarted", [[MEMBER], range(16)], ids=["one", "all"])
def test_members_that_are_killed_and_restarted_are_counted(message_type, restarted):
    simulation = Simulation(16, seed=MESSAGE_TYPES.index(message_type))
    session = FreightSession(simulation)

    def restart_members():
        for member in restarted:
            simulation.crash(member)
        for member in restarted:
            simulation.restart(member)

    call_on_first_message(
        simulation, message_type, lambda _: simulation.call_later(0.0001, restart_members), sender=MEMBER
    )
    session.close()
    assert not session.wait_for_result(range(16)).excluded
