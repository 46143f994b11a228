"""Computes a member's own dealing.

    difference = input + (received masks) - (issued masks) - (lane mask) - (pad)

Every seed derives from one master seed. An expansion is added to a running sum and then dropped, so the
builder holds one vector. It expands each seed twice, because the challenges depend on the difference.
"""

from collections.abc import Sequence

import numpy as np

from peermean.crypto.expansions import add_expansions, subtract_expansions
from peermean.crypto.field import FieldVector, add_vectors, decode_vector, encode_vector
from peermean.protocol.dealing.headers import compute_challenge_seed, compute_issuer_commitment
from peermean.protocol.dealing.items import FIRST_MASK_ITEM, derive_block_keys, derive_seeds, hash_secret
from peermean.protocol.dealing.scheme import Scheme
from peermean.protocol.dealing.structures import Commitment, DealingHeader, ReceivedMask, Record


class OfferedMask(Record, frozen=True):
    issuer_commitment: bytes
    seeds: bytes
    spare_index: int = 0


class DealingBuilder:
    """Call `commit_masks`, `subtract_items`, `commit_input` and `create_header`, once each, in that order."""

    def __init__(
        self,
        scheme: Scheme,
        dealer: int,
        master_seed: bytes,
        has_lane_mask: bool,
        extra_users: tuple[int, ...] = (),
    ) -> None:
        self.scheme = scheme
        self.dealer = dealer
        self.master_seed = master_seed
        self.has_lane_mask = has_lane_mask
        self.extra_users = extra_users
        item_count = FIRST_MASK_ITEM + len(scheme.get_mask_users(dealer, extra_users)) + has_lane_mask
        self.block_seeds = [derive_seeds(key, item_count) for key in derive_block_keys(master_seed).values()]
        """By block and item."""
        self.difference = b""
        """Encoded. It is set by `commit_input`."""
        self.offers: Sequence[OfferedMask | None] = ()
        """Per issuer: the mask that `commit_input` has added."""
        self._input_vector: FieldVector = np.zeros(0, np.uint32)
        self._partial_sum: FieldVector = np.zeros(0, np.uint32)
        self._seed_hashes: tuple[bytes, ...] = ()
        self._lane_roots: tuple[bytes, ...] = ()

    def get_item_seeds(self, item: int) -> bytes:
        """Return the concatenated seeds of `item`."""
        return b"".join([seeds[item] for seeds in self.block_seeds])

    def commit_masks(self) -> bytes:
        """Return the issuer commitment."""
        self._seed_hashes = self.hash_seeds()
        self._lane_roots = self.compute_lane_roots() if self.has_lane_mask else ()
        return compute_issuer_commitment(
            self.scheme.instance_id, self.dealer, self._seed_hashes, self._lane_roots, self.extra_users
        )

    def subtract_items(self) -> None:
        """Compute the part of the difference that needs no other member."""
        self._partial_sum = np.zeros(self.scheme.layout.length, np.uint32)
        subtract_expansions(self._partial_sum, b"".join(map(b"".join, self.block_seeds)))

    def commit_input(
        self,
        input_vector: FieldVector,
        proof_commitment: bytes,
        empty_sessions: bytes,
        offers: Sequence[OfferedMask | None],
    ) -> Commitment:
        """Complete `difference` with `input_vector` and the offered masks."""
        total, self._partial_sum = add_vectors(self._partial_sum, input_vector), np.zeros(0, np.uint32)
        add_expansions(total, b"".join(offer.seeds for offer in offers if offer is not None))
        self.difference, self.offers, self._input_vector = encode_vector(total), offers, input_vector
        received_masks = tuple(
            None
            if offer is None
            else ReceivedMask(offer.issuer_commitment, hash_secret(offer.seeds), offer.spare_index)
            for offer in offers
        )
        return Commitment(
            self._seed_hashes,
            self._lane_roots,
            hash_secret(self.difference),
            proof_commitment,
            empty_sessions,
            received_masks,
            self.extra_users,
        )

    def create_header(self, commitment: Commitment, user_seeds: Sequence[bytes | None]) -> DealingHeader:
        """Fingerprint every block under the own challenge, and each mask under its entry in `user_seeds`."""
        scheme = self.scheme
        challenge_seed = compute_challenge_seed(scheme.instance_id, self.dealer, commitment)
        binding_seeds = b"".join(user_seed or challenge_seed for user_seed in user_seeds)
        difference = decode_vector(self.difference, scheme.layout.length)
        challenge = scheme.create_challenge(challenge_seed)
        return DealingHeader(
            commitment,
            binding_seeds,
            encode_vector(challenge.compute_fingerprint(self._input_vector)),
            encode_vector(challenge.compute_fingerprint(difference)),
            encode_vector(scheme.compute_block_fingerprints(self.block_seeds, challenge_seed, binding_seeds)),
        )

    def hash_seeds(self) -> tuple[bytes, ...]:
        return tuple(b"".join(map(hash_secret, seeds)) for seeds in zip(*self.block_seeds, strict=True))

    def compute_lane_roots(self) -> tuple[bytes, ...]:
        return tuple(self.scheme.compute_lane_root(seeds[-1]) for seeds in self.block_seeds)
