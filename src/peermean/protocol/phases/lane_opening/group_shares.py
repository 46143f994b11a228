"""Shares of a lane mask, restricted to some of its groups.

Such a share carries the elements and salts of those groups and only the hashes of the others. It is checked
against its point's root and against the groups' fingerprints, so it has the same guarantee as a whole share.
"""

import numpy as np

from peermean.crypto.batch_hashing import DIGEST_WORD_COUNT
from peermean.crypto.field import ELEMENT_SIZE, FieldMatrix, encode_vector
from peermean.crypto.secret_sharing import interpolate_share
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.items import (
    SHARE_THRESHOLD,
    decode_peer_vector,
    require_equal,
)
from peermean.protocol.dealing.lane_masks import (
    SALT_WORD_COUNT,
    GroupMask,
    compute_group_fingerprints,
    compute_leaves,
    compute_root,
    decode_words,
    derive_salts,
)
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.phases.lane_opening.messages import GroupProof, GroupShare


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
        self._shares: list[GroupShare] = []
        self._rows: dict[int, FieldMatrix] = {}

    def create_share(self, point: int, payload: bytes) -> GroupShare:
        """Restrict the whole `payload` of `point` to the groups."""
        geometry, scheme, groups = self._geometry, self._dealing.scheme, self._groups
        rows = geometry.build_rows(scheme.expand_item(scheme.lane_item, payload))
        salts = derive_salts(payload, geometry.group_count)
        return GroupShare(
            point,
            elements=encode_vector(geometry.pack_rows(rows[groups], groups)),
            salts=encode_vector(salts[groups]),
            other_leaves=encode_vector(compute_leaves(salts[~groups], rows[~groups])),
        )

    def add_share(self, share: GroupShare) -> None:
        if self.values is not None or share.point in self._rows:
            return
        self._rows[share.point] = self._verify_share(share)
        self._shares.append(share)
        if share.point == 0 or len(self._rows) == SHARE_THRESHOLD:
            rows = interpolate_share(self._rows, 0)
            self.values = encode_vector(self._geometry.extract_values(rows, self._groups))

    def export_proof(self) -> GroupProof:
        shares = self._shares[-1:] if 0 in self._rows else self._shares
        return GroupProof(self._dealing.header, self._lane_table, tuple(shares))

    def _verify_share(self, share: GroupShare) -> FieldMatrix:
        geometry, groups, roots = self._geometry, self._groups, self._dealing.header.commitment.lane_roots
        opened_count = int(np.count_nonzero(groups))
        if not (
            0 <= share.point < len(roots)
            and len(share.salts) == opened_count * SALT_WORD_COUNT * ELEMENT_SIZE
            and len(share.other_leaves) == (len(groups) - opened_count) * DIGEST_WORD_COUNT * ELEMENT_SIZE
        ):
            raise ProtocolViolationError(f"group share {share.point} does not fit {opened_count} groups")
        rows = geometry.unpack_rows(
            decode_peer_vector(share.elements, geometry.count_elements(groups)), groups
        )
        leaves = np.empty((len(groups), DIGEST_WORD_COUNT), dtype=np.uint32)
        leaves[groups] = compute_leaves(decode_words(share.salts, SALT_WORD_COUNT), rows)
        leaves[~groups] = decode_words(share.other_leaves, DIGEST_WORD_COUNT)
        if compute_root(leaves) != roots[share.point]:
            raise ProtocolViolationError(f"group share {share.point} does not match its root")
        fingerprints = compute_group_fingerprints(self._dealing.challenge_seed, rows)
        expected = self._dealing.get_group_fingerprints(self._lane_table, share.point)[groups]
        require_equal(fingerprints, expected, f"group share {share.point}")
        return rows
