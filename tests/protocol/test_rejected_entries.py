"""A member whose entry fails the privacy rule is counted as a guest."""

from functools import partial

import pytest

from peermean.protocol.phases.agreement.messages import EntryRejection, Report
from peermean.testing.engine_adapter import get_slot_leader
from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import create_simulation, wait_for_exclusions
from tests.protocol.chain_support import filter_frames

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 28


@pytest.mark.parametrize("absent_members", [[1, 5, 13, 14, 15, 22, 27], [1, 6, 9, 10, 13, 17, 25]])
def test_adjacent_members_with_three_masks_each_are_counted(absent_members):
    simulation = create_simulation(MEMBER_COUNT, roster_seed=1)
    session = FreightSession(simulation)
    for member in absent_members:
        simulation.crash(member)
    simulation.run_for(12)
    session.close()
    assert sorted(wait_for_exclusions(session)) == absent_members


@pytest.mark.parametrize(
    ("absent_count", "is_from_coordinator", "is_accepted"),
    [(3, True, True), (2, True, False), (3, False, False)],
)
def test_rejection_needs_the_coordinator_and_three_missing_masks(
    monkeypatch, absent_count, is_from_coordinator, is_accepted
):
    simulation = create_simulation(64)
    coordinator = get_slot_leader(simulation.roster, 0, "manifest")
    member = max(set(range(64)) - {coordinator})
    neighbors = sorted(set(simulation.roster.neighbors[member]) - {0, coordinator})
    session, node = FreightSession(simulation), simulation.nodes[member]
    for neighbor in neighbors[:absent_count]:
        simulation.crash(neighbor)
    simulation.run_for(5)
    filter_frames(simulation, monkeypatch, lambda _, __, name, ___: name == Report.__name__)
    session.close()
    simulation.run_for(1.5)
    (instance,) = node.engine.chain.list_instances()
    assert instance.contribution.own_entry_certificate
    assert not instance.contribution.list_guest_certificates()
    sender = coordinator if is_from_coordinator else neighbors[-1]
    node.execute(node.host, partial(instance.dispatch, sender, EntryRejection(member)))
    simulation.run_for(1.5)
    assert bool(instance.contribution.list_guest_certificates()) == is_accepted
