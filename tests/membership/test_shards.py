import random
from collections import Counter

import numpy as np
import pytest

from benchmarks.shards import (
    compute_shift_risk,
    count_indexes,
    create_assignment,
    estimate_availability,
    replace_member,
)
from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.parameters import GROUP_SIZE, PRIVACY_THRESHOLD, SHARE_COUNT, WRITE_QUORUM
from peermean.membership.graph import FAULT_BOUND, update_graph
from peermean.membership.identity import Identity
from peermean.membership.roster import create_local_roster
from peermean.membership.shard_selection import compute_shard_count, select_shards, update_shards


def assert_valid(assignment, neighbors):
    for shard in assignment.shards:
        assert len(shard.holders) == shard.count_share_indexes(shard.holders) == SHARE_COUNT
    for group in assignment.groups:
        assert len(set(group)) == GROUP_SIZE
        assert set.intersection(*(set(neighbors[member]) for member in group))
    for placement, row in zip(assignment.placements, neighbors, strict=True):
        shard_indexes = {placement.home_shard_index, placement.mask_shard_index}
        assert len(shard_indexes & set(range(len(assignment.shards)))) == 2
        assert sorted(placement.issuers) == list(row)


def list_shard_pairs(assignment):
    return [(placement.home_shard_index, placement.mask_shard_index) for placement in assignment.placements]


@pytest.mark.parametrize("has_outbound_only", [False, True])
@pytest.mark.parametrize(
    ("member_count", "degree"), [(9, 8), (12, 8), (20, 8), (40, 13), (200, 8), (900, 12)]
)
def test_two_cheaters_per_neighborhood_hold_at_most_16_indexes(member_count, degree, has_outbound_only):
    for seed in range(3):
        neighbors, _, assignment = create_assignment(member_count, seed, has_outbound_only, degree)
        assert_valid(assignment, neighbors)
        for shard in assignment.shards:
            cheaters = set()
            for holder, _ in Counter(shard.holders).most_common():
                rows = (neighbors[center] for center in neighbors[holder])
                if all(len(cheaters.intersection(row)) < FAULT_BOUND for row in rows):
                    cheaters.add(holder)
            assert 0 < shard.count_share_indexes(cheaters) <= PRIVACY_THRESHOLD


@pytest.mark.parametrize("has_outbound_only", [False, True])
@pytest.mark.parametrize(
    ("member_count", "absent_share", "min_share"),
    [*((count, 0.25, 0.99) for count in (9, 12, 16, 20, 40, 100, 1000)), (1000, 0.3, 0.95)],
)
def test_shards_keep_their_read_quorums(member_count, absent_share, min_share, has_outbound_only):
    shares = [
        estimate_availability(
            create_assignment(member_count, seed, has_outbound_only)[2], absent_share, seed
        )[0]
        for seed in range(8)
    ]
    assert np.mean(shares) >= min_share


@pytest.mark.parametrize("member_count", [9, 12, 20, 40, 200, 1000])
def test_outbound_only_member_reaches_a_write_quorum_directly(member_count):
    for seed in range(8):
        _, outbound_only, assignment = create_assignment(member_count, seed, has_outbound_only=True)
        for shard in assignment.shards:
            assert SHARE_COUNT - shard.count_share_indexes(outbound_only) >= WRITE_QUORUM


@pytest.mark.parametrize("seed", range(5))
def test_large_roster_is_balanced_and_resists_random_colluders(seed):
    _, _, assignment = create_assignment(900, seed)
    assert compute_shift_risk(assignment, 45) < 1e-4
    assert count_indexes(assignment).sum(axis=0).max() <= 2
    assert set(Counter(list_shard_pairs(assignment)).values()) == {900 // (6 * 5)}
    loads = Counter(placement.issuers[0] for placement in assignment.placements)
    assert max(loads.values()) == 2
    for member, placement in enumerate(assignment.placements):
        non_holders = set(placement.issuers).difference(assignment.get_home_shard(member).holders)
        assert placement.issuers[0] in non_holders or all(loads[issuer] == 2 for issuer in non_holders)


@pytest.mark.parametrize("member_count", [12, 40, 900])
def test_amendment_keeps_intact_groups_placements_and_issuers(member_count):
    neighbors, outbound_only, assignment = create_assignment(member_count, 0)
    for seed, member in enumerate(random.Random(0).sample(range(member_count), 10), start=1):
        previous = assignment
        neighbors, assignment = replace_member(neighbors, outbound_only, previous, member, seed)
        assert_valid(assignment, neighbors)
        for previous_group, group in zip(previous.groups, assignment.groups, strict=True):
            assert group == previous_group or member in previous_group or previous_group not in neighbors
        for index, (old, new) in enumerate(zip(previous.placements, assignment.placements, strict=True)):
            if index != member:
                assert (new.home_shard_index, new.mask_shard_index) == (
                    old.home_shard_index,
                    old.mask_shard_index,
                )
                assert new.issuers[0] == old.issuers[0] or old.issuers[0] not in set(neighbors[index]) - {
                    member
                }


@pytest.mark.parametrize(("previous_count", "member_count", "shard_count"), [(640, 800, 5), (800, 640, 4)])
def test_change_of_the_shard_count_rebalances_the_members(previous_count, member_count, shard_count):
    neighbors, _, previous = create_assignment(previous_count, 0)
    previous_indexes = [*range(previous_count - 640, previous_count), *[None] * (member_count - 640)]
    neighbors = update_graph(neighbors, previous_indexes, 1)
    assignment = update_shards(previous, previous_indexes, neighbors, set(), 1)
    assert_valid(assignment, neighbors)
    pairs = list_shard_pairs(assignment)
    assert Counter(home_index for home_index, _ in pairs) == dict.fromkeys(range(shard_count), 160)
    assert sum(map(tuple.__eq__, list_shard_pairs(previous)[-640:], pairs)) > 640 // 2


def test_shard_count_changes_only_when_it_is_a_whole_shard_off():
    assert [compute_shard_count(count) for count in (9, 719, 720, 900, 1000, 4000)] == [4, 4, 5, 6, 6, 25]
    assert [compute_shard_count(count, 5) for count in (640, 641, 959, 960)] == [4, 5, 5, 6]


def test_assignment_is_pinned_and_depends_on_the_seed():
    neighbors, outbound_only, assignment = create_assignment(200, 1, has_outbound_only=True, degree=10)
    assert compute_digest("test", assignment).hex()[:16] == "422d572d0a1ff55c"
    assert select_shards(neighbors, outbound_only, 2) != assignment


def test_roster_avoids_its_outbound_only_members():
    identities = [Identity.from_seed(f"member-{index}", bytes([index]) * 32) for index in range(40)]
    roster = create_local_roster(identities, [None] * 10 + ["localhost:7400"] * 30)
    assert_valid(roster.shard_assignment, roster.neighbors)
    counts = count_indexes(roster.shard_assignment)
    assert counts[:, :10].mean() < counts[:, 10:].mean() / 2
