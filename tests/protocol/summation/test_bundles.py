"""Bundles save frames, the reporters save timeouts, and a split serves whoever cannot use a bundle."""

from collections import Counter
from itertools import chain

import pytest

from peermean.protocol.summation.bundles import (
    MAX_BUNDLE_BYTES,
    DecidedSession,
    get_bundle_id,
    partition_sessions,
)
from peermean.protocol.summation.frames import (
    BundleStall,
    Key,
    Kind,
    Payload,
    SummationPayloads,
    SummationUpdate,
)
from peermean.testing.resources import Resources
from peermean.testing.summation_network import SLOT_NUMBER, SummationNetwork
from tests.protocol.summation import cheaters


def record_frames(network):
    frames = []
    network.simulation.frame_listeners.append(
        lambda source, destination, data: frames.append(network.get_engine(0).decode_frame(data))
    )
    return frames


@pytest.mark.parametrize(
    ("sizes", "indexes_per_member", "expected_lengths"),
    [
        ([25_000], 0.4, [1]),
        ([100] * 128, 0.4, [128]),
        ([25_000] * 40, 0.4, [10] * 4),
        ([25_000] * 40, 28, [5] * 8),
        ([25_000] * 120, 0.4, [20] * 6),
        ([100, 2 * MAX_BUNDLE_BYTES, 100, 100], 0.4, [1, 1, 2]),
    ],
)
def test_bundles_cover_the_sessions_in_order(sizes, indexes_per_member, expected_lengths):
    bundles = partition_sessions(sizes, indexes_per_member, preferred_count=4)
    assert list(map(len, bundles)) == expected_lengths
    assert list(chain(*bundles)) == list(range(len(sizes)))


def test_further_sessions_of_a_bundle_add_no_frame_and_no_decoding():
    def count_work(session_count):
        network = SummationNetwork(200, session_count=session_count)
        frames = record_frames(network)
        network.start_members()
        network.check_totals(timeout_seconds=0.1)
        updates = [frame for frame in frames if isinstance(frame, SummationUpdate)]
        assert not any(update.needs_reply for update in updates)
        digest_count = sum(len(update.digests) for update in updates)
        return len(frames), digest_count, network.sum_counter("summation_decodings")

    assert count_work(20) == pytest.approx(count_work(1), rel=0.1)


@pytest.mark.parametrize("seed", range(3))
def test_absent_fifth_costs_no_timeout(seed):
    network = SummationNetwork(300, seed, session_count=16, lane_count=2000)
    for member in network.simulation.random.sample(range(300), 60):
        network.simulation.pause(member)
    network.record_reporters()
    network.start_members()
    network.check_totals(timeout_seconds=0.08)  # No timer can expire in this time.
    for name in ("failed_groups", "payload_hedges", "share_hedges", "split_sessions"):
        assert network.sum_counter(f"summation_{name}") == 0, name


@pytest.mark.parametrize("is_empty", [False, True])
def test_false_reporters_cost_only_time(is_empty):
    network = SummationNetwork(200, session_count=16, lane_count=2000)
    absent_members = network.simulation.random.sample(range(200), 40)
    for member in absent_members:
        network.simulation.pause(member)
    first_groups = (shard.groups[0] for shard in network.assignment.shards)
    network.reporters = frozenset(() if is_empty else chain(absent_members, *first_groups))
    network.start_members()
    network.check_totals(timeout_seconds=3)


@pytest.mark.parametrize("lacking_count", [1, 36])
def test_members_that_lack_a_session_get_the_totals_of_the_others(lacking_count):
    network = SummationNetwork(72, session_count=3)
    lacking_id, *other_ids = network.session_ids
    sessions = [None, *(DecidedSession(network.sessions[key], network.reporters) for key in other_ids)]

    def start_other_sessions(component):
        component.finish_session(lacking_id)
        component.start_sessions(SLOT_NUMBER, sessions)
        for session_id in other_ids:
            network.complete_repair(session_id, component)

    for member in range(lacking_count):
        network.run_on_member(member, start_other_sessions)
    network.start_members(range(lacking_count, 72))
    network.check_totals(other_ids)
    assert network.sum_counter("summation_split_sessions") > 0


def test_bundle_is_served_until_its_last_session_finishes():
    network = SummationNetwork(20, session_count=2)
    first_id, last_id = network.session_ids
    network.start_members(range(1, 20))
    network.simulation.run_for(0.7)
    for member in range(1, 20):
        network.run_on_member(member, lambda component: component.finish_session(first_id))
    network.start_members([0])
    network.check_totals(timeout_seconds=0.5)
    network.run_on_member(1, lambda component: component.finish_session(last_id))
    component = network.get_engine(1).summation
    assert component._records == component._summations == component._manifests == {}


@pytest.mark.parametrize("is_split", [False, True])
def test_cheaters_cannot_split_a_bundle(is_split):
    network = SummationNetwork(100, session_count=2)
    frame = BundleStall(get_bundle_id(network.session_ids), is_split)
    network.start_members(has_shares=False)
    for cheater in cheaters.select_cheaters(network):
        network.get_engine(cheater).services.multicast_frame(set(range(100)) - {cheater}, frame)
    network.simulation.run_for(0.05)
    assert network.sum_counter("summation_split_sessions") == 0
    for sender in network.assignment.shards[1].holders[: 3 if is_split else 29]:
        network.get_engine(sender).services.multicast_frame(set(range(100)) - {sender}, frame)
    network.simulation.run_for(0.05)
    assert network.sum_counter("summation_split_sessions") == 2 * 100


def test_single_session_cannot_stall():
    network = SummationNetwork(9)
    network.get_engine(0).services.send_frame(1, BundleStall(network.session_ids[0], is_split=True))
    network.simulation.run_for(0.02)
    assert network.sum_counter("protocol_violations") == 1


def test_early_shares_of_bundles_are_bounded():
    network = SummationNetwork(20, session_count=8)
    shard = network.assignment.shards[0]
    sender, replica = shard.groups[0][:2]
    for index, size in enumerate([MAX_BUNDLE_BYTES + 4] + [MAX_BUNDLE_BYTES // 2] * 6):
        bundle_id = get_bundle_id(network.session_ids[index:])
        payload = Payload(bundle_id, Key(Kind.SUM_SHARE), shard.share_indexes[sender][0], bytes(size))
        network.get_engine(sender).services.send_frame(replica, SummationPayloads(SLOT_NUMBER, [payload]))
    network.simulation.run_for(0.02)
    records = network.get_engine(replica).summation._records.values()
    assert Counter(len(record.early_shares) for record in records)[1] == 2
    assert network.sum_counter("protocol_violations") == 1


def test_peer_whose_reply_waits_behind_its_upload_has_not_failed():
    network = SummationNetwork(
        9, session_count=40, lane_count=2000, resources=Resources(uplink_bits_per_second=20e6)
    )
    network.start_members()
    network.check_totals()
    assert network.sum_counter("summation_failed_groups") == 0


def test_sources_that_await_a_repair_are_replaced_before_any_round():
    network = SummationNetwork(300, session_count=16, lane_count=2000)
    waiting_holders = {holder for shard in network.assignment.shards for holder in shard.holders[::4]}
    network.start_members(waiting_holders, has_shares=False)
    network.start_members(set(range(300)) - waiting_holders)
    network.check_totals()
    assert network.sum_counter("summation_share_hedges") == 0


def test_silent_replica_is_replaced_before_any_round():
    network = SummationNetwork(300, session_count=4, lane_count=4000)
    network.install_cheaters({network.assignment.shards[1].groups[0][0]: cheaters.SilentReplica})
    network.start_members()
    network.check_totals(timeout_seconds=0.095)
    assert network.sum_counter("summation_payload_hedges") > 0


def test_replacements_of_incomplete_groups_are_distinct():
    network = SummationNetwork(400)
    groups = network.assignment.shards[1].groups
    reporters = network.reporters.difference(*groups[:4])
    topology = network.get_engine(groups[0][0]).summation.topology
    replicas = [topology.list_groups(Key(Kind.STATE, block=1), index, reporters)[0] for index in (0, 2, 4, 6)]
    assert sorted(map(sorted, replicas)) == sorted(map(sorted, groups[4:]))
