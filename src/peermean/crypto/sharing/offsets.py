"""Offsets, the differences between shares and streams, and the Merkle tree with a leaf per share index."""

from collections.abc import Collection, Sequence

import msgspec
from blake3 import blake3

from peermean.crypto.field import FieldVector
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.commitment import Commitment, SharingContext
from peermean.crypto.sharing.layout import decode_elements
from peermean.crypto.sharing.parameters import SHARE_COUNT
from peermean.decoding import ProtocolViolationError

_TREE_DEPTH = (SHARE_COUNT - 1).bit_length()
PATH_SIZE = _TREE_DEPTH * DIGEST_SIZE
_PART_KEY, _LEAF_KEY, _NODE_KEY = (compute_digest("sharing/tree", name) for name in ("part", "leaf", "node"))


class Offset(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The offset of one share index, with its Merkle path."""

    parts: tuple[bytes, ...]
    """Per session, the elements or else their digest, which is shorter. Empty for a stream-only index."""
    path: bytes

    def select_sessions(self, session_indexes: Collection[int]) -> "Offset":
        """Return the offset with only digests for the other sessions, such as those that have finished."""
        parts = (
            part if index in session_indexes else _hash_part(part) for index, part in enumerate(self.parts)
        )
        return Offset(tuple(parts), self.path)


EMPTY_OFFSET = Offset((), b"")
"""The offset of a stream-only index."""


def commit_offsets(parts: dict[int, list[bytes]]) -> tuple[bytes, dict[int, Offset]]:
    """Return the root, and the offset of each share index in `parts`."""
    levels = [[_hash_leaf(parts.get(index, ())) for index in range(SHARE_COUNT)]]
    for _ in range(_TREE_DEPTH):
        levels.append(list(map(_hash_children, levels[-1][::2], levels[-1][1::2])))
    (root,) = levels.pop()
    offsets = {}
    for index, values in parts.items():
        path = b"".join([level[index >> height ^ 1] for height, level in enumerate(levels)])
        offsets[index] = Offset(tuple(values), path)
    return root, offsets


def decode_offset(
    context: SharingContext,
    commitment: Commitment,
    share_index: int,
    offset: Offset,
    session_indexes: Collection[int],
) -> dict[int, FieldVector]:
    """Return the committed part for each of `session_indexes`, or nothing for a stream-only index."""
    if share_index not in context.active_keys:
        raise ProtocolViolationError(f"share index {share_index} has no share")
    if share_index in commitment.stream_indexes:
        if offset != EMPTY_OFFSET:
            raise ProtocolViolationError(f"stream-only index {share_index} has an offset")
        return {}
    if len(offset.parts) != len(context.session_ids) or len(offset.path) != PATH_SIZE:
        raise ProtocolViolationError(
            f"offset must have {len(context.session_ids)} parts and a path of {PATH_SIZE} bytes"
        )
    node = _hash_leaf(offset.parts)
    for height in range(_TREE_DEPTH):
        sibling = offset.path[height * DIGEST_SIZE : (height + 1) * DIGEST_SIZE]
        node = _hash_children(sibling, node) if share_index >> height & 1 else _hash_children(node, sibling)
    if node != commitment.offset_root:
        raise ProtocolViolationError(f"the offset of share index {share_index} does not match offset_root")
    return {
        index: decode_elements(offset.parts[index], context.column_counts[index], "offset")
        for index in session_indexes
    }


def _hash_part(part: bytes) -> bytes:
    return part if len(part) == DIGEST_SIZE else blake3(part, key=_PART_KEY).digest()


def _hash_leaf(parts: Sequence[bytes]) -> bytes:
    return blake3(b"".join(map(_hash_part, parts)), key=_LEAF_KEY).digest()


def _hash_children(left: bytes, right: bytes) -> bytes:
    return blake3(left + right, key=_NODE_KEY).digest()
