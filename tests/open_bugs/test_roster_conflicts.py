"""A roster change that delays a session."""

from tests.open_bugs.support import parametrize_trigger
from tests.protocol.amendments.support import MEMBERS, Network
from tests.protocol.amendments.test_counted_members import submit_again


@parametrize_trigger("absent_count", 1, 2, "a deferral needs a quorum of members that are in both versions")
def test_open_session_of_an_older_version_does_not_delay_a_newer_one(absent_count):
    network, members = Network(), MEMBERS[:9]
    network.submit_inputs(network.announce_session("1"), members[:2])
    network.amend_roster(suspended=list(map(network.get_name, MEMBERS[9:])))
    session_id = submit_again(network, "1", members[2:])
    for member in members[-absent_count:]:
        network.crash(member)
    network.close_session(session_id)
    network.run_for(60)
    assert network.find_status(0, session_id).is_final
