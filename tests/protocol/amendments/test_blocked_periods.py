"""An older chain neither blocks a later session's period for good, nor stays busy without a session."""

from peermean.protocol.core.timeouts import ABANDONED_SESSION_SECONDS, OUTAGE_SECONDS
from tests.protocol.amendments.support import MEMBERS, Network


def test_expelled_organizer_beyond_the_limit_of_forks_blocks_no_period(monkeypatch):
    network = Network()
    network.submit_inputs(network.announce_session("1", organizer=1), [2])
    network.amend_roster(expelled=[network.get_name(1)])
    network.crash(1)
    network.run_for(2)
    for member in network.list_live_members():
        registry = network.get_member(member).engines[0].lifecycle.registry
        monkeypatch.setattr(registry, "is_below_fork_limit", lambda organizer: organizer != 1)
        network.nodes[member].clock_skew_seconds = ABANDONED_SESSION_SECONDS + 60
    network.run_for(15)
    network.submit_inputs(session_id := network.announce_session("1"), MEMBERS[3:])
    assert network.finish_session(session_id) == MEMBERS[3:]


def test_chain_without_a_quorum_and_a_session_stops_proposing_its_seal():
    network = Network(16)
    absent_members = range(10, 16)
    for member in absent_members:
        network.crash(member)
    roster = network.assemble_file(expelled=list(map(network.get_name, absent_members)))
    network.install_file(roster, range(10))
    network.wait_for_version(2)
    network.run_for(OUTAGE_SECONDS + 5)
    assert not any(network.get_member(member).engines[0].chain.is_active for member in range(10))


def test_distant_closing_time_keeps_no_session_of_an_expelled_organizer_open():
    network = Network()
    now_seconds = network.nodes[0].host.get_unix_seconds()
    distant_id, near_id = (
        network.announce_session(f"{day_count} days", organizer=1, closes_at=now_seconds + day_count * 86_400)
        for day_count in (1000, 30)
    )
    network.amend_roster(expelled=[network.get_name(1)])
    network.crash(1)
    network.run_for(2)
    for node in network.nodes:
        node.clock_skew_seconds = ABANDONED_SESSION_SECONDS + 60
    network.run_for(15)
    assert [network.find_status(0, item).status for item in (distant_id, near_id)] == ["refused", "open"]
