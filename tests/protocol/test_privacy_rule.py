"""The closure of a ring root, and the rule for guests."""

import random

import msgspec
import numpy as np
import pytest
from scipy.sparse.csgraph import connected_components

from peermean.protocol.core.certificates import Entry
from peermean.protocol.core.dealers import create_guest_id, get_holders
from peermean.protocol.core.quorum import encode_bitmap
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.manifest.encoding import decode_manifest, encode_manifest
from peermean.protocol.manifest.model import Manifest, build_manifest
from peermean.protocol.manifest.planning import plan_manifest
from peermean.protocol.manifest.privacy_rule import satisfies_privacy_rule
from peermean.testing.placement import place_cheaters
from tests.protocol.agreement_harness import create_entry, create_members, get_dealing_digest
from tests.protocol.test_manifest import run_to_completion

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 200
MEMBERS = range(MEMBER_COUNT)
ROSTER = create_members(MEMBER_COUNT)[1]
ISSUERS, USERS = ROSTER.ring.links[0]
ROOT = [*ISSUERS[:3], *USERS[:3]]


def list_entries(absent=(), removed_edges=()):
    removed_edges = {frozenset(edge) for edge in removed_edges}
    return [
        create_entry(
            ROSTER, member, {*absent, *(peer for edge in removed_edges if member in edge for peer in edge)}
        )
        for member in MEMBERS
        if member not in absent
    ]


def is_private(entries, root=ROOT):
    columns = build_manifest(ROSTER, entries, ()).columns
    columns = msgspec.structs.replace(columns, root=encode_bitmap(np.isin(MEMBERS, root)))
    return satisfies_privacy_rule(Manifest(ROSTER, columns), bytes(32))


def plan_entries(entries):
    return run_to_completion(plan_manifest(ROSTER, bytes(32), 0, entries, [], {}))


def list_peers(member):
    return {*ROSTER.mask_issuers[member], *ROSTER.mask_users[member]}


def test_root_needs_all_nine_edges_and_no_other_member():
    assert is_private(list_entries())
    assert not is_private(list_entries(removed_edges=[(ISSUERS[0], USERS[0])]))
    assert not is_private(list_entries(), [*ROOT, USERS[3]])
    assert not is_private(list_entries(), ROOT[1:])


def test_member_needs_three_edges_in_one_group():
    victim = USERS[-1]
    neighbors = set(ROSTER.neighbors[victim])
    groups = [neighbors, *map(set, ROSTER.ring.issuer_groups[victim] + ROSTER.ring.user_groups[victim])]
    assert len(groups) == 5
    exclusive_peers = [
        sorted(peer for peer in group if sum(peer in other for other in groups) == 1) for group in groups
    ]

    def is_accepted(peers):
        return is_private(
            list_entries(removed_edges=[(victim, peer) for peer in list_peers(victim) - set(peers)])
        )

    assert all(is_accepted(peers[:3]) for peers in exclusive_peers)
    assert not is_accepted([peer for peers in exclusive_peers for peer in peers[:2]])


@pytest.mark.parametrize("has_entry", [True, False])
def test_mask_of_a_dealing_without_an_entry_is_no_edge(has_entry):
    victim = next(member for member in MEMBERS if len(list_peers(member)) == 8)
    issuer, *other_issuers = ROSTER.neighbors[victim]
    entries = list_entries(removed_edges=[(victim, peer) for peer in (issuer, *other_issuers[2:])])
    used_dealings = entries[victim].used_dealings[1:]

    def use_dealing(variant):
        digests = (get_dealing_digest(issuer, variant), *used_dealings)
        entries[victim] = msgspec.structs.replace(entries[victim], used_dealings=digests)
        return entries

    assert is_private(use_dealing(0))
    if has_entry:
        assert not is_private(use_dealing(1))
    else:
        del entries[issuer]
        assert not is_private(entries)
        manifest = plan_entries(entries)
        assert manifest.pruned_mask[victim]
        assert satisfies_privacy_rule(manifest, bytes(32))


@pytest.mark.parametrize("seed", range(10))
def test_planned_manifest_connects_the_honest_members_under_every_sampled_coalition(seed):
    generator = random.Random(seed)
    edges = [(member, peer) for member in MEMBERS for peer in ROSTER.mask_issuers[member]]
    entries = list_entries(generator.sample(MEMBERS, 55), generator.sample(edges, 150))
    manifest = decode_manifest(ROSTER, encode_manifest(plan_entries(entries)))
    assert satisfies_privacy_rule(manifest, bytes(32))
    adjacency = np.zeros((MEMBER_COUNT, MEMBER_COUNT), np.bool_)
    adjacency[np.arange(MEMBER_COUNT)[:, None], ROSTER.mask_issuer_array] = manifest.used_masks == 1
    for coalition_seed in range(10):
        is_honest = manifest.entry_mask & ~np.isin(
            MEMBERS, place_cheaters(ROSTER.neighbors, None, coalition_seed)
        )
        assert connected_components(adjacency[np.ix_(is_honest, is_honest)], directed=False)[0] == 1


def test_member_without_a_dealing_neighbor_is_kept_through_its_ring_masks():
    member = USERS[-1]
    assert plan_entries(list_entries(absent=ROSTER.neighbors[member])).entry_mask[member]


def test_closure_passes_a_ring_group_without_entries():
    (first, second), (_, third) = ROSTER.ring.links[:2]
    entries = list_entries(absent=set(MEMBERS) - {*first, *third})
    assert is_private(entries, [*first[:3], *third[:3]])
    assert set(second).isdisjoint(entry.member for entry in entries)


def test_manifest_needs_a_quorum_of_entries():
    entries = list_entries()[: ROSTER.quorum - 1]
    with pytest.raises(ProtocolViolationError, match="fewer than a quorum"):
        decode_manifest(ROSTER, encode_manifest(build_manifest(ROSTER, entries, ())))


def test_padding_of_used_masks_is_zero():
    columns = plan_entries(list_entries()).columns
    forged = msgspec.structs.replace(
        columns,
        used_masks=b"\1" * ROSTER.mask_issuer_array.shape[1] * int.from_bytes(columns.entries).bit_count(),
    )
    with pytest.raises(ProtocolViolationError, match="padding"):
        decode_manifest(ROSTER, msgspec.msgpack.encode(forged))


GUEST = 100
PARENT, *OTHER_NEIGHBORS = ROSTER.neighbors[GUEST]
GUEST_ID = create_guest_id(ROSTER, GUEST, PARENT, b"\7")


def create_guest_entry(mask_count=3):
    digests = [get_dealing_digest(issuer) for issuer in get_holders(ROSTER, GUEST_ID)]
    return Entry(
        GUEST_ID,
        get_dealing_digest(GUEST_ID),
        b"",
        (*digests[:mask_count], *[b""] * (7 - mask_count)),
        bytes(7),
    )


@pytest.fixture(scope="module")
def guest_manifest():
    return plan_entries([*list_entries([GUEST, *OTHER_NEIGHBORS[:4]]), create_guest_entry()])


def test_guest_counts_toward_the_quorum():
    absent = {GUEST, *OTHER_NEIGHBORS[:4]}
    candidates = [member for member in MEMBERS if member not in {PARENT, *absent, *ROSTER.neighbors[PARENT]}]
    candidates.sort(key=lambda member: member in ROSTER.ring.user_groups)
    entries = list_entries(absent.union(candidates[: MEMBER_COUNT - len(absent) - ROSTER.quorum + 1]))
    assert plan_entries(entries).is_retry
    manifest = decode_manifest(ROSTER, encode_manifest(plan_entries([*entries, create_guest_entry(7)])))
    assert len(manifest.list_counted()) == ROSTER.quorum


def test_guest_is_counted_at_the_vertex_of_its_parent(guest_manifest):
    manifest = decode_manifest(ROSTER, encode_manifest(guest_manifest))
    assert manifest.get_entry(GUEST_ID) == create_guest_entry()
    assert manifest.list_dealers(PARENT) == (PARENT, GUEST_ID)
    assert sorted(manifest.get_exclusions()) == OTHER_NEIGHBORS[:4]


@pytest.mark.parametrize(
    ("absent", "mask_count", "violation"),
    [
        (OTHER_NEIGHBORS[:4], 3, "also has an entry"),
        ([GUEST, *OTHER_NEIGHBORS[:4]], 2, "too few masks"),
        ([GUEST, get_holders(ROSTER, GUEST_ID)[0], *OTHER_NEIGHBORS[:4]], 3, "too few masks"),
    ],
)
def test_guest_that_breaks_the_rule_is_neither_planned_nor_accepted(absent, mask_count, violation):
    entries = [*list_entries(absent), create_guest_entry(mask_count)]
    planned = plan_entries(entries)
    assert not planned.guests
    forged = build_manifest(ROSTER, entries, planned.lane_mask_issuers)
    with pytest.raises(ProtocolViolationError, match=violation):
        decode_manifest(ROSTER, encode_manifest(forged))


@pytest.mark.parametrize(
    ("changes", "count", "violation"),
    [
        ({}, 2, "a member twice"),
        ({"guest_id": GUEST}, 1, "not its neighbor"),
        ({"guest_id": create_guest_id(ROSTER, GUEST, GUEST, b"")}, 1, "not its neighbor"),
        ({"used_masks": b"\1" * 8}, 1, "wrong length"),
        ({"spare_indexes": bytes(6)}, 1, "wrong length"),
        ({"used_masks": b"\2" * 7}, 1, "used mask has no dealing"),
        ({"empty_sessions": b"\1\0"}, 1, "not a bitmap"),
    ],
)
def test_malformed_guest_is_rejected(guest_manifest, changes, count, violation):
    guest = msgspec.structs.replace(guest_manifest.guests[GUEST_ID], **changes)
    columns = msgspec.structs.replace(guest_manifest.columns, guests=(guest,) * count)
    with pytest.raises(ProtocolViolationError, match=violation):
        decode_manifest(ROSTER, msgspec.msgpack.encode(columns))
