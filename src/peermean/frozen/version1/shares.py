"""Opens values of version 1 dealings from shares. Invalid evidence raises ValueError or LookupError.

A dealing has one item for the masked input (0), one per mask (1 to degree), and may have a lane mask. An
item is a vector of polynomials of degree F. The neighbor at offset k holds point k + 1. A mask's secret is at
its holder's point, and the other secrets are at 0. A share that matches its hash and its fingerprint lies on
the polynomials of the dealing's honest holders.
"""

from functools import reduce

import numpy as np
from blake3 import blake3

from peermean.crypto.batch_hashing import DIGEST_WORD_COUNT, hash_rows
from peermean.crypto.field import (
    FieldVector,
    add_vectors,
    compute_inner_products,
    decode_vector,
    encode_vector,
    expand_seed,
    subtract_vectors,
)
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.frozen.statistics.layout import BLINDING_GROUP, Layout
from peermean.frozen.statistics.spec import BooleanArray
from peermean.frozen.version1.manifest import Manifest
from peermean.frozen.version1.secret_sharing import interpolate_share
from peermean.frozen.version1.structures import DealingHeader, GroupProof, VertexShares

_SEED_SIZE = 32
_SHARE_THRESHOLD = 3
_SALT_WORD_COUNT = 4
_LEAF_NODE_DEPTH = 255


def require_condition(condition: object, violation: str) -> None:
    if not condition:
        raise ValueError(violation)


def _hash_payload(payload: bytes) -> bytes:
    return blake3(payload, key=compute_digest("share")).digest()


def _interpolate_secret(shares: dict[int, FieldVector], point: int) -> FieldVector:
    require_condition(point in shares or len(shares) == _SHARE_THRESHOLD, "an item has too few shares")
    return interpolate_share(shares, point)


class ShareOpener:
    def __init__(self, session_id: bytes, layout: Layout, manifest: Manifest) -> None:
        self._session_id, self._layout, self._manifest = session_id, layout, manifest
        self._degree = manifest.roster.policy.degree
        self._lane_item = self._degree + 1
        # A dealt lane mask has each group's blinding elements and values, and then the layout's blinding.
        groups = layout.position_groups.astype(np.int64)
        groups[groups == BLINDING_GROUP] = layout.group_count
        self._positions = np.argsort(groups, kind="stable")[np.count_nonzero(groups < 0) :]
        groups = groups[self._positions]
        blinding_counts = FINGERPRINT_LENGTH * np.minimum(groups + 1, layout.group_count)
        self._value_indexes = np.arange(len(groups)) + blinding_counts
        self._lane_mask_length = len(groups) + FINGERPRINT_LENGTH * layout.group_count
        sizes = np.bincount(groups, minlength=layout.group_count + 1)[:-1] + FINGERPRINT_LENGTH
        self._is_element = np.arange(sizes.max()) < sizes[:, np.newaxis]
        """One zero-padded row per group."""

    def open_vertex(self, vertex: int, evidence: VertexShares) -> FieldVector:
        """Return the summand of `vertex`.

        The dealing of its entry adds the masked input, the unused masks and a lane mask that was not chosen,
        and subtracts the received masks that it does not use. Any other dealing subtracts its used masks.
        """
        manifest, neighbors = self._manifest, self._manifest.roster.neighbors[vertex]
        dealings = {digest: (header, shares) for digest, header, shares in evidence.dealings}
        added, subtracted = [np.zeros(self._layout.length, np.uint32)], []
        for ordinal, digest in enumerate(manifest.dealing_digests[vertex], start=1):
            header, shares = dealings[digest]
            challenge_seed = self._verify_header(vertex, header, digest)
            has_entry = ordinal == 1 and vertex in manifest.entries
            is_used = [manifest.get_used_ordinal(user, vertex) == ordinal for user in neighbors]
            items = [offset + 1 for offset in range(self._degree) if is_used[offset] != has_entry]
            if not has_entry:
                subtracted += [self._open_item(header, challenge_seed, item, shares) for item in items]
                continue
            if header.commitment.lane_roots and vertex not in manifest.columns.lane_mask_issuers:
                items.append(self._lane_item)
            added += [self._open_item(header, challenge_seed, item, shares) for item in (0, *items)]
            masks = zip(neighbors, header.commitment.received_masks, strict=True)
            hashes = [
                mask[1] for issuer, mask in masks if mask and not manifest.get_used_ordinal(vertex, issuer)
            ]
            for seed, seed_hash in zip(evidence.disclosed_seeds, hashes, strict=True):
                require_condition(_hash_payload(seed) == seed_hash, "a seed does not match its hash")
                subtracted.append(expand_seed(seed, self._layout.length))
        return reduce(subtract_vectors, subtracted, reduce(add_vectors, added))

    def open_groups(self, issuer: int, proof: GroupProof, groups: BooleanArray) -> FieldVector:
        """Return the lane mask of `issuer` at the layout's positions. Only those of `groups` are valid."""
        header = proof.header
        challenge_seed = self._verify_header(issuer, header, self._manifest.dealing_digests[issuer][0])
        table_digest = compute_digest("lane table", proof.lane_table)
        require_condition(table_digest == header.lane_table_digest, "a lane table does not match its digest")
        is_opened = self._is_element & groups[:, np.newaxis]
        weights_seed = compute_digest("group challenge", challenge_seed)
        weights = expand_seed(weights_seed, FINGERPRINT_LENGTH * is_opened.shape[1])
        weights = weights.reshape(FINGERPRINT_LENGTH, -1)
        weights[:, :FINGERPRINT_LENGTH] = np.eye(FINGERPRINT_LENGTH, dtype=np.uint32)
        table = decode_vector(proof.lane_table, _SHARE_THRESHOLD * len(groups) * FINGERPRINT_LENGTH)
        opened_count, shares = int(groups.sum()), {}
        for point, elements, salts, other_leaves in proof.shares:
            require_condition(0 <= point <= self._degree, f"a lane mask has no share {point}")
            rows = np.zeros(is_opened.shape, np.uint32)
            rows[is_opened] = decode_vector(elements, int(is_opened.sum()))
            leaves = np.empty((len(groups), DIGEST_WORD_COUNT), "<u4")
            salt_rows = np.frombuffer(salts, "<u4").reshape(opened_count, _SALT_WORD_COUNT)
            leaves[groups] = hash_rows(salt_rows, rows[groups], _LEAF_NODE_DEPTH)
            leaves[~groups] = np.frombuffer(other_leaves, "<u4").reshape(-1, DIGEST_WORD_COUNT)
            root = compute_digest("group leaves", leaves.tobytes())
            require_condition(root == header.commitment.lane_roots[point], "a share does not match its root")
            expected = self._evaluate_table(table, self._lane_item, point).reshape(len(groups), -1)[groups]
            is_consistent = np.array_equal(compute_inner_products(rows[groups], weights), expected)
            require_condition(is_consistent, "a group does not match its fingerprint")
            shares[point] = rows[self._is_element]
        return self._scatter_lane_mask(np.resize(_interpolate_secret(shares, 0), self._lane_mask_length))

    def _verify_header(self, dealer: int, header: DealingHeader, expected_digest: bytes) -> bytes:
        """Return the challenge seed. The digest is certified, so a header that matches it is well formed."""
        prefix, commitment = (self._session_id, dealer), header.commitment
        issued = commitment.share_hashes[1:], commitment.lane_roots
        challenge_seed = compute_digest("dealing challenge", *prefix, commitment)
        body = challenge_seed, header.fingerprints, header.lane_table_digest, header.binding_fingerprints
        table = np.frombuffer(header.binding_fingerprints, "<u4").reshape(-1, FINGERPRINT_LENGTH)
        secret_rows = encode_vector(table[::_SHARE_THRESHOLD])
        excerpt = compute_digest("dealing body", *body), header.binding_seeds, secret_rows
        digest = compute_digest(
            "dealing", *prefix, compute_digest("issuer commitment", *prefix, *issued), excerpt
        )
        require_condition(digest == expected_digest, f"a header of member {dealer} is not in the manifest")
        return challenge_seed

    def _open_item(
        self, header: DealingHeader, challenge_seed: bytes, item: int, shares: list[tuple[int, int, bytes]]
    ) -> FieldVector:
        challenge = self._layout.circuit.create_challenge(challenge_seed)
        table = np.frombuffer(header.fingerprints, "<u4").reshape(-1, _SHARE_THRESHOLD * FINGERPRINT_LENGTH)
        length = self._lane_mask_length if item == self._lane_item else self._layout.length
        vectors = {}
        for _, point, payload in (share for share in shares if share[0] == item):
            require_condition(0 <= point <= self._degree, f"item {item} has no share {point}")
            share_hash = header.commitment.share_hashes[item][point * DIGEST_SIZE :][:DIGEST_SIZE]
            require_condition(_hash_payload(payload) == share_hash, "a share does not match its hash")
            vector = (expand_seed if len(payload) == _SEED_SIZE else decode_vector)(payload, length)
            vectors[point] = self._scatter_lane_mask(vector) if item == self._lane_item else vector
            expected = self._evaluate_table(table[item], item, point)
            is_consistent = np.array_equal(challenge.compute_fingerprint(vectors[point]), expected)
            require_condition(is_consistent, "a share does not match its fingerprint")
        return _interpolate_secret(vectors, item % self._lane_item)

    def _evaluate_table(self, table: FieldVector, item: int, point: int) -> FieldVector:
        """`table` has the fingerprints at the point of the secret of `item` and at the next F points."""
        secret_point = item % self._lane_item
        points = secret_point, *((secret_point + offset) % self._degree + 1 for offset in range(2))
        return interpolate_share(dict(zip(points, table.reshape(len(points), -1), strict=True)), point)

    def _scatter_lane_mask(self, dealt_vector: FieldVector) -> FieldVector:
        mask = np.zeros(self._layout.length, np.uint32)
        mask[self._positions] = dealt_vector[self._value_indexes]
        return mask
