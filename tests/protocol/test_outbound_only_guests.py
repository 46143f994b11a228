"""An outbound-only member deals as a guest only to holders with an address."""

import pytest

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.dealers import create_guest_id, get_holders, get_parents
from peermean.testing.resources import Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import create_members
from tests.open_bugs.support import create_simulation, wait_for_exclusions
from tests.protocol.chain_support import filter_frames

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
        parents = {
            item for item in members if get_holders(roster, create_guest_id(roster, member, item, b""))
        }
        assert len(parents) == 8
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
