"""The public parameters of an instance's dealings, and the verification of a dealing against its header.

The dealer hashes every seed and its difference before its challenge exists. In a certified dealing, an honest
holder has compared each seed with its hash, and its expansion with the fingerprints. From then on a hash
alone verifies a seed.
"""

from collections.abc import Mapping, Sequence
from functools import cached_property

from peermean.crypto.expansions import compute_expansion_fingerprints, expand_shared_seed
from peermean.crypto.field import FieldMatrix, FieldVector, encode_vector
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH, Challenge
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.range_proof import verify_proof
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.core.dealers import get_holders, get_mask_issuers, is_guest
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.headers import (
    HeaderDigests,
    compute_header_digests,
    decode_block_fingerprints,
    validate_header,
)
from peermean.protocol.dealing.items import (
    BLOCK_COUNT,
    FIRST_MASK_ITEM,
    ITEM_SEEDS_SIZE,
    decode_peer_vector,
    derive_seeds,
    hash_secret,
    require_equal,
    split_seeds,
)
from peermean.protocol.dealing.lane_masks import LaneGeometry
from peermean.protocol.dealing.structures import DealingHeader

MAX_EXTRA_USERS = 32


class Scheme:
    """What all dealings of one instance have in common."""

    def __init__(self, roster: Roster, instance_id: bytes, layout: BatchLayout) -> None:
        self.roster = roster
        self.instance_id = instance_id
        self.layout = layout
        self.late_bound_masks: set[tuple[int, int]] = set()
        """The issuer and user of each late binding that this process has computed."""

    @cached_property
    def lane_geometry(self) -> LaneGeometry:
        return LaneGeometry(self.layout)

    def get_holders(self, dealer: int) -> tuple[int, ...]:
        """Return the members that receive the dealing of `dealer` and verify its entry."""
        return get_holders(self.roster, dealer)

    def get_mask_users(self, issuer: int, extra_users: tuple[int, ...] = ()) -> tuple[int, ...]:
        """Return the users to which `issuer` offers a mask, in the order of its items. A guest has none."""
        return () if is_guest(self.roster, issuer) else self.roster.neighbors[issuer] + extra_users

    def get_mask_issuers(self, user: int) -> tuple[int, ...]:
        return get_mask_issuers(self.roster, user)

    def create_challenge(self, challenge_seed: bytes) -> Challenge:
        return self.layout.circuit.create_challenge(challenge_seed)

    def compute_lane_root(self, seed: bytes) -> bytes:
        return self.lane_geometry.compute_seed_root(seed, expand_shared_seed(seed, self.layout.length))

    def compute_block_fingerprints(
        self, block_seeds: Sequence[Sequence[bytes]], challenge_seed: bytes, binding_seeds: bytes
    ) -> FieldMatrix:
        """Return the part of `DealingHeader.block_fingerprints` for each block's list of item seeds."""
        challenge_seeds = [challenge_seed, *split_seeds(binding_seeds)]
        return compute_expansion_fingerprints(block_seeds, challenge_seeds, self.layout.length)


class PublicDealing:
    """A well-formed header and its derived values. A failed check raises ProtocolViolationError."""

    def __init__(
        self, scheme: Scheme, dealer: int, header: DealingHeader, digests: HeaderDigests | None = None
    ) -> None:
        """Validate `header`, unless its `digests` are known from an earlier validation."""
        extra_users = header.commitment.extra_users
        self.users = scheme.get_mask_users(dealer, extra_users)
        if digests is None:
            # A user with two masks would add one, while the opening takes both as used.
            if len(extra_users) > MAX_EXTRA_USERS or len(set(self.users)) < len(self.users):
                raise ProtocolViolationError("the dealing has too many mask users, or one twice")
            validate_header(header, len(self.users), len(scheme.get_mask_issuers(dealer)))
        self.digests = digests or compute_header_digests(scheme.instance_id, dealer, header)
        self.digest = self.digests.dealing_digest
        self.challenge_seed = self.digests.challenge_seed
        self.scheme = scheme
        self.dealer = dealer
        self.header = header
        self.item_count = len(header.commitment.seed_hashes)
        self.has_lane_mask = bool(header.commitment.lane_roots)
        self.lane_item = FIRST_MASK_ITEM + len(self.users)

    def compute_fingerprint(self, vector: FieldVector) -> bytes:
        """Return the encoded fingerprint of `vector` under the dealer's challenge."""
        return encode_vector(self.scheme.create_challenge(self.challenge_seed).compute_fingerprint(vector))

    def verify_seed(self, item: int, block: int, seed: bytes) -> None:
        """Check `seed` against its hash. `item` must be below `item_count`."""
        hashes = self.header.commitment.seed_hashes[item]
        if not 0 <= block < BLOCK_COUNT or not hashes.startswith(hash_secret(seed), block * DIGEST_SIZE):
            raise ProtocolViolationError(f"seed {block} of item {item} does not match its hash")

    def verify_difference(self, difference: bytes) -> FieldVector:
        """Return a read-only view of the encoded `difference`."""
        if hash_secret(difference) != self.header.commitment.difference_hash:
            raise ProtocolViolationError("the difference does not match its hash")
        return decode_peer_vector(difference, self.scheme.layout.length)

    def verify_block_keys(self, block_keys: Mapping[int, bytes]) -> list[list[bytes]]:
        """Check the seeds that derive from `block_keys` against their hashes. Return them by key and item."""
        block_seeds = [derive_seeds(key, self.item_count) for key in block_keys.values()]
        for block, seeds in zip(block_keys, block_seeds, strict=True):
            for item, seed in enumerate(seeds):
                self.verify_seed(item, block, seed)
        return block_seeds

    def verify_role(self, block_keys: Mapping[int, bytes], difference: FieldVector) -> None:
        """Run every check that the holder of `block_keys` vouches for with its receipt."""
        scheme, header = self.scheme, self.header
        block_seeds = self.verify_block_keys(block_keys)
        if self.compute_fingerprint(difference) != header.difference_fingerprint:
            raise ProtocolViolationError("the difference does not match its fingerprint")
        actual = scheme.compute_block_fingerprints(block_seeds, self.challenge_seed, header.binding_seeds)
        expected = decode_block_fingerprints(header)[list(block_keys)]
        require_equal(actual[:, FIRST_MASK_ITEM:], expected[:, FIRST_MASK_ITEM:], "a bound mask")
        require_equal(actual[:, :FIRST_MASK_ITEM], expected[:, :FIRST_MASK_ITEM], "a block")
        for block, seeds in zip(block_keys, block_seeds, strict=True) if self.has_lane_mask else ():
            if scheme.compute_lane_root(seeds[self.lane_item]) != header.commitment.lane_roots[block]:
                raise ProtocolViolationError(f"block {block} of the lane mask does not match its root")

    def verify_range_proof(self, proof: bytes) -> None:
        """Check that the committed input is in range, and has the header's input fingerprint."""
        commitment = self.header.commitment
        circuit = self.scheme.layout.get_circuit(commitment.empty_sessions)
        fingerprint = decode_peer_vector(self.header.input_fingerprint, FINGERPRINT_LENGTH)
        if not verify_proof(circuit, commitment.proof_commitment, self.challenge_seed, fingerprint, proof):
            raise ProtocolViolationError("the range proof is invalid")

    def verify_disclosed_seeds(self, offset: int, seeds: bytes) -> None:
        """Check the concatenated `seeds` of the mask that the dealer received from its issuer at `offset`."""
        mask = self.header.commitment.received_masks[offset]
        if mask is None or len(seeds) != ITEM_SEEDS_SIZE or hash_secret(seeds) != mask.seeds_hash:
            raise ProtocolViolationError(f"the seeds of disclosed mask {offset} do not match their hash")
