"""Joint closes, standby proposers and paced reports: what they save, and the checks of their senders."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from peermean.protocol.core.frames import MAX_JOINT_CLOSE_COUNT, JointClose, encode
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS
from peermean.protocol.sessions.announcement import sign_close
from peermean.protocol.snapshot.frames import ReportRequest
from peermean.protocol.snapshot.report_batcher import ReportBatcher
from peermean.protocol.snapshot.reporter import list_proposers
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT
from tests.protocol.engine.test_close_delays import (
    admit_sessions,
    close_until_decided,
    count_frames,
    get_coordinator,
)


@pytest.fixture
def network():
    return CheckedNetwork(MEMBER_COUNT, seed=7, organizer_count=2)


def list_closed_flags(network, member, session_ids):
    registry = network.get_engine(member).lifecycle.registry
    return [registry.get_record(bytes.fromhex(key)).signed_close is not None for key in session_ids]


def sign_joint_close(network, signer, session_ids, **fields):
    first_id, *further_ids = map(bytes.fromhex, session_ids)
    close = JointClose(first_id, organizer=signer, further_ids=tuple(further_ids))
    return sign_close(network.simulation.identities[signer], replace(close, **fields))


def count_violations(network, sender, frame, member=MEMBER):
    engine = network.get_engine(member)
    engine.receive_frames(sender, [encode(frame)])
    return engine.counters["protocol_violations"]


@pytest.mark.parametrize(("session_count", "flood_count"), [(5, 1), (MAX_JOINT_CLOSE_COUNT + 2, 2)])
def test_burst_of_closes_costs_one_flood_per_joint_close(network, session_count, flood_count):
    session_ids, counts = admit_sessions(network, session_count), count_frames(network)
    close_until_decided(network, session_ids)
    assert counts["Close"] == 0
    assert 0 < counts["JointClose"] <= flood_count * MEMBER_COUNT * (MEMBER_COUNT - 1)


def test_close_is_held_only_while_its_organizer_has_another_open_session(network):
    (first_id, last_id), counts = admit_sessions(network, 2), count_frames(network)
    network.close_session(first_id)
    assert counts["Close"] == 0
    network.simulation.run_for(0.05)
    assert list_closed_flags(network, MEMBER, [first_id, last_id]) == [True, False]
    counts.clear()
    network.close_session(last_id)
    assert counts["Close"] > 0


def test_held_close_spreads_after_a_restart_of_its_organizer(network):
    first_id, _ = admit_sessions(network, 2)
    network.close_session(first_id)
    network.simulation.run_for(0.005)
    assert list_closed_flags(network, MEMBER, [first_id]) == [False]
    network.simulation.restart(0)
    assert network.wait_for_result(first_id) == []


def test_stored_joint_close_reaches_a_member_that_was_down(network):
    session_ids, simulation = admit_sessions(network, 3), network.simulation
    for member in network.members[5:]:
        simulation.crash(member)
    for session_id in session_ids:
        network.close_session(session_id)
    simulation.run_for(0.1)
    simulation.crash(0)
    for member in network.members[1:6]:
        simulation.restart(member)
    simulation.run_until(lambda: all(list_closed_flags(network, 5, session_ids)))


def test_joint_close_closes_only_the_sessions_of_its_signer(network):
    session_ids = [network.announce_session(organizer=index, topic=f"topic {index}") for index in (0, 1)]
    network.simulation.run_for(5)
    assert count_violations(network, 1, sign_joint_close(network, 1, session_ids)) == 0
    network.simulation.run_for(0.05)
    for member in network.members:
        assert list_closed_flags(network, member, session_ids) == [False, True]


@pytest.mark.parametrize(
    ("signer", "fields"),
    [(1, {"organizer": 0}), (0, {"is_cancellation": True}), (0, {"further_ids": (bytes(33),)})],
)
def test_invalid_joint_close_is_rejected(network, signer, fields):
    session_ids = admit_sessions(network, 2)
    assert count_violations(network, 0, sign_joint_close(network, signer, session_ids, **fields)) == 1
    assert list_closed_flags(network, MEMBER, session_ids) == [False, False]


def test_signature_of_a_joint_close_covers_each_session(network):
    *session_ids, other_id = admit_sessions(network, 3)
    close = replace(sign_joint_close(network, 0, session_ids), further_ids=(bytes.fromhex(other_id),))
    assert count_violations(network, 0, close) == 1


@pytest.mark.parametrize("paused_count", [0, 1, 2])
def test_standby_proposers_replace_the_absent_first_ones_without_a_timeout(network, paused_count):
    session_ids = admit_sessions(network)
    pairs = (list_proposers(network.roster, index)[:2] for index in range(4))
    for proposer in next(filter({0, get_coordinator(network)}.isdisjoint, pairs))[:paused_count]:
        network.simulation.pause(proposer)
    network.simulation.random.random = lambda: 1.0
    network.simulation.run_for(0.2)
    close_until_decided(network, session_ids)
    assert network.count_events("snapshot_proposer_timeouts") == 0
    assert (network.count_events("snapshot_report_requests") > 0) == (paused_count == 2)


def test_only_a_standby_proposer_may_request_reports(network):
    first, _, standby, *others = list_proposers(network.roster, 0)
    assert count_violations(network, standby, ReportRequest(0), others[-1]) == 0
    assert count_violations(network, first, ReportRequest(0), others[-1]) == 1


@pytest.mark.parametrize("is_stalled", [False, True])
def test_paced_batch_waits_for_all_results_of_the_previous_one_unless_a_session_stalls(is_stalled):
    clock = SimpleNamespace(round_trip_seconds=1.0, now=0.0, estimate_idle_round_trip_seconds=lambda: 0.0)
    clock.get_seconds = clock.count_round_trips = lambda: clock.now
    clock.call_later = lambda _, callback: callback()
    batches, session_ids = [], [bytes([index]) for index in range(20)]
    batcher = ReportBatcher(clock, batches.append)
    for session_id in session_ids:
        batcher.open_session(session_id)
    for batch in (session_ids[:1], session_ids[1:3], session_ids[3:4]):
        batcher.add_sessions(batch)
    batcher.remove_session(session_ids[2])
    for session_id in session_ids[:2]:
        batcher.finish_session(session_id)
    assert len(batches) == 2
    if is_stalled:
        clock.now += STALL_ROUND_TRIPS
        batcher.release_due_sessions()
    else:
        batcher.finish_session(session_ids[2])
    assert batches[2:] == [session_ids[3:4]]


def test_holders_that_are_no_quorum_reserve_their_view_at_the_freeze(network):
    pool = network.get_engine(0).chain.pool
    assert not pool.expects_proposal(bytes(32))
    large_network = CheckedNetwork(420, seed=7)
    holder = list_proposers(large_network.roster, 0)[0]
    assert large_network.get_engine(holder).chain.pool.expects_proposal(bytes(32))


def test_joint_closes_of_two_organizers_share_a_slot_although_one_is_two_round_trips_late(network):
    early_ids, late_ids = (
        [network.announce_session(organizer=organizer, topic=f"{organizer} {index}") for index in range(13)]
        for organizer in (0, 1)
    )
    network.simulation.run_for(5)
    for session_id in early_ids:
        network.close_session(session_id)
    network.simulation.run_for(0.2)
    _, slots = close_until_decided(network, late_ids)
    assert [len(slot.session_ids) for slot in slots] == [26]
