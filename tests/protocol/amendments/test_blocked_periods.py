"""An older chain neither blocks a later session's period for good, nor stays busy without a session."""

from peermean.node.runtime.batches import ROSTER_TAG_SIZE, get_roster_tag
from peermean.protocol.chain.amendment_rules import AmendmentRules
from peermean.protocol.core.frames import Inventory
from peermean.protocol.core.timeouts import (
    ABANDONED_SESSION_SECONDS,
    INVENTORY_INTERVAL_SECONDS,
    OUTAGE_SECONDS,
)
from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network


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


def test_ended_deferrals_leave_room_for_further_ones_and_still_drop_their_members(monkeypatch):
    """The real limit needs 256 open sessions of a rival, and 4 later ones of each of their periods."""
    monkeypatch.setattr(f"{AmendmentRules.__module__}.MAX_DEFERRAL_COUNT", 1)
    network = Network()
    network.submit_inputs(old_id := network.announce_session("1", organizer=1))
    network.amend_roster(policy=NEW_POLICY)
    network.forget_locks(MEMBERS)
    for index, members in enumerate([MEMBERS[:3], [], MEMBERS[3:6], []]):
        session_id = network.announce_session("1", closes_at=2e9 + index)
        if members:
            network.submit_inputs(session_id, members)
        network.close_session(session_id)
        network.wait_until_ended(session_id, MEMBERS)
        assert network.find_status(0, session_id).status == ("done" if members else "refused")
    assert network.finish_session(old_id, organizer=1) == MEMBERS[6:]
    assert network.get_member(0).engines[0].chain.succession.seal.dropped == ()


def test_chain_without_a_quorum_and_a_session_stops_its_rounds_and_its_seal():
    network = Network(16)
    absent_members = range(10, 16)
    for member in absent_members:
        network.crash(member)
    roster = network.assemble_file(expelled=list(map(network.get_name, absent_members)))
    network.install_file(roster, range(10))
    network.wait_for_version(2)
    network.run_for(OUTAGE_SECONDS + 5)
    assert not any(network.get_member(member).engines[0].chain.is_active for member in range(10))
    frames, decode_frame = [], network.get_member(0).engines[0].decode_frame
    network.frame_listeners.append(lambda _, __, frame: frames.append(frame))
    network.run_for(2 * INVENTORY_INTERVAL_SECONDS)
    for item, has_rounds in (network.roster, False), (roster, True):
        bodies = [frame[ROSTER_TAG_SIZE:] for frame in frames if frame.startswith(get_roster_tag(item))]
        assert any(isinstance(decode_frame(body), Inventory) for body in bodies) == has_rounds


def test_dormant_chain_ends_a_session_when_its_quorum_returns():
    network = Network(16)
    absent_members = [1, *range(11, 16)]
    members = [member for member in range(16) if member not in absent_members]
    network.partition([1], [0, *range(2, 16)])
    session_id = network.announce_session("1", organizer=1)
    for member in absent_members:
        network.crash(member)
    network.heal()
    network.install_file(
        network.assemble_file(suspended=list(map(network.get_name, absent_members))), members
    )
    network.wait_for_version(2)
    network.run_for(OUTAGE_SECONDS + 5)
    for member in absent_members:
        network.restart(member)
    network.run_for(5)
    network.close_session(session_id, organizer=1)
    network.wait_until_ended(session_id, members)
    network.run_until(lambda: all(network.get_member(member).engines[0].is_retired for member in members))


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
