"""The public parameters of a session's dealings, and the verification of shares against a header.

The dealer hashes every payload before its challenge exists. A certified dealing has F + 1 honest holders,
whose shares define its polynomials. A payload that matches its hash and its fingerprint lies on those
polynomials, except with negligible probability, so any F + 1 such payloads, or the one at the secret's point,
open the same value.
"""

from collections.abc import Sequence
from functools import cached_property

from peermean.crypto.field import FieldMatrix, FieldVector
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH, Challenge, compute_paired_fingerprints
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.headers import (
    HeaderDigests,
    compute_header_digests,
    compute_lane_table_digest,
)
from peermean.protocol.dealing.items import (
    FIRST_MASK_ITEM,
    INPUT_ITEM,
    SEED_SIZE,
    Payload,
    decode_table,
    evaluate_table,
    expand_payload,
    expand_payloads,
    get_lane_item,
    get_share_hash,
    hash_payload,
    require_equal,
    split_seeds,
)
from peermean.protocol.dealing.lane_masks import LaneGeometry, compute_group_fingerprints
from peermean.protocol.dealing.structures import DealingHeader


class Scheme:
    """What all dealings of one session have in common."""

    def __init__(self, roster: Roster, instance_id: bytes, layout: BatchLayout) -> None:
        self.roster = roster
        self.instance_id = instance_id
        self.layout = layout
        self.degree = len(roster.neighbors[0])
        self.lane_item = get_lane_item(self.degree)

    @cached_property
    def lane_geometry(self) -> LaneGeometry:
        return LaneGeometry(self.layout)

    def get_point(self, dealer: int, holder: int) -> int:
        if holder not in self.roster.neighbors[dealer]:
            raise ProtocolViolationError(f"member {holder} is not a neighbor of member {dealer}")
        return self.roster.neighbors[dealer].index(holder) + 1

    def create_challenge(self, challenge_seed: bytes) -> Challenge:
        return self.layout.circuit.create_challenge(challenge_seed)

    def get_dealt_length(self, item: int) -> int:
        return self.lane_geometry.length if item == self.lane_item else self.layout.length

    def expand_item(self, item: int, payload: Payload) -> FieldVector:
        """Return the dealt vector of `payload`."""
        return expand_payload(payload, self.get_dealt_length(item))

    def scatter_item(self, item: int, dealt_vector: FieldVector) -> FieldVector:
        """Return `dealt_vector` at the layout's positions."""
        return self.lane_geometry.scatter_values(dealt_vector) if item == self.lane_item else dealt_vector


class PublicDealing:
    """A well-formed header and its derived values. A failed check raises ProtocolViolationError."""

    def __init__(
        self, scheme: Scheme, dealer: int, header: DealingHeader, digests: HeaderDigests | None = None
    ) -> None:
        """Validate `header`, unless its `digests` are known from an earlier validation."""
        self.digests = digests or compute_header_digests(scheme.instance_id, dealer, header, scheme.degree)
        self.digest = self.digests.dealing_digest
        self.challenge_seed = self.digests.challenge_seed
        self.scheme = scheme
        self.dealer = dealer
        self.header = header
        self.item_count = len(header.commitment.share_hashes)
        self.has_lane_mask = bool(header.commitment.lane_roots)

    @cached_property
    def challenge(self) -> Challenge:
        return self.scheme.create_challenge(self.challenge_seed)

    @cached_property
    def table(self) -> FieldMatrix:
        return decode_table(self.header.fingerprints, self.item_count)

    def get_fingerprints(self, point: int) -> FieldMatrix:
        """Return one row per item."""
        return evaluate_table(self.table, INPUT_ITEM, point, self.scheme.degree)

    def get_group_fingerprints(self, lane_table: bytes, point: int) -> FieldMatrix:
        """Return one row per group of the lane mask."""
        scheme = self.scheme
        table = decode_table(lane_table, 1, scheme.lane_geometry.group_count * FINGERPRINT_LENGTH)
        return evaluate_table(table, scheme.lane_item, point, scheme.degree).reshape(-1, FINGERPRINT_LENGTH)

    def verify_share(self, item: int, point: int, payload: Payload) -> FieldVector:
        """Return the dealt vector of `payload`."""
        if not (0 <= item < self.item_count and 0 <= point <= self.scheme.degree):
            raise ProtocolViolationError(f"the dealing has no share {point} of item {item}")
        self._verify_hash(item, point, payload)
        vector = self.scheme.expand_item(item, payload)
        fingerprint = self.challenge.compute_fingerprint(self.scheme.scatter_item(item, vector))
        require_equal(fingerprint, self.get_fingerprints(point)[item], f"share {point} of item {item}")
        return vector

    def verify_holder_shares(self, point: int, payloads: Sequence[Payload], lane_table: bytes) -> None:
        """Run every check that the holder of `point` vouches for with its receipt."""
        scheme, lane_item = self.scheme, self.scheme.lane_item
        if len(payloads) != self.item_count:
            raise ProtocolViolationError(f"expected {self.item_count} payloads, got {len(payloads)}")
        for item in range(lane_item):
            self._verify_hash(item, point, payloads[item])
        shares = expand_payloads(payloads[:lane_item], scheme.layout.length)
        fingerprints = self.challenge.compute_fingerprints(shares)
        require_equal(fingerprints, self.get_fingerprints(point)[:lane_item], "a share")
        self._verify_bindings(point, shares[FIRST_MASK_ITEM:])
        self.verify_lane_table(lane_table)
        if self.has_lane_mask:
            self._verify_lane_share(point, payloads[lane_item], lane_table)

    def verify_lane_table(self, lane_table: bytes) -> None:
        if compute_lane_table_digest(lane_table) != self.header.lane_table_digest or (
            bool(lane_table) != self.has_lane_mask
        ):
            raise ProtocolViolationError("the lane table does not match the header")

    def verify_disclosed_seed(self, offset: int, seed: bytes) -> FieldVector:
        """Return the mask that the dealer received from its neighbor at `offset`."""
        received_mask = self.header.commitment.received_masks[offset]
        if received_mask is None or len(seed) != SEED_SIZE or hash_payload(seed) != received_mask.seed_hash:
            raise ProtocolViolationError(f"disclosed seed {offset} does not match its hash")
        return expand_payload(seed, self.scheme.layout.length)

    def _verify_hash(self, item: int, point: int, payload: Payload) -> None:
        if hash_payload(payload) != get_share_hash(self.header.commitment.share_hashes[item], point):
            raise ProtocolViolationError(f"share {point} of item {item} does not match its hash")

    def _verify_bindings(self, point: int, mask_shares: FieldMatrix) -> None:
        header, degree = self.header, self.scheme.degree
        fingerprints = compute_paired_fingerprints(split_seeds(header.binding_seeds), mask_shares)
        table = decode_table(header.binding_fingerprints, degree)
        require_equal(fingerprints, evaluate_table(table, FIRST_MASK_ITEM, point, degree), "a bound mask")

    def _verify_lane_share(self, point: int, payload: Payload, lane_table: bytes) -> None:
        geometry = self.scheme.lane_geometry
        rows = geometry.build_rows(self.verify_share(self.scheme.lane_item, point, payload))
        if geometry.compute_payload_root(payload, rows) != self.header.commitment.lane_roots[point]:
            raise ProtocolViolationError("the lane mask's share does not match its root")
        fingerprints = compute_group_fingerprints(self.challenge_seed, rows)
        require_equal(fingerprints, self.get_group_fingerprints(lane_table, point), "a group")
