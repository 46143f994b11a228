"""A member that restarts during the contribution repeats its rounds, and contradicts nothing that it sent."""

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.protocol.dealing.structures import EntryRequest, Excerpt
from peermean.protocol.phases.contribution.messages import (
    Abstention,
    Dealing,
    DealingCertified,
    EntryCertified,
    MaskChallenge,
    MaskOffer,
    RoleGrant,
)
from peermean.statistics.submission import Submission
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.privacy.recording import call_on_first_message
from tests.protocol.contribution_harness import Network

MEMBER = 5
MESSAGE_TYPES = (MaskOffer, MaskChallenge, Dealing, RoleGrant, DealingCertified, EntryRequest, EntryCertified)


def list_sent(network, message_type):
    return [message for sender, _, message in network.get_sent_messages(message_type) if sender == MEMBER]


def run_until_sent(network, message_type):
    while not list_sent(network, message_type):
        assert network.now < 100
        network.run_ticks(0.01)


def restart_member(network, submission, storage=None):
    if storage is not None:
        network.members[MEMBER].storage = storage
    member = network.restart_member(MEMBER)
    network.resend_messages(MEMBER)
    member.call_after_ticks(0.3, lambda: member.contribution.start([submission]))
    return member


def create_started_network():
    network = Network()
    network.run_contribution(tick_count=0)
    return network


def drop_certificate(network, issuer):
    network.rewrite = lambda sender, peer, message: (
        None if (sender, peer) == (issuer, MEMBER) and isinstance(message, DealingCertified) else message
    )


@pytest.mark.parametrize("message_type", MESSAGE_TYPES)
def test_restarted_member_is_counted_with_one_dealing_and_all_its_masks(message_type):
    network = create_started_network()
    run_until_sent(network, message_type)
    member = restart_member(network, network.submissions[MEMBER])
    network.run_ticks()
    assert all(all(entry.used_dealings) for entry in network.get_entries().values())
    assert len(network.get_entries()) == 16
    assert len(member.report_ticks) == 1
    for kind in (MaskChallenge, Dealing, EntryRequest):
        assert len(set(list_sent(network, kind))) == 1
    assert len(network.get_roles(MEMBER)) == 8
    network.finish_session()
    assert network.violations == []


@pytest.mark.parametrize(("message_type", "is_counted"), [(MaskChallenge, False), (Dealing, True)])
def test_input_that_changes_across_a_restart_is_never_sent(message_type, is_counted):
    """Two differences under one pad would reveal the change."""
    network = create_started_network()
    run_until_sent(network, message_type)
    spec = network.session_layout.spec
    restart_member(network, Submission(np.ones(spec.lane_count, np.bool_), spec.maximums))
    network.run_ticks()
    assert len(set(list_sent(network, MaskChallenge))) == 1
    assert len(set(list_sent(network, Dealing))) == len(set(list_sent(network, EntryRequest))) == is_counted
    assert bool(list_sent(network, Abstention)) != is_counted
    network.finish_session()


def test_disk_from_before_the_request_never_discloses_a_mask_that_the_request_used():
    """That rollback is undetectable, because a request that awaited every certificate is not witnessed."""
    network = create_started_network()
    run_until_sent(network, DealingCertified)
    old_storage = {
        key: value for key, value in network.members[MEMBER].storage.items() if "OwnRequest" not in key
    }
    run_until_sent(network, EntryRequest)
    network.run_ticks()
    issuer = network.roster.neighbors[MEMBER][0]
    record = next(
        item for item in network.get_sent_messages(DealingCertified) if item[:2] == (issuer, MEMBER)
    )
    network.sent_messages.remove(record)
    member = restart_member(network, network.submissions[MEMBER], old_storage)
    network.run_ticks()
    assert member.contribution.own_entry_certificate is None
    network.send_message(*record)
    network.run_ticks()
    assert member.contribution.own_entry_certificate is not None
    (request,) = set(list_sent(network, EntryRequest))
    assert all(isinstance(justification, Excerpt) for justification in request.mask_justification)


@pytest.mark.parametrize("is_witnessed", [True, False])
def test_mask_of_a_late_issuer_is_disclosed_only_once_that_is_witnessed(is_witnessed):
    network = create_started_network()
    drop_certificate(network, network.roster.neighbors[MEMBER][0])
    run_until_sent(network, DealingCertified)
    network.members[MEMBER].is_witnessed = is_witnessed
    network.run_ticks()
    assert bool(list_sent(network, EntryRequest)) == is_witnessed


def test_stored_disclosure_is_repeated_although_the_certificate_has_arrived_since():
    network = create_started_network()
    issuer = network.roster.neighbors[MEMBER][0]
    drop_certificate(network, issuer)
    run_until_sent(network, EntryRequest)
    network.rewrite = lambda sender, peer, message: message
    restart_member(network, network.submissions[MEMBER])
    message = next(
        item for sender, _, item in network.get_sent_messages(DealingCertified) if sender == issuer
    )
    network.send_message(issuer, MEMBER, replace(message))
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
