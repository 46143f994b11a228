"""The public parameters of a session's dealings, and the verification of shares against a header.

The dealer hashes every payload before its challenge exists. A certified dealing has F + 1 honest holders,
whose shares define its polynomials. A payload that matches its hash and its fingerprint lies on those
polynomials, except with negligible probability, so any F + 1 such payloads, or the one at the secret's point,
open the same value.
"""

from functools import cached_property
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from peermean.crypto.field import FieldVector
from peermean.crypto.fingerprint import Challenge
from peermean.crypto.hashing import compute_digest
from peermean.protocol.contribution.headers import (
    compute_challenge_seed,
    compute_dealing_digest,
    compute_lane_table_digest,
    validate_header,
)
from peermean.protocol.contribution.items import (
    SEED_SIZE,
    evaluate_table,
    expand_payload,
    get_lane_item,
    get_share_hash,
    hash_payload,
    require_equal,
)
from peermean.protocol.contribution.lane_masks import LaneGeometry, compute_group_fingerprints
from peermean.protocol.contribution.messages import DealingHeader
from peermean.protocol.step import Context, ProtocolViolationError
from peermean.roster import Roster
from peermean.statistics.layout import Layout


class _HeaderDigests(NamedTuple):
    encoding_digest: bytes
    dealing_digest: bytes
    challenge_seed: bytes


class Scheme:
    """What all dealings of one session have in common."""

    def __init__(self, roster: Roster, session_id: bytes, layout: Layout) -> None:
        self.roster = roster
        self.session_id = session_id
        self.layout = layout
        self.degree = len(roster.neighbors[0])
        self.lane_item = get_lane_item(self.degree)
        self._header_digests: dict[int, _HeaderDigests] = {}

    @cached_property
    def lane_geometry(self) -> LaneGeometry:
        return LaneGeometry(self.layout)

    def get_point(self, dealer: int, holder: int) -> int:
        if holder not in self.roster.neighbors[dealer]:
            raise ProtocolViolationError(f"member {holder} is not a neighbor of member {dealer}")
        return self.roster.neighbors[dealer].index(holder) + 1

    def digest_header(self, dealer: int, header: DealingHeader) -> tuple[bytes, bytes]:
        """Validate `header` and return its dealing digest and challenge seed. Cached for each `dealer`."""
        encoding_digest = compute_digest("header encoding", header)
        digests = self._header_digests.get(dealer)
        if digests is None or digests.encoding_digest != encoding_digest:
            validate_header(header, self.degree)
            digests = self._header_digests[dealer] = _HeaderDigests(
                encoding_digest,
                compute_dealing_digest(self.session_id, dealer, header),
                compute_challenge_seed(self.session_id, dealer, header.commitment),
            )
        return digests.dealing_digest, digests.challenge_seed

    def create_challenge(self, challenge_seed: bytes) -> Challenge:
        return self.layout.circuit.create_challenge(challenge_seed)

    def expand_item(self, item: int, payload: bytes) -> FieldVector:
        """Return the dealt vector of `payload`."""
        length = self.lane_geometry.length if item == self.lane_item else self.layout.length
        return expand_payload(payload, length)

    def scatter_item(self, item: int, dealt_vector: FieldVector) -> FieldVector:
        """Return `dealt_vector` at the layout's positions."""
        return self.lane_geometry.scatter_values(dealt_vector) if item == self.lane_item else dealt_vector


_schemes: WeakKeyDictionary[Context, Scheme] = WeakKeyDictionary()


def get_scheme(context: Context) -> Scheme:
    """Return the scheme that all steps of `context` share, and with it the header digests and geometry."""
    if context not in _schemes:
        _schemes[context] = Scheme(context.roster, context.session_id, context.layout)
    return _schemes[context]


class PublicDealing:
    """A well-formed header and its derived values. A failed check raises ProtocolViolationError."""

    def __init__(self, scheme: Scheme, dealer: int, header: DealingHeader) -> None:
        self.digest, self.challenge_seed = scheme.digest_header(dealer, header)
        self.scheme = scheme
        self.dealer = dealer
        self.header = header
        self.item_count = len(header.commitment.share_hashes)
        self.has_lane_mask = bool(header.commitment.lane_roots)

    @cached_property
    def challenge(self) -> Challenge:
        return self.scheme.create_challenge(self.challenge_seed)

    def get_fingerprints(self, point: int) -> FieldVector:
        """Return one row per item."""
        return evaluate_table(self.header.fingerprints, self.item_count, point)

    def verify_share(self, item: int, point: int, payload: bytes) -> FieldVector:
        """Return the value of `payload` at the layout's positions."""
        vector = self.scheme.scatter_item(item, self._expand_committed(item, point, payload))
        fingerprint = self.challenge.compute_fingerprint(vector)
        require_equal(fingerprint, self.get_fingerprints(point)[item], f"share {point} of item {item}")
        return vector

    def verify_holder_shares(self, point: int, payloads: tuple[bytes, ...], lane_table: bytes) -> None:
        """Run every check that the holder of `point` vouches for with its receipt."""
        if len(payloads) != self.item_count:
            raise ProtocolViolationError(f"expected {self.item_count} payloads, got {len(payloads)}")
        vectors = [self._expand_committed(item, point, payload) for item, payload in enumerate(payloads)]
        fingerprints = [
            self.challenge.compute_fingerprint(self.scheme.scatter_item(item, vector))
            for item, vector in enumerate(vectors)
        ]
        require_equal(np.concatenate(fingerprints), self.get_fingerprints(point), "a share")
        for item, binding in enumerate(self.header.bindings, start=1):
            if binding is not None:
                challenge = self.scheme.create_challenge(binding.challenge_seed)
                expected = evaluate_table(binding.fingerprints, 1, point)[0]
                require_equal(challenge.compute_fingerprint(vectors[item]), expected, f"mask {item}")
        self.verify_lane_table(lane_table)
        if self.has_lane_mask:
            self._verify_lane_share(point, payloads[-1], vectors[-1], lane_table)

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

    def _expand_committed(self, item: int, point: int, payload: bytes) -> FieldVector:
        if not (0 <= item < self.item_count and 0 <= point <= self.scheme.degree):
            raise ProtocolViolationError(f"the dealing has no share {point} of item {item}")
        if hash_payload(payload) != get_share_hash(self.header.commitment.share_hashes[item], point):
            raise ProtocolViolationError(f"share {point} of item {item} does not match its hash")
        return self.scheme.expand_item(item, payload)

    def _verify_lane_share(self, point: int, payload: bytes, vector: FieldVector, lane_table: bytes) -> None:
        geometry = self.scheme.lane_geometry
        rows = geometry.build_rows(vector)
        if geometry.compute_payload_root(payload, rows) != self.header.commitment.lane_roots[point]:
            raise ProtocolViolationError("the lane mask's share does not match its root")
        fingerprints = compute_group_fingerprints(self.challenge_seed, rows)
        require_equal(fingerprints, evaluate_table(lane_table, geometry.group_count, point), "a group")
