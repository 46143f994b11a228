"""The chain decides each roster version, and every member installs it."""

import pytest

from peermean.errors import ConflictError
from peermean.membership.identity import Identity
from peermean.node.runtime.batches import get_roster_tag
from peermean.node.runtime.host import get_key_prefix
from peermean.protocol.chain.amendment_rules import ABANDONED_REASON, OVERTAKEN_REASON, AmendmentRules
from peermean.protocol.chain.slot import EXPELLED_REASON
from peermean.protocol.core.timeouts import ABANDONED_SESSION_SECONDS, MAX_LAG_SECONDS, SEAL_TIMEOUT_SECONDS
from peermean.protocol.entry.prekey_store import SECRET_PREFIX
from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network


def get_seal(network, member=0, engine_index=0):
    return network.get_member(member).engines[engine_index].chain.succession.seal


def test_open_session_keeps_its_version_and_counts_inputs_from_before_and_after_the_amendment():
    network = Network()
    network.submit_inputs(old_id := network.announce_session("1"), MEMBERS[:6])
    identity = network.create_member("new")
    roster = network.amend_roster(added=[identity.describe_member("127.0.0.1:9")])
    member = network.start_new_member(identity, [roster])
    network.wait_for_version(2)
    network.submit_inputs(old_id, MEMBERS[6:])
    network.submit_inputs(new_id := network.announce_session("2"))
    assert network.finish_session(new_id) == [*MEMBERS, member]
    assert network.finish_session(old_id) == MEMBERS
    assert network.find_status(member, old_id) is None
    assert network.roster_violation_count == network.sum_counter("protocol_violations") == 0


def test_member_that_was_off_through_several_versions_installs_them_all():
    network = Network()
    network.crash(5)
    network.amend_roster(policy=NEW_POLICY)
    network.amend_roster(added=[Identity.generate("light").describe_light_member()])
    network.wait_for_version(3)
    network.install_file(network.assemble_file(policy={"minimum_inputs": 4}), [0])
    network.wait_for_version(4)
    network.amend_roster(expelled=[network.get_name(11)])
    network.restart(5)
    network.wait_for_version(5)
    assert [engine.services.roster.version for engine in network.get_member(5).engines] == [1, 2, 4, 5]
    network.submit_inputs(session_id := network.announce_session("1"))
    assert network.finish_session(session_id) == MEMBERS[:11]


def test_light_members_join_and_leave_without_a_new_engine():
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    records = [Identity.generate(f"light-{index}").describe_light_member() for index in range(3)]
    for record in records:
        network.wait_for_version(network.amend_roster(added=[record]).version)
    roster = network.amend_roster(expelled=[records[0].name])
    assert (roster.version, len(roster.light_members)) == (5, 2)
    assert all(len(network.get_member(member).engines) == 1 for member in MEMBERS)
    assert (roster.neighbors, roster.shard_assignment) == (
        network.roster.neighbors,
        network.roster.shard_assignment,
    )
    assert network.finish_session(session_id) == MEMBERS


def test_file_that_one_member_installs_enters_the_chain():
    network = Network()
    roster = network.assemble_file(policy=NEW_POLICY)
    network.install_file(roster, [7])
    started_at_seconds = network.now_seconds
    network.wait_for_version(2)
    assert network.now_seconds - started_at_seconds < MAX_LAG_SECONDS
    assert get_seal(network).roster_id == roster.roster_id


def test_file_that_loses_to_a_decided_amendment_is_not_installed():
    network = Network()
    roster = network.assemble_file(policy={"minimum_inputs": 4})
    network.crash(5)
    network.amend_roster(policy=NEW_POLICY)
    network.restart(5)
    network.run_on_member(5, lambda: network.get_member(5).lineage.add_candidate(roster))
    assert network.get_roster(5).version == 1
    network.wait_for_version(2)
    assert {network.get_roster(member).policy.minimum_inputs for member in MEMBERS} == {3}


def test_offline_amendment_replaces_a_chain_without_a_quorum():
    network = Network(16)
    network.submit_inputs(counted_id := network.announce_session("counted"), MEMBERS[:5])
    network.finish_session(counted_id)
    network.submit_inputs(stalled_id := network.announce_session("stalled"))
    absent_members, members = range(10, 16), MEMBERS[:10]
    for member in absent_members:
        network.crash(member)
    roster = network.assemble_file(suspended=list(map(network.get_name, absent_members)))
    network.install_file(roster, members)
    network.wait_for_version(2)
    network.forget_locks(members)
    network.submit_inputs(repeated_id := network.announce_session("counted", grace_seconds=1))
    assert network.finish_session(repeated_id) == members[5:]
    assert get_seal(network) is None

    network.forget_locks(members)
    network.submit_inputs(locked_id := network.announce_session("stalled", grace_seconds=1))
    network.close_session(locked_id)
    network.run_for(2 * SEAL_TIMEOUT_SECONDS)
    assert stalled_id in network.find_status(0, locked_id).reason

    for member in absent_members:
        network.restart(member)
    assert network.finish_session(stalled_id, range(16)) == list(range(16))
    network.wait_until_ended(locked_id, members)
    assert "10 more are of members" in network.find_status(0, locked_id).reason


def test_seal_after_a_failed_proposal_reserves_a_session_announced_just_before_the_approval(monkeypatch):
    build_items = AmendmentRules.build_items
    monkeypatch.setattr(AmendmentRules, "build_items", lambda *arguments: build_items(*arguments[:-1], True))
    network = Network()
    network.submit_inputs(network.announce_session("1"))
    session_id = network.announce_session("2")  # Its admission awaits the result of period 1.
    network.amend_roster(policy=NEW_POLICY)
    assert get_seal(network).reserved_ids == (bytes.fromhex(session_id),)
    network.submit_inputs(session_id)
    assert network.finish_session(session_id) == MEMBERS


def test_announcement_that_the_seal_overtakes_is_announced_again():
    network = Network()
    network.partition([1], MEMBERS[:1] + MEMBERS[2:])
    overtaken_id = network.announce_session("1", organizer=1)
    network.propose_changes(policy=NEW_POLICY)
    network.wait_for_version(2, [0])
    network.heal()
    network.wait_until_ended(overtaken_id, MEMBERS)
    assert network.find_status(5, overtaken_id).reason == OVERTAKEN_REASON
    network.run_until(lambda: network.get_member(1).engines[-1].owner.list_sessions())
    (status,) = network.get_member(1).engines[-1].owner.list_sessions()
    network.submit_inputs(status.id)
    assert network.finish_session(status.id, organizer=1) == MEMBERS
    assert network.sum_counter("repeated_announcements") == 1


@pytest.mark.parametrize("is_file", [False, True])
@pytest.mark.parametrize("earlier_version_count", [0, 2])
def test_expelled_member_is_dropped_and_a_suspended_one_is_counted(is_file, earlier_version_count):
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"), MEMBERS[:11])
    for index in range(earlier_version_count):
        network.amend_roster(policy={"minimum_inputs": 3 + index})
    changes = {"expelled": [network.get_name(11)], "suspended": [network.get_name(10)]}
    if is_file:
        network.install_file(network.assemble_file(**changes), MEMBERS)
    else:
        network.amend_roster(**changes)
    network.submit_inputs(session_id, [11])
    network.close_session(session_id)
    assert network.wait_for_result(session_id, MEMBERS).excluded == {network.get_name(11): EXPELLED_REASON}


def test_open_session_of_an_expelled_organizer_is_refused_after_a_week():
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1", organizer=1))
    network.amend_roster(expelled=[network.get_name(1)])
    network.crash(1)
    members = network.list_live_members()
    for skew_seconds, status in (
        (ABANDONED_SESSION_SECONDS - 60, "open"),
        (ABANDONED_SESSION_SECONDS, "refused"),
    ):
        network.run_for(2)
        for node in network.nodes:
            node.clock_skew_seconds = skew_seconds
        network.run_for(15)
        assert {network.find_status(member, session_id).status for member in members} == {status}
    assert network.find_status(0, session_id).reason == ABANDONED_REASON
    assert all(network.get_member(member).engines[0].is_retired for member in members)


def test_member_without_the_newest_version_is_stale():
    network = Network()
    fork, exchange = (
        network.assemble_file(policy={"minimum_inputs": 4}),
        network.get_member(5).roster_exchange,
    )
    assert not exchange.is_stale
    network.crash(5)
    network.amend_roster(policy=NEW_POLICY)
    network.roster_directories[5].append(fork)
    network.restart(5)
    network.run_for(1)
    assert [network.get_member(member).roster_exchange.is_stale for member in MEMBERS] == [
        member == 5 for member in MEMBERS
    ]


def count_version_frames(network, roster, duration_seconds):
    frames = []
    network.frame_listeners.append(lambda *arguments: frames.append(arguments[2]))
    network.run_for(duration_seconds)
    network.frame_listeners.pop()
    return sum(frame.startswith(get_roster_tag(roster)) for frame in frames)


def test_version_is_retired_after_its_last_session_and_still_serves_its_results():
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    network.amend_roster(policy=NEW_POLICY)
    assert count_version_frames(network, network.roster, 20) > 0
    network.crash(5)
    network.finish_session(session_id)
    network.run_for(10)
    assert count_version_frames(network, network.roster, 60) == 0
    assert not any(f"{get_key_prefix(network.roster)}{SECRET_PREFIX}" in key for key in network.nodes[0].disk)

    for member in network.list_live_members():
        network.restart(member)
    assert count_version_frames(network, network.roster, 20) == 0
    network.nodes[6].disk = {}
    for member in 5, 6:
        network.restart(member)
    assert network.list_indexes(network.wait_for_result(session_id, MEMBERS).counted) == MEMBERS
    network.run_for(30)
    assert count_version_frames(network, network.roster, 60) == 0


def test_retired_chains_are_not_polled_and_still_serve_a_lost_disk():
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    network.finish_session(session_id)
    for index in range(4):
        network.amend_roster(policy={"minimum_inputs": 2 + index})
        network.run_for(10)
    members = list(map(network.get_member, MEMBERS))
    assert all(member.polled_engines == member.engines[-1:] for member in members)
    network.crash(5)
    network.nodes[5].disk = {}
    network.restart(5)
    network.wait_until_ended(session_id, [5])


@pytest.mark.parametrize("is_restored", [False, True])
def test_member_whose_neighbors_have_left_learns_whether_its_stored_input_was_counted(is_restored):
    network, member = Network(16), 15
    network.submit_inputs(session_id := network.announce_session("1"))
    network.run_for(1)
    old_disk = dict(network.nodes[member].disk)
    network.wait_for_acknowledgement(network.start_input(member, session_id, row=40))
    network.run_for(1)
    network.crash(member)
    leaving_members = [item for item in network.roster.neighbors[member] if item > 1][:3]
    network.amend_roster(suspended=list(map(network.get_name, leaving_members)))
    network.finish_session(session_id, rows={member: 40})
    network.run_for(10)
    for item in leaving_members:
        network.crash(item)
    if is_restored:
        network.nodes[member].disk = old_disk
    network.restart(member)
    network.run_for(60)
    build_report = network.get_member(member).get_owner(session_id).prepare_contribution_report(session_id)
    if is_restored:
        with pytest.raises(ConflictError, match="cannot tell which submission"):
            build_report()
    else:
        assert build_report().lanes


@pytest.mark.parametrize("announcement_count", [0, 10])
def test_expelled_organizer_adds_nothing_to_a_retired_chain(announcement_count):
    network = Network()
    network.partition([1], MEMBERS)
    network.propose_changes(expelled=[network.get_name(1)])
    network.wait_for_version(2, [0])
    network.run_for(30)
    engine = network.get_member(5).engines[0]
    assert engine.is_retired
    for index in range(announcement_count):
        network.start_announcement(f"period-{index}", 1)
    network.heal()
    network.run_for(10)
    assert not engine.lifecycle.registry.list_records()
    engines = [network.get_member(member).engines[0] for member in network.list_active_members()]
    assert all(item.is_retired and not item.lifecycle.registry.list_records() for item in engines)


def test_session_that_a_returning_member_takes_from_an_expelled_organizer_is_refused():
    network, organizer, member = Network(), 1, 11
    others = [item for item in MEMBERS if item not in (organizer, member)]
    network.partition([organizer, member], others)
    network.propose_changes(expelled=[network.get_name(organizer)])
    network.wait_for_version(2, others)
    network.run_for(30)
    assert all(network.get_member(item).engines[0].is_retired for item in others)
    network.start_announcement("1", organizer)
    network.run_for(10)
    (record,) = network.get_member(member).engines[0].lifecycle.registry.list_records()
    network.heal()
    network.run_for(60)
    assert network.find_status(member, record.session_id.hex()).status == "refused"
    assert all(network.get_member(item).engines[0].is_retired for item in [*others, member])
