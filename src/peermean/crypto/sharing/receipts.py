"""Receipts: a holder's MAC for each possible verifier, so that the dealer can choose the group afterwards.

A MAC key is any 32-byte secret of the holder and the verifier. The dealer cannot check a tag.
"""

import hmac
from collections.abc import Sequence

from blake3 import blake3

from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.fingerprints import Sharing, Statement
from peermean.crypto.sharing.parameters import SHARE_COUNT
from peermean.decoding import ProtocolViolationError

TAG_SIZE = 16
RECEIPT_SIZE = SHARE_COUNT * TAG_SIZE


def compute_receipt_subject(sharing: Sharing, statement: Statement, joint_fingerprints: bytes) -> bytes:
    """Cover `joint_fingerprints` too, or the verifiers could be shown others than the holders checked."""
    return compute_digest("sharing/receipt", sharing.digest, statement.digest, joint_fingerprints)


def create_receipt(subject: bytes, share_index: int, mac_keys: Sequence[bytes | None]) -> bytes:
    """`mac_keys` has the key for each share index of the verifiers' shard, or None for a removed one."""
    if len(mac_keys) != SHARE_COUNT:
        raise ValueError(f"mac_keys has {len(mac_keys)} items, expected {SHARE_COUNT}")
    return b"".join([_compute_tag(subject, share_index, key) if key else bytes(TAG_SIZE) for key in mac_keys])


def extract_tag(receipt: bytes, verifier_index: int) -> bytes:
    """Return the part of `receipt` that the dealer forwards to the verifier at `verifier_index`."""
    if len(receipt) != RECEIPT_SIZE:
        raise ProtocolViolationError(f"receipt has {len(receipt)} bytes, expected {RECEIPT_SIZE}")
    return receipt[verifier_index * TAG_SIZE : (verifier_index + 1) * TAG_SIZE]


def verify_tag(subject: bytes, share_index: int, mac_key: bytes, tag: bytes) -> bool:
    return hmac.compare_digest(tag, _compute_tag(subject, share_index, mac_key))


def _compute_tag(subject: bytes, share_index: int, mac_key: bytes) -> bytes:
    return blake3(subject + share_index.to_bytes(), key=mac_key).digest(TAG_SIZE)
