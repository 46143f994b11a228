"""Offsets, the differences between shares and streams, and the Merkle tree with a leaf per share index.

A leaf also has the holder's prekey, so the commitment fixes each stream, and a holder needs only its own key.
"""

from collections.abc import Collection, Mapping, Sequence

import msgspec
from blake3 import blake3

from peermean.crypto.field import FieldVector
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.commitment import Commitment, SharingContext
from peermean.crypto.sharing.key_exchange import KEY_SIZE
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
    prekey: bytes = b""
    """The holder's key for the stream. Empty if that is its roster key."""

    def select_sessions(self, session_indexes: Collection[int]) -> "Offset":
        """Return the offset with only digests for the other sessions, such as those that have finished."""
        parts = (
            part if index in session_indexes else _hash_part(part) for index, part in enumerate(self.parts)
        )
        return Offset(tuple(parts), self.path, self.prekey)


def commit_offsets(
    parts: Mapping[int, Sequence[bytes]], prekeys: Mapping[int, bytes] | None = None
) -> tuple[bytes, dict[int, Offset]]:
    """Return the root, and the offset of each share index in `parts`."""
    prekeys = prekeys or {}
    levels = [[_hash_leaf(parts.get(index, ()), prekeys.get(index, b"")) for index in range(SHARE_COUNT)]]
    for _ in range(_TREE_DEPTH):
        levels.append(list(map(_hash_children, levels[-1][::2], levels[-1][1::2])))
    (root,) = levels.pop()
    offsets = {}
    for index, values in parts.items():
        path = b"".join([level[index >> height ^ 1] for height, level in enumerate(levels)])
        offsets[index] = Offset(tuple(values), path, prekeys.get(index, b""))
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
    part_count = 0 if share_index in commitment.stream_indexes else len(context.session_ids)
    if len(offset.parts) != part_count or len(offset.path) != PATH_SIZE:
        raise ProtocolViolationError(f"offset must have {part_count} parts and a path of {PATH_SIZE} bytes")
    if len(offset.prekey) not in (0, KEY_SIZE):
        raise ProtocolViolationError(f"prekey has {len(offset.prekey)} bytes, expected 0 or {KEY_SIZE}")
    node = _hash_leaf(offset.parts, offset.prekey)
    for height in range(_TREE_DEPTH):
        sibling = offset.path[height * DIGEST_SIZE : (height + 1) * DIGEST_SIZE]
        node = _hash_children(sibling, node) if share_index >> height & 1 else _hash_children(node, sibling)
    if node != commitment.offset_root:
        raise ProtocolViolationError(f"the offset of share index {share_index} does not match offset_root")
    if not offset.parts:
        return {}
    return {
        index: decode_elements(offset.parts[index], context.column_counts[index], "offset")
        for index in session_indexes
    }


def _hash_part(part: bytes) -> bytes:
    return part if len(part) == DIGEST_SIZE else blake3(part, key=_PART_KEY).digest()


def _hash_leaf(parts: Sequence[bytes], prekey: bytes) -> bytes:
    return blake3(b"".join([bytes([len(prekey)]), prekey, *map(_hash_part, parts)]), key=_LEAF_KEY).digest()


def _hash_children(left: bytes, right: bytes) -> bytes:
    return blake3(left + right, key=_NODE_KEY).digest()
