"""Computes a member's own dealing.

All seeds derive from one master seed. Shares are computed once for their hashes and again when they are sent,
so that a session that waits for a neighbor holds one vector instead of about 70.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from blake3 import blake3

from peermean.crypto.field import (
    ELEMENT_SIZE,
    FieldMatrix,
    FieldVector,
    encode_vector,
    expand_seed,
    multiply_matrices,
    subtract_vectors,
    sum_vectors,
)
from peermean.crypto.secret_sharing import compute_weight_matrix
from peermean.protocol.dealing.headers import (
    compute_challenge_seed,
    compute_issuer_commitment,
    compute_lane_table_digest,
)
from peermean.protocol.dealing.items import (
    FIRST_MASK_ITEM,
    INPUT_ITEM,
    SEED_SIZE,
    SHARE_THRESHOLD,
    Payload,
    expand_payload,
    expand_payloads,
    get_basis_points,
    get_interpolated_points,
    hash_payload,
    split_seeds,
)
from peermean.protocol.dealing.lane_masks import compute_group_fingerprints
from peermean.protocol.dealing.scheme import Scheme
from peermean.protocol.dealing.structures import Commitment, DealingHeader, ReceivedMask


@dataclass(frozen=True)
class OfferedMask:
    issuer_commitment: bytes
    seed: bytes


@dataclass(frozen=True)
class Sharing:
    basis: FieldMatrix
    payloads: list[Payload]
    """By point. That of a mask at point 0 is empty."""


@dataclass(frozen=True)
class CompleteDealing:
    header: DealingHeader
    lane_table: bytes
    payloads: list[tuple[Payload, ...]]
    """By point and item."""


def derive_seeds(master_seed: bytes, item: int) -> list[bytes]:
    """Return a seed for each basis point of `item`. The masked input does not use its first."""
    return split_seeds(blake3(b"share seeds %d" % item, key=master_seed).digest(SHARE_THRESHOLD * SEED_SIZE))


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
        for item in range(FIRST_MASK_ITEM, self.item_count):
            sharing = self.compute_sharing(item)
            self._mask_hashes += (self.hash_sharing(sharing),)
            mask = self.scheme.scatter_item(item, sharing.basis[0])
            self.masked_input = subtract_vectors(self.masked_input, mask)
            if item == self.scheme.lane_item:
                self._lane_roots = self.compute_lane_roots(sharing)
        return compute_issuer_commitment(
            self.scheme.instance_id, self.dealer, self._mask_hashes, self._lane_roots
        )

    def commit_input(
        self,
        input_vector: FieldVector,
        proof_commitment: bytes,
        empty_sessions: bytes,
        offers: Sequence[OfferedMask | None],
    ) -> Commitment:
        """Add `input_vector` and the offered masks to `masked_input`."""
        masks = [expand_seed(offer.seed, len(input_vector)) for offer in offers if offer is not None]
        self.masked_input = sum_vectors([self.masked_input, input_vector, *masks])
        received_masks = tuple(
            None if offer is None else ReceivedMask(offer.issuer_commitment, hash_payload(offer.seed))
            for offer in offers
        )
        share_hashes = (self.hash_sharing(self.compute_sharing(INPUT_ITEM)), *self._mask_hashes)
        return Commitment(share_hashes, self._lane_roots, proof_commitment, empty_sessions, received_masks)

    def complete_dealing(self, commitment: Commitment, user_seeds: Sequence[bytes | None]) -> CompleteDealing:
        """Fingerprint every item under the own challenge, and each mask under its entry in `user_seeds`."""
        scheme = self.scheme
        challenge_seed = compute_challenge_seed(scheme.instance_id, self.dealer, commitment)
        challenge = scheme.create_challenge(challenge_seed)
        binding_seeds = [user_seed or challenge_seed for user_seed in user_seeds]
        table = binding_table = lane_table = b""
        item_payloads = []
        for item in range(self.item_count):
            sharing = self.compute_sharing(item)
            item_payloads.append(sharing.payloads)
            table += encode_vector(challenge.compute_fingerprints(scheme.scatter_item(item, sharing.basis)))
            if item == scheme.lane_item:
                lane_table = self.compute_lane_table(sharing.basis, challenge_seed)
            elif item != INPUT_ITEM:
                binding_table += self.bind_mask(sharing.basis, binding_seeds[item - FIRST_MASK_ITEM])
        lane_table_digest = compute_lane_table_digest(lane_table)
        header = DealingHeader(commitment, table, lane_table_digest, b"".join(binding_seeds), binding_table)
        return CompleteDealing(header, lane_table, list(zip(*item_payloads, strict=True)))

    def compute_sharing(self, item: int) -> Sharing:
        degree, length = self.scheme.degree, self.scheme.get_dealt_length(item)
        basis_points, other_points = get_basis_points(item, degree), get_interpolated_points(item, degree)
        basis_payloads = derive_seeds(self.master_seed, item)
        if item == INPUT_ITEM:
            basis_payloads[0] = encode_vector(self.masked_input)
        basis = expand_payloads(basis_payloads, length)
        shares = multiply_matrices(compute_weight_matrix(basis_points, other_points), basis)
        data, size = memoryview(encode_vector(shares)), length * ELEMENT_SIZE
        payloads: list[Payload] = [b""] * (degree + 1)
        for point, payload in zip(basis_points, basis_payloads, strict=True):
            payloads[point] = payload
        for index, point in enumerate(other_points):
            payloads[point] = data[index * size : (index + 1) * size]
        return Sharing(basis, payloads)

    def hash_sharing(self, sharing: Sharing) -> bytes:
        return b"".join(map(hash_payload, sharing.payloads))

    def bind_mask(self, basis: FieldMatrix, binding_seed: bytes) -> bytes:
        return encode_vector(self.scheme.create_challenge(binding_seed).compute_fingerprints(basis))

    def compute_lane_roots(self, sharing: Sharing) -> tuple[bytes, ...]:
        geometry = self.scheme.lane_geometry
        return tuple(
            geometry.compute_payload_root(
                payload, geometry.build_rows(expand_payload(payload, geometry.length))
            )
            for payload in sharing.payloads
        )

    def compute_lane_table(self, basis: FieldMatrix, challenge_seed: bytes) -> bytes:
        geometry = self.scheme.lane_geometry
        return b"".join(
            encode_vector(compute_group_fingerprints(challenge_seed, geometry.build_rows(vector)))
            for vector in basis
        )
