"""The placements of light members, and the records that the reader of a certified roster does not check."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.membership.graph import generate_graph
from peermean.membership.placements import LIGHT_SEED_SIZE, Placements
from peermean.membership.roster import create_local_roster, verify_document
from peermean.membership.shard_selection import select_shards
from peermean.membership.shards import Placement
from tests.membership.test_amendments import FIRST, IDENTITIES, LIGHT, amend

FULL_COUNT, LIGHT_COUNT = 1000, 9000
SEEDS = random.Random(1).randbytes(LIGHT_SEED_SIZE * LIGHT_COUNT)
ASSIGNMENT = select_shards(generate_graph(FULL_COUNT, 8, 1), set(), 1)


def generate_words(state, count):
    """SplitMix64, in plain integers."""
    for _ in range(count):
        word = state = (state + 0x9E3779B97F4A7C15) % 2**64
        word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        word = (word ^ word >> 27) * 0x94D049BB133111EB % 2**64
        yield word ^ word >> 31


def place_member(seed):
    group_word, *words = generate_words(int.from_bytes(seed, "little"), 9 + len(ASSIGNMENT.shards))
    home_index, mask_index, issuer_index, *_ = sorted(
        range(len(ASSIGNMENT.shards)), key=words[8:].__getitem__
    )
    group = ASSIGNMENT.shards[issuer_index].groups[group_word % 8]
    return Placement(
        home_index, mask_index, tuple(issuer for _, issuer in sorted(zip(words, group, strict=False)))
    )


def test_placements_equal_a_plain_derivation():
    placements = Placements(ASSIGNMENT, SEEDS)
    seeds = [SEEDS[start : start + LIGHT_SEED_SIZE] for start in range(0, len(SEEDS), LIGHT_SEED_SIZE)]
    expected = [*ASSIGNMENT.placements, *map(place_member, seeds)]
    assert list(placements) == expected
    assert placements.shard_indexes.T.tolist() == [
        [item.home_shard_index, item.mask_shard_index] for item in expected
    ]
    with pytest.raises(IndexError):
        placements[FULL_COUNT + LIGHT_COUNT]


def test_light_members_spread_over_the_pairs_of_shards_and_the_first_issuers():
    light = list(Placements(ASSIGNMENT, SEEDS))[FULL_COUNT:]
    pair_counts = Counter((item.home_shard_index, item.mask_shard_index) for item in light)
    assert len(pair_counts) == 6 * 5
    assert max(pair_counts.values()) < 1.3 * LIGHT_COUNT / len(pair_counts)
    issuer_counts = Counter(item.issuers[0] for item in light)
    assert issuer_counts.keys() == {holder for shard in ASSIGNMENT.shards for holder in shard.holders}


def test_added_shard_takes_light_members_and_moves_no_other():
    larger = replace(ASSIGNMENT, shards=(*ASSIGNMENT.shards, ASSIGNMENT.shards[0]))
    old, new = (Placements(item, SEEDS).shard_indexes[0] for item in (ASSIGNMENT, larger))
    assert set(new[old != new]) == {len(ASSIGNMENT.shards)}


@pytest.mark.parametrize("is_decided", [False, True])
def test_certificate_exposes_an_altered_light_record(is_decided):
    identities = list(IDENTITIES.values())
    roster = (
        amend(FIRST, added=LIGHT)
        if is_decided
        else create_local_roster(identities[:12], [None, *["host:1"] * 11], light_identities=identities[12:])
    )
    verify_document(roster.document)
    first, *others = roster.light_members
    extension = replace(
        roster.draft.extension, light_members=(replace(first, exchange_key=bytes(32)), *others)
    )
    with pytest.raises(
        InvalidInputError, match="names another roster" if is_decided else "approval_signature"
    ):
        verify_document(replace(roster.document, draft=replace(roster.draft, extension=extension)))
