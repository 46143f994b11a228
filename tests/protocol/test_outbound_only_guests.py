"""An outbound-only member deals as a guest only to holders with an address."""

import pytest

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core import dealers
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.dealers import create_guest_id, get_holders, get_parents, get_vertex
from peermean.protocol.core.frames import Direct, decode_frame
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.phases.contribution import guest_search, guests
from peermean.protocol.phases.contribution.guests import GuestRouter
from peermean.protocol.phases.contribution.messages import EntryReceipt, GuestMessage
from peermean.testing.resources import Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import create_members
from tests.open_bugs.support import create_simulation, wait_for_exclusions
from tests.protocol.chain_support import filter_frames

pytestmark = pytest.mark.dealing_only

RESOURCES = Resources(outbound_only_share=0.25)


@pytest.mark.parametrize("absent_members", [[2, 4, 14, 15], [2, 9, 15, 20], [11, 15, 18, 20]])
def test_outbound_only_member_with_four_absent_neighbors_is_counted(absent_members):
    """They are neighbors of member 22, and leave none of its neighbors 5 live holders with an address."""
    simulation = create_simulation(28, resources=RESOURCES)
    session = FreightSession(simulation)
    for member in absent_members:
        simulation.crash(member)
    simulation.run_for(12)
    session.close()
    assert sorted(wait_for_exclusions(session)) == absent_members


@pytest.mark.parametrize("member_count", [12, 16, 28, 100])
def test_member_has_degree_parents_including_each_usable_neighbor(member_count):
    roster = create_members(member_count, 8, 0, outbound_only_count=member_count // 4)[1]
    members = range(member_count)
    for member in members:
        vertices = {
            item for item in members if get_holders(roster, create_guest_id(roster, member, item, b""))
        }
        parents = set(get_parents(roster, member))
        assert len(parents) == 8
        assert vertices == parents.union(roster.neighbors[member])
        for neighbor in set(roster.neighbors[member]) - parents:
            assert roster.members[member].address is None
            holders = [peer for peer in roster.neighbors[neighbor] if roster.members[peer].address]
            assert len(holders) < RECEIPT_THRESHOLD


@pytest.mark.parametrize("silent_count", [FAULT_BOUND, FAULT_BOUND + 1])
def test_withdrawal_after_a_restart_awaits_the_holders_of_a_replacement_parent(monkeypatch, silent_count):
    simulation, acknowledgements = create_simulation(100, resources=RESOURCES), []
    roster, session = simulation.roster, FreightSession(simulation, dense=True)
    member, holders = next(
        (member, sorted(holders))
        for member in range(100)
        for parents in [set(get_parents(roster, member))]
        for parent in parents.difference(roster.neighbors[member])
        for other_holders in [[roster.neighbors[other] for other in parents - {parent}]]
        if len(holders := set(roster.neighbors[parent]).difference(*other_holders)) > FAULT_BOUND
    )
    filter_frames(
        simulation,
        monkeypatch,
        lambda source, _, name, __: name == "HeadAnswer" and source in holders[:silent_count],
    )
    simulation.restart(member)
    node = simulation.nodes[member]

    def withdraw_input():
        node.engine.owner.withdraw_input(session.id)
        node.engine.owner.call_when_input_witnessed(session.id, lambda: acknowledgements.append(True))

    simulation.run_until(lambda: node.engine.owner.accepts_submissions)
    node.execute(node.host, withdraw_input)
    simulation.run_for(5)
    assert bool(acknowledgements) == (silent_count == FAULT_BOUND)


def close_with_replaced_parent(simulation, monkeypatch):
    """Return a closed session, and a member that deals in it only at a replaced parent, and that parent."""
    roster, session = simulation.roster, FreightSession(simulation)
    member, parent = next(
        (member, parent)
        for member in range(roster.member_count)
        for parent in roster.neighbors[member]
        if roster.members[member].address is None
        and sum(bool(roster.members[peer].address) for peer in roster.neighbors[parent]) < RECEIPT_THRESHOLD
    )
    simulation._outbound_only_members.remove(member)  # As if a later roster version gave it an address.
    for neighbor in sorted(set(roster.neighbors[member]) - {0, *roster.neighbors[parent]})[:4]:
        simulation.crash(neighbor)
    monkeypatch.setattr(guest_search, "get_parents", lambda _, index: (parent,) if index == member else ())
    for module in (guest_search, guests):  # Like 0.3.0, the guest uses every holder that it reaches.
        monkeypatch.setattr(module, "get_linked_holders", lambda *_: set(roster.neighbors[parent]) - {member})
    simulation.run_for(12)
    session.close()
    return session, member, parent


def test_node_starts_with_a_stored_decision_that_has_a_guest_at_a_replaced_parent(monkeypatch):
    simulation = create_simulation(28, resources=RESOURCES)
    open_session = FreightSession(simulation, 1)
    monkeypatch.setattr(dealers, "_select_parents", lambda roster, member: roster.neighbors[member])  # 0.3.0
    session, member, parent = close_with_replaced_parent(simulation, monkeypatch)
    exclusions = wait_for_exclusions(session)
    manifest = simulation.nodes[0].engine.chain.find_slot(bytes.fromhex(session.id)).decided.manifest
    assert [get_vertex(simulation.roster, guest_id) for guest_id in manifest.guests] == [parent]
    assert member not in exclusions
    simulation.run_for(2)
    monkeypatch.undo()
    for index in range(28):
        simulation.restart(index)
    simulation.run_for(12)
    assert wait_for_exclusions(session) == exclusions
    open_session.close()
    assert wait_for_exclusions(open_session) == {}


def test_holders_serve_no_guest_at_a_replaced_parent(monkeypatch):
    simulation = create_simulation(28, resources=RESOURCES)
    monkeypatch.setattr(
        GuestRouter, "_handle_query", lambda router, sender, _: router._send_replies([sender])
    )
    session, member, _ = close_with_replaced_parent(simulation, monkeypatch)
    assert member in wait_for_exclusions(session)


@pytest.mark.parametrize("absent_holder_count", [0, FAULT_BOUND])
def test_guest_with_a_later_address_uses_only_holders_of_the_guest_check(monkeypatch, absent_holder_count):
    """With 2 of its 5 receipts from others, 2 silent holders and one cheater would hide an entry."""
    simulation, signers = create_simulation(28, resources=RESOURCES), set()
    roster, session, member = simulation.roster, FreightSession(simulation), 22
    parent, holders = next(
        (parent, holders)
        for parent in get_parents(roster, member)
        for holders in [{peer for peer in roster.neighbors[parent] if roster.members[peer].address}]
        if len(holders) == RECEIPT_THRESHOLD
    )
    assert holders in simulation.nodes[member].engine.lifecycle.guest_check._holder_groups

    def record_signer(source, destination, data):
        message = isinstance(frame := decode_frame(data), Direct) and decode_message(frame.body)
        is_for_guest = destination == member and isinstance(message, GuestMessage)
        if is_for_guest and isinstance(decode_message(message.body), EntryReceipt):
            signers.add(source)

    simulation.frame_listeners.append(record_signer)
    simulation._outbound_only_members.remove(member)  # As if a later roster version gave it an address.
    monkeypatch.setattr(guest_search, "get_parents", lambda _, index: (parent,) if index == member else ())
    absent_neighbors = sorted(set(roster.neighbors[member]) - {0, *holders})[:4]
    for peer in absent_neighbors + sorted(holders - {0})[:absent_holder_count]:
        simulation.crash(peer)
    simulation.run_for(12)
    session.close()
    assert (member in wait_for_exclusions(session)) == bool(absent_holder_count)
    assert signers == (set() if absent_holder_count else holders)
