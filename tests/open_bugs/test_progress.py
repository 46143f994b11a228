"""A session ends while a quorum is live, and no other organizer delays it."""

from tests.faults.test_lost_price_votes import lose_disks_after_price_votes
from tests.open_bugs.support import (
    MEMBER,
    parametrize_trigger,
    require_condition,
    wait_for_status,
)
from tests.protocol.amendments.support import NEW_POLICY, Network


@parametrize_trigger("lost_disk_count", 4, 5, "the members that abstain leave no quorum for the prices")
def test_linked_prices_are_agreed_after_disks_are_lost_with_votes_on_them(lost_disk_count):
    session = lose_disks_after_price_votes(lost_disk_count)
    assert wait_for_status(session, timeout_seconds=600).status == "done"


@parametrize_trigger("absent_count", 3, 4, "the new chain's disk check needs 5 neighbors")
def test_member_makes_standing_submissions_after_an_amendment_beside_absent_neighbors(absent_count):
    network = Network(20)
    network.run_for(5)
    for neighbor in network.roster.neighbors[MEMBER][-absent_count:]:
        network.crash(neighbor)
    network.propose_changes(policy=NEW_POLICY)
    network.run_for(60)
    require_condition(network.get_roster(MEMBER).version == 2, "the amendment is undecided")
    assert network.get_member(MEMBER).current_engine.owner.accepts_standing_submissions
