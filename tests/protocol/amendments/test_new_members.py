"""A member that has just joined depends on no particular other member."""

from tests.protocol.amendments.support import Network

MEMBER_COUNT = 39


def test_new_member_is_counted_with_all_neighbors_down():
    network = Network(MEMBER_COUNT, organizer_count=9)
    identity = network.create_member("new")
    roster = network.amend_roster(added=[identity.describe_member("new:1")])
    member = network.start_new_member(identity, [roster])
    network.wait_for_version(2)
    neighbor_names = (roster.members[index].name for index in roster.neighbors[roster.get_index("new")])
    neighbors = network.list_indexes(neighbor_names)
    organizer, *_ = others = [item for item in range(MEMBER_COUNT) if item not in neighbors][:5]
    network.submit_inputs(session_id := network.announce_session("1", organizer), others)
    network.run_for(1)
    for neighbor in neighbors:
        network.crash(neighbor)
    network.submit_inputs(session_id, [member])
    assert network.finish_session(session_id, others, organizer) == [*others, member]
