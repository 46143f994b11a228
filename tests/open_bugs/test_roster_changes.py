"""Changes of the roster that overlap with another proposal, an announcement or an open session."""

import contextlib

import pytest

from peermean.errors import ConflictError, NotFoundError
from peermean.membership.identity import Identity
from peermean.testing.proposal_network import ProposalNetwork
from tests.alliance.test_member_access import run_promoted_member
from tests.open_bugs.support import parametrize_trigger
from tests.protocol.amendments.support import MEMBERS, Network


def create_light_record(name):
    return Identity.generate(name).describe_light_member()


@parametrize_trigger("is_concurrent", False, True, "the proposal's authority limits every approver")
def test_quorum_passes_an_addition_beyond_the_allowance_of_the_board(is_concurrent):
    network, records = ProposalNetwork(10, board=["member-0001"]), list(map(create_light_record, "ab"))
    second_id = network.propose_changes(3, added=records[1:]) if is_concurrent else None
    network.give_verdicts(network.propose_changes(4, added=records[:1]), network.members)
    network.install_amendment(network.wait_for_amendment())
    with contextlib.suppress(ConflictError):
        network.give_verdicts(second_id or network.propose_changes(3, added=records[1:]), network.members)
    network.simulation.run_for(10)
    assert network.get_component(0).list_amendments()


@parametrize_trigger("is_cut_off", False, True, "only the organizer requests the renewal")
def test_session_has_the_light_members_that_joined_before_its_announcement(is_cut_off):
    network = Network()
    if is_cut_off:
        network.partition([1], MEMBERS)
    network.amend_roster(added=[create_light_record("a")])
    network.run_for(5)
    network.wait_for_renewal(1)
    network.run_for(5)
    network.start_announcement("1", organizer=1)
    network.heal()
    network.run_for(60)
    engines = network.get_member(0).engines
    rosters = [item.services.roster for item in engines if item.lifecycle.registry.unfinished]
    assert [roster.find_light_index("a") for roster in rosters] == [0]


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="a node runs no version that lists it as light")
def test_light_member_that_becomes_a_full_one_withdraws(tmp_path):
    with run_promoted_member(tmp_path) as (_, client, session_id):
        assert not client.withdraw_input(session_id).has_input
