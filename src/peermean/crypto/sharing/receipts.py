"""Receipts: a holder's MAC for each possible verifier, so that the dealer can choose the group afterwards.

A MAC key is any 32-byte secret of the holder and the verifier. The dealer cannot check a tag.
"""

import hmac
from collections.abc import Mapping

import numpy as np

from peermean.crypto.batch_hashing import KEY_WORD_COUNT, WordMatrix, hash_rows
from peermean.crypto.field import ELEMENT_SIZE, encode_vector
from peermean.crypto.hashing import compute_digest
from peermean.crypto.modular import BYTES, compile_kernel
from peermean.crypto.sharing.fingerprints import Sharing, Statement
from peermean.crypto.sharing.parameters import SHARE_COUNT
from peermean.decoding import ProtocolViolationError

TAG_SIZE = 16
RECEIPT_SIZE = SHARE_COUNT * TAG_SIZE
_TAG_WORD_COUNT = TAG_SIZE // ELEMENT_SIZE
_TAG_DOMAIN = int.from_bytes(b"tag", "little")


def compute_receipt_subject(
    sharing: Sharing, statement: Statement, joint_fingerprints: bytes, version_digest: bytes
) -> bytes:
    """Cover `joint_fingerprints` too, or the verifiers could be shown others than the holders checked.

    Holders store the share under `version_digest`, and a dealer can sign several versions of one statement.
    """
    return compute_digest(
        "sharing/receipt", sharing.digest, statement.digest, joint_fingerprints, version_digest
    )


def create_receipt(subject: bytes, share_index: int, mac_keys: Mapping[int, bytes]) -> bytes:
    """`mac_keys` has the key for each active share index of the verifiers' shard."""
    return _compute_tags(subject, bytes([share_index]) * len(mac_keys), mac_keys)


def extract_tag(receipt: bytes, verifier_index: int) -> bytes:
    """Return the part of `receipt` that the dealer forwards to the verifier at `verifier_index`."""
    if len(receipt) != RECEIPT_SIZE:
        raise ProtocolViolationError(f"receipt has {len(receipt)} bytes, expected {RECEIPT_SIZE}")
    return receipt[verifier_index * TAG_SIZE : (verifier_index + 1) * TAG_SIZE]


def find_confirmed_indexes(
    subject: bytes, tags: Mapping[int, bytes], mac_keys: Mapping[int, bytes]
) -> set[int]:
    """Return the share indexes in `mac_keys` that have a valid tag in `tags`."""
    expected = _compute_tags(subject, bytes(mac_keys), mac_keys)
    return {
        index for index in mac_keys if hmac.compare_digest(tags.get(index, b""), extract_tag(expected, index))
    }


def _compute_tags(subject: bytes, share_indexes: bytes, mac_keys: Mapping[int, bytes]) -> bytes:
    """Return a receipt with a tag for each of `mac_keys`, which covers the same item of `share_indexes`."""
    return encode_vector(_hash_messages(subject, share_indexes, b"".join(mac_keys.values()), bytes(mac_keys)))


@compile_kernel(BYTES, BYTES, BYTES, BYTES)
def _hash_messages(subject: bytes, share_indexes: bytes, mac_keys: bytes, key_indexes: bytes) -> WordMatrix:
    """A tag is the truncated BLAKE3 digest of the key, the subject and the holder's share index."""
    keys = np.frombuffer(mac_keys, np.uint32).reshape(len(key_indexes), KEY_WORD_COUNT)
    subject_words = np.frombuffer(subject, np.uint32).reshape(KEY_WORD_COUNT)
    messages = np.empty((len(keys), KEY_WORD_COUNT + 1), np.uint32)
    for row in range(len(keys)):
        for word in range(KEY_WORD_COUNT):
            messages[row, word] = subject_words[word]
        messages[row, KEY_WORD_COUNT] = share_indexes[row]
    digests, tags = (
        hash_rows(keys, messages, _TAG_DOMAIN),
        np.zeros((SHARE_COUNT, _TAG_WORD_COUNT), np.uint32),
    )
    for row in range(len(keys)):
        for word in range(_TAG_WORD_COUNT):
            tags[key_indexes[row], word] = digests[row, word]
    return tags
