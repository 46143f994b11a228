"""Blocks of a lane mask, restricted to the groups of a stage, in a form that anyone can verify.

A share has the elements and salts of the selected groups of one segment, and the leaves of its other groups.
"""

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import DIGEST_WORD_COUNT, WordMatrix
from peermean.crypto.expansions import expand_shared_seed
from peermean.crypto.field import (
    ELEMENT_SIZE,
    FieldMatrix,
    FieldVector,
    add_vectors,
    encode_vector,
)
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing import lane_masks
from peermean.protocol.dealing.items import BLOCK_COUNT, decode_peer_vector
from peermean.protocol.dealing.lane_masks import SALT_KEY_WORD_COUNT, SALT_WORD_COUNT, SALTS_PER_KEY, Segment
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import DealingHeader
from peermean.protocol.phases.lane_opening.messages import BlockShare
from peermean.protocol.phases.lane_opening.stage import Stage

BooleanArray = NDArray[np.bool_]


class SegmentSelection:
    """Which groups and salt keys of `segment` the stage opens."""

    def __init__(self, segment: Segment, groups: lane_masks.GroupMask) -> None:
        self.segment = segment
        self.is_selected = groups[segment.groups]
        key_offsets = np.arange(0, len(self.is_selected), SALTS_PER_KEY)
        self.is_key_opened: BooleanArray = np.logical_and.reduceat(self.is_selected, key_offsets)
        self.has_opened_key = self.is_key_opened.repeat(SALTS_PER_KEY)[: len(self.is_selected)]
        self.needs_salt = self.is_selected & ~self.has_opened_key
        self.positions = segment.positions.compress(self.is_selected, axis=0)

    def compute_digest(self, share: BlockShare, rows: FieldMatrix) -> bytes:
        salt_keys = _decode_rows(share.salt_keys, self.is_key_opened, SALT_KEY_WORD_COUNT)
        has_opened_key = self.has_opened_key[self.is_selected]
        salts = _merge_rows(
            has_opened_key,
            lane_masks.expand_salt_keys(salt_keys)[: np.count_nonzero(has_opened_key)],
            _decode_rows(share.salts, self.needs_salt, SALT_WORD_COUNT),
        )
        other_leaves = _decode_rows(share.other_leaves, ~self.is_selected, DIGEST_WORD_COUNT)
        leaves = _merge_rows(self.is_selected, lane_masks.compute_leaves(salts, rows), other_leaves)
        return lane_masks.hash_leaves(leaves)


def select_segments(stage: Stage) -> dict[int, SegmentSelection]:
    """Return by index the segments that have a group of `stage`."""
    return {
        segment.index: SegmentSelection(segment, stage.groups)
        for segment in stage.scheme.lane_geometry.segments
        if stage.groups[segment.groups].any()
    }


def create_shares(
    stage: Stage, issuer: int, header: DealingHeader, block: int, seed: bytes
) -> list[BlockShare]:
    expansion = expand_shared_seed(seed, stage.context.layout.length)
    leaves = [segment.compute_leaves(seed, expansion) for segment in stage.scheme.lane_geometry.segments]
    segment_digests = tuple(map(lane_masks.hash_leaves, leaves))
    shares = []
    for index, selection in select_segments(stage).items():
        salt_keys = selection.segment.derive_salt_keys(seed)
        salts = lane_masks.expand_salt_keys(salt_keys)
        shares.append(
            BlockShare(
                stage.index,
                issuer,
                header,
                block,
                segment_digests,
                index,
                elements=encode_vector(expansion.take(selection.positions)),
                salt_keys=encode_vector(salt_keys.compress(selection.is_key_opened, axis=0)),
                salts=encode_vector(salts.compress(selection.needs_salt, axis=0)),
                other_leaves=encode_vector(leaves[index].compress(~selection.is_selected, axis=0)),
            )
        )
    return shares


class MaskAssembler:
    """Adds up the blocks of the lane mask of `issuer`."""

    def __init__(self, stage: Stage, issuer: int) -> None:
        self._stage = stage
        self._issuer = issuer
        self._selections = select_segments(stage)
        self._mask = np.zeros(stage.context.layout.length, np.uint32)
        self._header: DealingHeader | None = None
        self.missing_segments = {block: set(self._selections) for block in range(BLOCK_COUNT)}
        """By block. A complete block has no entry."""

    def get_values(self) -> FieldVector:
        """Return the mask at the stage's positions, once `missing_segments` is empty."""
        return self._mask.take(self._stage.positions)

    def add_share(self, share: BlockShare) -> bool:
        """Return whether `share` was missing."""
        if share.segment not in self.missing_segments.get(share.block, ()):
            return False
        root = self._verify_header(share.header)[share.block]
        if lane_masks.combine_segment_digests(share.segment_digests) != root:
            raise ProtocolViolationError(f"the segment digests of block {share.block} do not match its root")
        selection = self._selections[share.segment]
        rows = decode_peer_vector(share.elements, selection.positions.size).reshape(selection.positions.shape)
        if selection.compute_digest(share, rows) != share.segment_digests[share.segment]:
            raise ProtocolViolationError(f"segment {share.segment} of block {share.block} has a wrong digest")
        self._add_elements(selection.positions, rows)
        self.missing_segments[share.block].remove(share.segment)
        if not self.missing_segments[share.block]:
            del self.missing_segments[share.block]
        return True

    def _verify_header(self, header: DealingHeader) -> tuple[bytes, ...]:
        """Return the lane roots."""
        stage, issuer = self._stage, self._issuer
        if header != self._header:
            if PublicDealing(stage.scheme, issuer, header).digest != stage.get_dealing_digest(issuer):
                raise ProtocolViolationError(f"a block share of issuer {issuer} is for another dealing")
            self._header = header
        return header.commitment.lane_roots

    def _add_elements(self, positions: NDArray[np.intp], elements: FieldVector) -> None:
        self._mask[positions] = add_vectors(self._mask.take(positions), elements)


def _decode_rows(data: bytes, has_row: BooleanArray, row_length: int) -> WordMatrix:
    expected_size = np.count_nonzero(has_row) * row_length * ELEMENT_SIZE
    if len(data) != expected_size:
        raise ProtocolViolationError(f"a field of a block share has {len(data)} bytes, not {expected_size}")
    return lane_masks.decode_words(data, row_length)


def _merge_rows(is_left: BooleanArray, left: WordMatrix, right: WordMatrix) -> WordMatrix:
    """Interleave the rows of `left` and `right`. Whole rows move as one item, which is ten times faster."""
    row_type = np.dtype((np.void, left.shape[1] * ELEMENT_SIZE))
    rows = np.empty(len(is_left), row_type)
    rows[is_left], rows[~is_left] = left.view(row_type).ravel(), right.view(row_type).ravel()
    return rows.view(np.uint32).reshape(len(is_left), -1)
