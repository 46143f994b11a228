"""One Ed25519 signature for several digests, so that a verifier of all of them checks only one.

The signer signs the root of a Merkle tree. A batched signature is that signature followed by the path from
the digest to the root. A node hashes its children in sorted order, under a key that no digest is hashed with.

The first sibling of each digest is a secret salt of the same size. A batched signature therefore does not
yield those of the other digests in its batch, and the signer can release each at its own time, or never.
"""

from collections.abc import Callable
from functools import partial

from blake3 import blake3

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.signatures import SIGNATURE_SIZE, verify_signature

MAX_PATH_LENGTH = 4
MAX_BATCH_SIZE = 2 ** (MAX_PATH_LENGTH - 1)
_SIGNATURE_SIZES = range(SIGNATURE_SIZE, SIGNATURE_SIZE + MAX_PATH_LENGTH * DIGEST_SIZE + 1, DIGEST_SIZE)
_NODE_KEY = compute_digest("signature batch node")

SignFunction = Callable[[bytes], bytes]


class SignatureBatch:
    """Accepts digests until it is full or its first signature is needed."""

    def __init__(self, sign: SignFunction) -> None:
        self._sign = sign
        self._leaves: list[bytes] = []
        self._paths: list[bytes] = []
        self._root_signature = b""

    @property
    def is_open(self) -> bool:
        return not self._root_signature and len(self._leaves) < MAX_BATCH_SIZE

    def add_digest(self, digest: bytes, salt: bytes) -> Callable[[], bytes]:
        """Return a function that closes the batch and returns the batched signature of `digest`."""
        if not self.is_open:
            raise ValueError("the signature batch is closed")
        self._leaves.append(_hash_pair(digest, salt))
        self._paths.append(salt)
        return partial(self._get_signature, len(self._paths) - 1)

    def _get_signature(self, index: int) -> bytes:
        if not self._root_signature:
            self._root_signature = self._sign(self._build_subtree(range(len(self._leaves))))
        return self._root_signature + self._paths[index]

    def _build_subtree(self, indexes: range) -> bytes:
        """Return the root of the leaves at `indexes`, and extend their paths up to it."""
        if len(indexes) == 1:
            return self._leaves[indexes[0]]
        middle = len(indexes) // 2
        left_root, right_root = self._build_subtree(indexes[:middle]), self._build_subtree(indexes[middle:])
        for index in indexes:
            self._paths[index] += right_root if index < indexes[middle] else left_root
        return _hash_pair(left_root, right_root)


def verify_batched_signature(public_key: bytes, digest: bytes, signature: bytes) -> bool:
    """Like `verify_signature`. A plain signature is a batched one with an empty path."""
    if len(signature) not in _SIGNATURE_SIZES:
        return False
    for start in range(SIGNATURE_SIZE, len(signature), DIGEST_SIZE):
        digest = _hash_pair(digest, signature[start : start + DIGEST_SIZE])
    return verify_signature(public_key, digest, signature[:SIGNATURE_SIZE])


def _hash_pair(left: bytes, right: bytes) -> bytes:
    return blake3(left + right if left < right else right + left, key=_NODE_KEY).digest()
