"""Changes of the light members continue the chain, until an announcement needs them."""

import pytest
from msgspec.structs import replace

from peermean.membership.amendments import RENEWAL, apply_amendment
from peermean.membership.identity import Identity
from peermean.membership.roster import verify_document, verify_succession
from peermean.protocol.chain.values import Agenda, RosterItems
from peermean.protocol.core.quorum import encode_bitmap
from tests.protocol.amendments.support import MEMBERS, Network


def add_light_member(network, name):
    network.wait_for_version(
        network.amend_roster(added=[Identity.generate(name).describe_light_member()]).version
    )


def list_chain_versions(network, member):
    return [engine.services.roster.version for engine in network.get_member(member).engines]


def test_joins_and_departures_cost_one_chain_at_the_next_announcement():
    network = Network()
    network.submit_inputs(open_id := network.announce_session("1"))
    network.crash(5)
    for name in "abc":
        add_light_member(network, name)
    previous = network.amend_roster(expelled=["a"])
    assert all(list_chain_versions(network, member) == [1] for member in network.list_live_members())

    session_id = network.announce_session("2", organizer=1)
    network.restart(5)
    network.wait_for_version(6)
    assert all(list_chain_versions(network, member) == [1, 6] for member in MEMBERS)
    roster = network.get_member(5).engines[1].services.roster
    assert [item.name for item in roster.light_members] == ["b", "c"]
    verify_succession(previous, verify_document(roster.document))
    network.submit_inputs(session_id)
    assert network.finish_session(session_id, organizer=1) == network.finish_session(open_id) == MEMBERS
    network.announce_session("3")
    assert network.get_roster().version == 6


def test_voters_confirm_a_renewal_only_after_a_change_of_light_members():
    network = Network()
    for is_needed in False, True:
        if is_needed:
            add_light_member(network, "a")
        agenda = Agenda(roster_items=RosterItems(apply_amendment(network.get_roster(), RENEWAL).roster_id))
        rules = network.get_member(5).engines[0].chain.head.agreement.rules
        assert (rules.derive_value(0, agenda, RENEWAL) is not None) == is_needed


def test_manifest_must_drop_a_light_member_that_its_own_chain_has_expelled():
    network = Network()
    add_light_member(network, "a")
    network.submit_inputs(session_id := network.announce_session("1"))
    network.amend_roster(expelled=["a"])
    values = []
    network.get_member(5).engines[-1].chain.decision_listeners.append(lambda *item: values.append(item[2]))
    rules = network.get_member(5).engines[-1].chain.head.agreement.rules
    assert network.finish_session(session_id) == MEMBERS
    agenda = values[0].agenda
    assert agenda.roster_items.expelled == encode_bitmap([False] * len(MEMBERS) + [True])
    assert rules.amendments.derive_state(agenda, None, 1, ()) is not None
    assert rules.amendments.derive_state(replace(agenda, roster_items=RosterItems()), None, 1, ()) is None


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_session_has_the_light_members_that_joined_before_its_announcement(is_cut_off):
    network = Network()
    if is_cut_off:
        network.partition([1], MEMBERS)
    network.amend_roster(added=[Identity.generate("a").describe_light_member()])
    network.run_for(5)
    network.wait_for_renewal(1)
    network.run_for(5)
    network.start_announcement("1", organizer=1)
    network.heal()
    network.run_for(60)
    engines = network.get_member(0).engines
    rosters = [item.services.roster for item in engines if item.lifecycle.registry.unfinished]
    assert [roster.find_light_index("a") for roster in rosters] == [0]
