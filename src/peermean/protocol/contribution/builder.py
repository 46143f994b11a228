"""Computes a member's own dealing.

All seeds derive from one master seed. Shares are computed once for their hashes and again when they are sent,
so that a session that waits for a neighbor holds two vectors instead of about 70.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from peermean.crypto.field import FieldVector, encode_vector, subtract_vectors, sum_vectors
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.secret_sharing import interpolate_shares
from peermean.protocol.contribution.headers import (
    compute_challenge_seed,
    compute_issuer_commitment,
    compute_lane_table_digest,
)
from peermean.protocol.contribution.items import (
    INPUT_ITEM,
    TABLE_POINTS,
    encode_table,
    expand_payload,
    get_secret_point,
    get_seeded_points,
    hash_payload,
)
from peermean.protocol.contribution.lane_masks import compute_group_fingerprints
from peermean.protocol.contribution.messages import Binding, Commitment, DealingHeader, ReceivedMask
from peermean.protocol.contribution.scheme import Scheme


@dataclass(frozen=True)
class OfferedMask:
    issuer_commitment: bytes
    seed: bytes


@dataclass(frozen=True)
class Sharing:
    """One item's dealt vectors and payloads by point. A mask has no point 0."""

    vectors: dict[int, FieldVector]
    payloads: dict[int, bytes]


@dataclass(frozen=True)
class CompleteDealing:
    header: DealingHeader
    lane_table: bytes
    sharings: list[Sharing]

    def get_payloads(self, point: int) -> tuple[bytes, ...]:
        return tuple(sharing.payloads[point] for sharing in self.sharings)


def derive_seed(master_seed: bytes, item: int, point: int) -> bytes:
    return compute_digest("share seed", master_seed, item, point)


class DealingBuilder:
    """Call `commit_masks`, `commit_input` and `complete_dealing`, once each and in that order."""

    def __init__(self, scheme: Scheme, dealer: int, master_seed: bytes, has_lane_mask: bool) -> None:
        self.scheme = scheme
        self.dealer = dealer
        self.master_seed = master_seed
        self.item_count = scheme.lane_item + has_lane_mask
        self.masked_input: FieldVector = np.zeros(scheme.layout.length, dtype=np.uint32)
        self._mask_hashes: tuple[bytes, ...] = ()
        self._lane_roots: tuple[bytes, ...] = ()

    def commit_masks(self) -> bytes:
        """Subtract the own masks from `masked_input`, and return the issuer commitment."""
        for item in range(1, self.item_count):
            sharing = self.compute_sharing(item)
            self._mask_hashes += (self.hash_sharing(sharing),)
            mask = self.scheme.scatter_item(item, sharing.vectors[get_secret_point(item, self.scheme.degree)])
            self.masked_input = subtract_vectors(self.masked_input, mask)
            if item == self.scheme.lane_item:
                self._lane_roots = self.compute_lane_roots(sharing)
        return compute_issuer_commitment(
            self.scheme.session_id, self.dealer, self._mask_hashes, self._lane_roots
        )

    def commit_input(
        self,
        input_vector: FieldVector,
        proof_commitment: bytes,
        is_empty: bool,
        offers: Sequence[OfferedMask | None],
    ) -> Commitment:
        """Add `input_vector` and the offered masks to `masked_input`."""
        masks = [expand_payload(offer.seed, len(input_vector)) for offer in offers if offer is not None]
        self.masked_input = sum_vectors([self.masked_input, input_vector, *masks])
        received_masks = tuple(
            None if offer is None else ReceivedMask(offer.issuer_commitment, hash_payload(offer.seed))
            for offer in offers
        )
        share_hashes = (self.hash_sharing(self.compute_sharing(INPUT_ITEM)), *self._mask_hashes)
        return Commitment(share_hashes, self._lane_roots, proof_commitment, is_empty, received_masks)

    def complete_dealing(self, commitment: Commitment, user_seeds: Sequence[bytes | None]) -> CompleteDealing:
        """Fingerprint every item under the own challenge, and each mask under its entry in `user_seeds`."""
        sharings = [self.compute_sharing(item) for item in range(self.item_count)]
        challenge_seed = compute_challenge_seed(self.scheme.session_id, self.dealer, commitment)
        challenge = self.scheme.create_challenge(challenge_seed)
        fingerprints = encode_table(
            challenge.compute_fingerprint(self.scheme.scatter_item(item, sharing.vectors[point]))
            for point in TABLE_POINTS
            for item, sharing in enumerate(sharings)
        )
        bindings = tuple(
            None if user_seed is None else self.bind_mask(sharings[item], user_seed)
            for item, user_seed in enumerate(user_seeds, start=1)
        )
        lane_table = self.compute_lane_table(sharings[-1], challenge_seed) if self._lane_roots else b""
        header = DealingHeader(commitment, fingerprints, compute_lane_table_digest(lane_table), bindings)
        return CompleteDealing(header, lane_table, sharings)

    def compute_sharing(self, item: int) -> Sharing:
        degree = self.scheme.degree
        seeds = {
            point: derive_seed(self.master_seed, item, point) for point in get_seeded_points(item, degree)
        }
        basis = {point: self.scheme.expand_item(item, seed) for point, seed in seeds.items()}
        if item == INPUT_ITEM:
            basis[0] = self.masked_input
        points = range(0 if 0 in basis else 1, degree + 1)
        vectors = interpolate_shares(basis, points)
        return Sharing(
            vectors, {point: seeds.get(point) or encode_vector(vectors[point]) for point in points}
        )

    def hash_sharing(self, sharing: Sharing) -> bytes:
        hashes = b"".join(hash_payload(payload) for payload in sharing.payloads.values())
        return hashes if 0 in sharing.payloads else bytes(DIGEST_SIZE) + hashes

    def bind_mask(self, sharing: Sharing, user_seed: bytes) -> Binding:
        challenge = self.scheme.create_challenge(user_seed)
        rows = (challenge.compute_fingerprint(sharing.vectors[point]) for point in TABLE_POINTS)
        return Binding(user_seed, encode_table(rows))

    def compute_lane_roots(self, sharing: Sharing) -> tuple[bytes, ...]:
        geometry = self.scheme.lane_geometry
        return tuple(
            geometry.compute_payload_root(payload, geometry.build_rows(sharing.vectors[point]))
            for point, payload in sharing.payloads.items()
        )

    def compute_lane_table(self, sharing: Sharing, challenge_seed: bytes) -> bytes:
        geometry = self.scheme.lane_geometry
        return encode_table(
            compute_group_fingerprints(challenge_seed, geometry.build_rows(sharing.vectors[point]))
            for point in TABLE_POINTS
        )
