"""The limits of a light member's own key rotation, and what its replaced key can still do."""

from functools import partial

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError, InvalidInputError, UnavailableError
from peermean.membership import proposals
from peermean.membership.changes import RosterChanges, apply_changes
from peermean.membership.derivation import derive_document
from peermean.membership.identity import Identity
from peermean.membership.proposals import Authority, Proposal, RecordList, apply_proposal, sign_proposal
from peermean.membership.roster import Roster
from peermean.protocol.proposals import pool
from peermean.protocol.proposals.frames import ProposalUpdate
from peermean.testing.light_network import LightSimulation
from tests.protocol.amendments.support import MEMBERS, Network

FULL_COUNT, DAY_SECONDS = 12, 86_400


@pytest.fixture
def network():
    return LightSimulation(FULL_COUNT, 3, seed=1)


def create_rotation(roster, identity, created_at, successor=None, **fields):
    rotated = RecordList(light=((successor or identity.generate_successor()).describe_light_member(),))
    arguments = roster.draft.alliance, roster.version, identity.name, int(created_at), Authority.OWN_KEY
    return sign_proposal(replace(Proposal(*arguments, rotated=rotated), **fields), identity)


def derive_roster(previous, draft):
    return Roster(derive_document(draft, (), b"", previous.document.seed_signature, previous))


def test_light_member_can_propose_nothing_but_its_own_key(network):
    roster, (full, own, other) = network.roster, network.identities[FULL_COUNT - 1 : FULL_COUNT + 2]
    assert apply_proposal(roster, create_rotation(roster, own, 1)).version == 2
    for proposal in (
        create_rotation(roster, own, 1, other.generate_successor()),
        create_rotation(roster, full, 1, other.generate_successor()),
        create_rotation(roster, own, 1, expelled=(other.name,)),
        sign_proposal(create_rotation(roster, own, 1), other),
    ):
        with pytest.raises(InvalidInputError, match="may only replace its key"):
            apply_proposal(roster, proposal)
    assert not create_rotation(roster, own, 1, authority=Authority.MEMBERS).is_signed(roster)


def test_rotations_are_limited_per_member_and_per_day(network, monkeypatch):
    monkeypatch.setattr(proposals, "MAX_LIGHT_ROTATIONS_PER_DAY", 1)
    first, second = network.identities[FULL_COUNT:][:2]
    successor, roster = first.generate_successor(), network.roster
    roster = derive_roster(roster, apply_proposal(roster, create_rotation(roster, first, 1, successor)))
    for identity, day_count, message in ((successor, 56, "8 weeks"), (second, 1, "within a day")):
        with pytest.raises(InvalidInputError, match=message):
            apply_proposal(roster, create_rotation(roster, identity, day_count * DAY_SECONDS))
        assert apply_proposal(roster, create_rotation(roster, identity, day_count * DAY_SECONDS + 1))


def test_gateway_bounds_the_pending_rotations(network, monkeypatch):
    monkeypatch.setattr(pool, "MAX_LIGHT_PROPOSAL_COUNT", 3)
    component, (first, second, third) = network.nodes[0].engine.proposals, network.identities[FULL_COUNT:]

    def add_rotation(identity, name=None):
        proposal = create_rotation(network.roster, identity, network.nodes[0].host.get_unix_seconds())
        component.add_light_rotation(name or identity.name, proposal)

    with pytest.raises(ConflictError, match="signature"):
        add_rotation(first, second.name)
    for accepted, refused in (([first, first], first), ([second], third)):
        for identity in accepted:
            add_rotation(identity)
        with pytest.raises(ConflictError, match="too many"):
            add_rotation(refused)


@pytest.mark.parametrize("is_suspended", [False, True])
def test_replaced_key_opens_no_tunnel_even_if_the_gateways_admit_it(network, is_suspended):
    session_id, member = network.open_session("1", range(6), mode="exact"), network.light_members[0]
    record = network.open_light_session(member, session_id)
    successor = network.identities[member].generate_successor().describe_light_member()
    changes = RosterChanges(updated=[successor], suspended=[successor.name] * is_suspended)
    roster = derive_roster(network.roster, apply_changes(network.roster, changes))
    for node in network.nodes[:FULL_COUNT]:
        node.engine.services.lineage.rosters[roster.version] = roster
    errors, submission = [], network.markets[session_id].get_submission(member)
    network.get_light_engine(member).submit_input(record, submission, False, errors.append)
    network.run_until(lambda: errors)
    assert isinstance(errors[0], UnavailableError)


def test_rotation_under_a_replaced_key_leaves_the_pool_and_is_no_violation_of_its_forwarder():
    network, identity = Network(), Identity.generate("light")
    network.wait_for_version(network.amend_roster(added=[identity.describe_light_member()]).version)
    component, now_seconds = (
        network.get_member(0).current_engine.proposals,
        network.nodes[0].host.get_unix_seconds(),
    )
    for _ in range(2):
        proposal = create_rotation(network.get_roster(), identity, now_seconds)
        network.run_on_member(0, partial(component.add_light_rotation, identity.name, proposal))
    proposals = [tally.proposal for tally in component.tallies.values()]
    network.wait_for_version(3)
    network.restart(1)
    network.run_for(10)
    for proposal in proposals:  # As from a neighbor that still has version 2.
        update = ProposalUpdate(proposal.proposal_id, proposal, [], None, b"", {})
        network.run_on_member(0, partial(component._handle_update, network.roster.neighbors[0][0], update))
    assert not any(network.get_member(member).current_engine.proposals.tallies for member in MEMBERS)
    assert network.sum_counter("protocol_violations") == 0
