"""A session ends while a quorum is live, and no other organizer delays it."""

from tests.open_bugs.support import (
    MEMBER,
    parametrize_trigger,
    require_condition,
)
from tests.protocol.amendments.support import NEW_POLICY, Network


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
