"""A Merkle tree with one leaf per share index. The callers hash their leaves under keys of their own."""

from collections.abc import Sequence

from blake3 import blake3

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.parameters import SHARE_COUNT

_DEPTH = (SHARE_COUNT - 1).bit_length()
PATH_SIZE = _DEPTH * DIGEST_SIZE
_NODE_KEY = compute_digest("sharing/tree", "node")


class ShareTree:
    def __init__(self, leaves: Sequence[bytes]) -> None:
        self._levels = [leaves]
        for _ in range(_DEPTH):
            self._levels.append(list(map(_hash_children, self._levels[-1][::2], self._levels[-1][1::2])))
        (self.root,) = self._levels.pop()

    def get_path(self, share_index: int) -> bytes:
        return b"".join([level[share_index >> height ^ 1] for height, level in enumerate(self._levels)])


def compute_root(leaf: bytes, share_index: int, path: bytes) -> bytes:
    """`path` must have `PATH_SIZE` bytes."""
    node = leaf
    for height in range(_DEPTH):
        sibling = path[height * DIGEST_SIZE : (height + 1) * DIGEST_SIZE]
        node = _hash_children(sibling, node) if share_index >> height & 1 else _hash_children(node, sibling)
    return node


def _hash_children(left: bytes, right: bytes) -> bytes:
    return blake3(left + right, key=_NODE_KEY).digest()
