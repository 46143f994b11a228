"""Shares of a lane mask, restricted to some of its groups.

Such a share carries the elements and salts of those groups and only the hashes of the others. It is checked
against its point's root and against the groups' fingerprints, so it has the same guarantee as a whole share.
"""

import numpy as np

from peermean.crypto.field import FieldVector, encode_vector
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.secret_sharing import interpolate_share
from peermean.protocol.contribution.items import (
    SHARE_THRESHOLD,
    decode_peer_vector,
    evaluate_table,
    require_equal,
)
from peermean.protocol.contribution.lane_masks import SALT_SIZE, GroupMask, compute_root
from peermean.protocol.contribution.scheme import PublicDealing
from peermean.protocol.opening.messages import GroupProof, GroupShare
from peermean.protocol.step import ProtocolViolationError


class GroupAssembler:
    """Opens `groups` of the lane mask in `dealing`. `values` is set once the shares suffice."""

    def __init__(self, dealing: PublicDealing, lane_table: bytes, groups: GroupMask) -> None:
        dealing.verify_lane_table(lane_table)
        if not dealing.has_lane_mask:
            raise ProtocolViolationError(f"member {dealing.dealer} dealt no lane mask")
        self.values: bytes | None = None
        self._dealing = dealing
        self._lane_table = lane_table
        self._groups = groups
        self._geometry = dealing.scheme.lane_geometry
        self._indexes = self._geometry.get_element_indexes(groups)
        self._shares: list[GroupShare] = []
        self._elements: dict[int, FieldVector] = {}

    def create_share(self, point: int, payload: bytes) -> GroupShare:
        """Restrict the whole `payload` of `point` to the groups."""
        geometry, scheme, others = self._geometry, self._dealing.scheme, ~self._groups
        vector = scheme.expand_item(scheme.lane_item, payload)
        salts = geometry.derive_salts(payload)
        other_elements = vector[geometry.get_element_indexes(others)]
        other_leaves = geometry.compute_leaves(other_elements, salts[others].tobytes(), others)
        return GroupShare(
            point, encode_vector(vector[self._indexes]), salts[self._groups].tobytes(), other_leaves
        )

    def add_share(self, share: GroupShare) -> None:
        if self.values is not None or share.point in self._elements:
            return
        self._elements[share.point] = self._verify_share(share)
        self._shares.append(share)
        if share.point == 0 or len(self._elements) == SHARE_THRESHOLD:
            elements = interpolate_share(self._elements, 0)
            self.values = encode_vector(self._geometry.extract_values(elements, self._groups))

    def export_proof(self) -> GroupProof:
        shares = self._shares[-1:] if 0 in self._elements else self._shares
        return GroupProof(self._dealing.header, self._lane_table, tuple(shares))

    def _verify_share(self, share: GroupShare) -> FieldVector:
        geometry, groups, roots = self._geometry, self._groups, self._dealing.header.commitment.lane_roots
        opened_count = int(np.count_nonzero(groups))
        if not (
            0 <= share.point < len(roots)
            and len(share.salts) == opened_count * SALT_SIZE
            and len(share.other_leaves) == (geometry.group_count - opened_count) * DIGEST_SIZE
        ):
            raise ProtocolViolationError(f"group share {share.point} does not fit {opened_count} groups")
        elements = decode_peer_vector(share.elements, len(self._indexes))
        leaves = np.empty(geometry.group_count, dtype=np.dtype((np.void, DIGEST_SIZE)))
        leaves[groups] = np.frombuffer(geometry.compute_leaves(elements, share.salts, groups), leaves.dtype)
        leaves[~groups] = np.frombuffer(share.other_leaves, leaves.dtype)
        if compute_root(leaves.tobytes()) != roots[share.point]:
            raise ProtocolViolationError(f"group share {share.point} does not match its root")
        fingerprints = geometry.compute_fingerprints(self._dealing.challenge_seed, elements, groups)
        expected = evaluate_table(self._lane_table, geometry.group_count, share.point)[groups]
        require_equal(fingerprints, expected, f"group share {share.point}")
        return elements
