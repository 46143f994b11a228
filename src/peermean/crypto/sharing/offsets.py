"""Offsets, the differences between shares and streams, and the Merkle tree with a leaf per share index.

A leaf also has the holder's prekey, so the commitment fixes each stream, and a holder needs only its own key.
"""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import cached_property

import msgspec
import numpy as np
from blake3 import blake3

from peermean.crypto.batch_hashing import decode_key
from peermean.crypto.field import ELEMENT_SIZE, FieldVector, compute_bounds
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.commitment import Commitment, SharingContext
from peermean.crypto.sharing.key_exchange import KEY_SIZE
from peermean.crypto.sharing.layout import decode_elements
from peermean.crypto.sharing.parameters import SHARE_COUNT
from peermean.crypto.sharing.segment_hashing import hash_segments
from peermean.crypto.sharing.share_tree import PATH_SIZE, ShareTree, compute_root
from peermean.decoding import ProtocolViolationError

_MIN_VECTORIZED_PART_COUNT = 4
"""The library hashes fewer parts faster than `hash_segments`."""
_PART_KEY, _LEAF_KEY = (compute_digest("sharing/tree", name) for name in ("part", "leaf"))


class Offset(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, dict=True):
    """The offset of one share index, with its Merkle path."""

    parts: tuple[bytes, ...]
    """Per session, the elements or else their digest, which is shorter. Empty for a stream-only index."""
    path: bytes
    prekey: bytes = b""
    """The holder's key for the stream. Empty if that is its roster key."""

    @cached_property
    def part_digests(self) -> tuple[bytes, ...]:
        return _hash_parts(self.parts)

    def select_sessions(self, session_indexes: Collection[int]) -> "Offset":
        """Return the offset with only digests for the other sessions, such as those that have finished."""
        parts = list(self.part_digests)
        for index in filter(range(len(parts)).__contains__, session_indexes):
            parts[index] = self.parts[index]
        return Offset(tuple(parts), self.path, self.prekey)


def commit_offsets(
    parts: Mapping[int, Sequence[bytes]], prekeys: Mapping[int, bytes] | None = None
) -> tuple[bytes, dict[int, Offset]]:
    """Return the root, and the offset of each share index in `parts`."""
    prekeys = prekeys or {}
    digests = (_hash_parts(parts.get(index, ())) for index in range(SHARE_COUNT))
    tree = ShareTree([_hash_leaf(items, prekeys.get(index, b"")) for index, items in enumerate(digests)])
    return tree.root, {
        index: Offset(tuple(values), tree.get_path(index), prekeys.get(index, b""))
        for index, values in parts.items()
    }


def decode_offset(
    context: SharingContext,
    commitment: Commitment,
    share_index: int,
    offset: Offset,
    session_indexes: Collection[int],
) -> FieldVector | None:
    """Return the concatenated committed parts of `session_indexes`, or None for a stream-only index."""
    if not context.is_active(share_index):
        raise ProtocolViolationError(f"share index {share_index} has no share")
    part_count = 0 if share_index in commitment.stream_indexes else len(context.session_ids)
    if len(offset.parts) != part_count or len(offset.path) != PATH_SIZE:
        raise ProtocolViolationError(f"offset must have {part_count} parts and a path of {PATH_SIZE} bytes")
    if len(offset.prekey) not in (0, KEY_SIZE):
        raise ProtocolViolationError(f"prekey has {len(offset.prekey)} bytes, expected 0 or {KEY_SIZE}")
    leaf = _hash_leaf(offset.part_digests, offset.prekey)
    if compute_root(leaf, share_index, offset.path) != commitment.offset_root:
        raise ProtocolViolationError(f"the offset of share index {share_index} does not match offset_root")
    if not offset.parts:
        return None
    parts = [offset.parts[index] for index in session_indexes]
    sizes = [ELEMENT_SIZE * context.column_counts[index] for index in session_indexes]
    if list(map(len, parts)) != sizes:
        raise ProtocolViolationError("malformed offset: a part does not have the length of its session")
    return decode_elements(b"".join(parts), sum(sizes) // ELEMENT_SIZE, "offset")


def _hash_parts(parts: Sequence[bytes]) -> tuple[bytes, ...]:
    """Return the digest of each of `parts`. One that has the size of a digest is its own."""
    sizes = list(map(len, parts))
    if len(parts) < _MIN_VECTORIZED_PART_COUNT or DIGEST_SIZE in sizes or math.gcd(*sizes) % ELEMENT_SIZE:
        return tuple(
            [part if len(part) == DIGEST_SIZE else blake3(part, key=_PART_KEY).digest() for part in parts]
        )
    words, bounds = np.frombuffer(b"".join(parts), "<u4"), compute_bounds(sizes) // ELEMENT_SIZE
    return tuple(hash_segments(words, bounds, decode_key(_PART_KEY)).view(f"V{DIGEST_SIZE}").ravel().tolist())


def _hash_leaf(part_digests: Iterable[bytes], prekey: bytes) -> bytes:
    return blake3(b"".join([bytes([len(prekey)]), prekey, *part_digests]), key=_LEAF_KEY).digest()
