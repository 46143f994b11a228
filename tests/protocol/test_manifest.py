"""The manifest's encoding and structural rules, and the privacy rule."""

import contextlib
import random

import msgspec
import numpy as np
import pytest

from peermean.membership.graph import generate_graph
from peermean.protocol.core.quorum import encode_bitmap
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.manifest.encoding import decode_manifest, encode_manifest
from peermean.protocol.manifest.model import AbsenceCause, Accusation, Retry, build_manifest
from peermean.protocol.manifest.planning import plan_manifest
from peermean.protocol.manifest.privacy_rule import prune_entries, satisfies_privacy_rule
from peermean.testing.placement import place_cheaters
from tests.protocol.agreement_harness import create_entry, create_members, get_dealing_digest

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 40
ABSENT, DEALER_ONLY = 0, 1


def run_to_completion(generator):
    while True:
        try:
            next(generator)
        except StopIteration as completion:
            return completion.value


@pytest.fixture(scope="module")
def roster():
    return create_members(MEMBER_COUNT)[1]


@pytest.fixture(scope="module")
def manifest(roster):
    entries = [create_entry(roster, member, [ABSENT], member == 2) for member in range(2, MEMBER_COUNT)]
    return run_to_completion(
        plan_manifest(roster, bytes(32), 5, entries, [], {ABSENT: AbsenceCause.UNRESPONSIVE})
    )


def encode_members(members):
    return encode_bitmap(np.isin(range(MEMBER_COUNT), members))


@pytest.mark.parametrize("seed", range(10))
def test_decoded_manifest_reproduces_random_entries(roster, manifest, seed):
    generator = random.Random(seed)
    entries = {}
    for member in {*manifest.lane_mask_issuers, *generator.sample(range(MEMBER_COUNT), 30)}:
        used_dealings = tuple(
            generator.choice([b"", *(get_dealing_digest(issuer, variant) for variant in (0, 0, 0, 1, 2))])
            for issuer in roster.mask_issuers[member]
        )
        entry = create_entry(roster, member, is_empty=generator.random() < 0.2)
        entries[member] = msgspec.structs.replace(entry, used_dealings=used_dealings)
    built = build_manifest(roster, entries.values(), manifest.lane_mask_issuers)
    decoded = decode_manifest(roster, encode_manifest(built))
    assert decoded.digest == built.digest
    for user in range(MEMBER_COUNT):
        assert decoded.get_entry(user) == entries.get(user)
        for slot, issuer in enumerate(roster.mask_issuers[user]):
            for digest in (get_dealing_digest(issuer, variant) for variant in range(3)):
                is_used = user in entries and entries[user].used_dealings[slot] == digest
                is_listed = digest in decoded.get_dealing_digests(issuer)
                assert (is_listed and decoded.count_mask_uses(issuer, digest, user)) == is_used


def test_dealers_are_the_entries_and_the_issuers_of_used_masks(manifest):
    assert np.flatnonzero(~manifest.dealer_mask).tolist() == [ABSENT]
    assert manifest.list_counted() == list(range(3, MEMBER_COUNT))
    assert satisfies_privacy_rule(manifest, secret_seed=bytes(32))


@pytest.mark.parametrize(
    ("changes", "violation"),
    [
        ({"coordinator": MEMBER_COUNT}, "coordinator"),
        ({"dealers": b""}, "not a bitmap"),
        ({"dealers": encode_members(range(3, MEMBER_COUNT))}, "an entry has no dealing"),
        ({"empty_sessions": ((ABSENT, b"\1"),)}, "bitmap has no entry"),
        ({"empty_sessions": ((5, b"\1"), (5, b"\2"))}, "empty_sessions is unsorted"),
        ({"empty_sessions": ((5, b""),)}, "bitmap is empty"),
        ({"empty_sessions": ((5, b"\1\0"),)}, "not a bitmap"),
        ({"empty_sessions": ((5, b"\1" * 17),)}, "not a bitmap"),
        ({"pruned_members": encode_members([5])}, "omitted member has an entry"),
        ({"dealing_digests": b""}, "dealing_digests"),
        ({"used_masks": bytes(38 * 16) + b"\1"}, "used_masks is too long"),
        ({"used_masks": b"\1\0"}, "used_masks has trailing zeros"),
        ({"used_masks": b"\1" * 8 * 38}, "used mask has no dealing"),
        ({"used_masks": b""}, "neither entry nor user"),
        ({"extra_dealings": ((5, bytes(32)),)}, "neither entry nor user"),
        ({"extra_dealings": ((5, get_dealing_digest(5)),)}, "listed twice"),
        ({"extra_dealings": ((-1, bytes(32)),)}, "not a dealer"),
        ({"lane_mask_issuers": (5, 5, 6)}, "number of lane-mask issuers"),
        ({"lane_mask_issuers": (DEALER_ONLY, 5, 6)}, "issuer has no entry"),
        ({"accusations": (Accusation(5, ()),)}, "accused has an entry"),
        ({"absences": ((5, AbsenceCause.TIMED_OUT),)}, "absentee has an entry"),
        ({"absences": ((ABSENT, AbsenceCause.TIMED_OUT),) * 2}, "absences is unsorted"),
        ({"retry": Retry(0)}, "other columns"),
    ],
)
def test_each_structural_rule_is_enforced(roster, manifest, changes, violation):
    with pytest.raises(ProtocolViolationError, match=violation):
        decode_manifest(roster, msgspec.msgpack.encode(msgspec.structs.replace(manifest.columns, **changes)))


def test_lane_mask_issuers_need_a_common_neighbor(roster, manifest):
    shares_neighbor = {member for center in roster.neighbors[5] for member in roster.neighbors[center]}
    distant_member = max(set(range(MEMBER_COUNT)) - shares_neighbor)
    columns = msgspec.structs.replace(manifest.columns, lane_mask_issuers=(5, 6, distant_member))
    with pytest.raises(ProtocolViolationError, match="no common neighbor"):
        decode_manifest(roster, msgspec.msgpack.encode(columns))


def test_mutated_manifest_is_rejected_or_fully_readable(roster, manifest):
    generator = random.Random(0)
    for _ in range(3000):
        data = bytearray(encode_manifest(manifest))
        offset = generator.choice([generator.randrange(40), generator.randrange(len(data))])
        data[offset : offset + generator.randrange(3)] = generator.randbytes(generator.randrange(3))
        with contextlib.suppress(ProtocolViolationError):
            decoded = decode_manifest(roster, bytes(data))
            assert len(decoded.list_counted()) + len(decoded.get_exclusions()) == MEMBER_COUNT
            assert all(decoded.get_entry(member).member == member for member in decoded.list_counted())


@pytest.mark.parametrize("seed", range(10))
def test_pruned_graph_keeps_honest_members_connected(seed):
    neighbors = generate_graph(150, 8, seed)
    neighbor_array, generator = np.array(neighbors, dtype=np.int32), np.random.default_rng(seed)
    edge_mask = generator.random(neighbor_array.shape) > 0.2
    kept = run_to_completion(prune_entries(neighbor_array, generator.random(150) > 0.12, edge_mask))
    adjacency = np.zeros((150, 150))
    adjacency[np.arange(150)[:, None], neighbor_array] = edge_mask
    adjacency = np.maximum(adjacency, adjacency.T)

    def compute_connectivity(vertex_mask):
        block = adjacency[np.ix_(vertex_mask, vertex_mask)]
        return np.linalg.eigvalsh(np.diag(block.sum(axis=1)) - block)[1]

    assert compute_connectivity(kept) > 2
    assert compute_connectivity(kept & ~np.isin(range(150), place_cheaters(neighbors, None, seed))) > 1e-6
