"""The items of a dealing, their evaluation points, and the encodings of shares and fingerprints.

The neighbor at offset `k` of the dealer's neighbor list holds the point `k + 1`. Every item is a vector of
polynomials of degree F:

| Item           | Content                        | Point of the secret       |
|----------------|--------------------------------|---------------------------|
| 0              | the masked input y             | 0                         |
| 1 to degree    | the mask issued to that holder | the holder's own point    |
| degree + 1     | the lane mask, if any          | 0                         |

A payload is the value at one point: a 32-byte seed that expands to it, or the encoded vector. The basis of an
item is its values at the secret's point and the next F holders' points. An honest dealer derives all of them
from seeds, except the masked input. A fingerprint table holds the F + 1 fingerprints of each item's basis,
which determine those at every other point.
"""

from collections.abc import Sequence
from functools import cache

import numpy as np
from blake3 import blake3

from peermean.crypto.field import (
    ELEMENT_SIZE,
    FieldMatrix,
    FieldVector,
    decode_vector,
    encode_vector,
    expand_seed,
    multiply_matrices,
)
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.secret_sharing import compute_lagrange_weights
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.step import ProtocolViolationError

SEED_SIZE = 32
SHARE_THRESHOLD = FAULT_BOUND + 1
INPUT_ITEM = 0
FIRST_MASK_ITEM = 1
_SHARE_HASH_KEY = compute_digest("share")

Payload = bytes | memoryview


def get_lane_item(degree: int) -> int:
    return degree + 1


def get_secret_point(item: int, degree: int) -> int:
    return 0 if item == get_lane_item(degree) else item


@cache
def get_basis_points(item: int, degree: int) -> tuple[int, ...]:
    secret_point = get_secret_point(item, degree)
    return (secret_point, *((secret_point + offset) % degree + 1 for offset in range(FAULT_BOUND)))


@cache
def get_interpolated_points(item: int, degree: int) -> tuple[int, ...]:
    """Return the holders' points outside the basis of `item`."""
    return tuple(point for point in range(1, degree + 1) if point not in get_basis_points(item, degree))


def split_seeds(data: bytes) -> list[bytes]:
    return [data[start : start + SEED_SIZE] for start in range(0, len(data), SEED_SIZE)]


def hash_payload(payload: Payload) -> bytes:
    return blake3(payload, key=_SHARE_HASH_KEY).digest()


def get_share_hash(share_hashes: bytes, point: int) -> bytes:
    return share_hashes[point * DIGEST_SIZE : (point + 1) * DIGEST_SIZE]


def decode_peer_vector(data: Payload, length: int) -> FieldVector:
    try:
        return decode_vector(data, length)
    except ValueError as error:
        raise ProtocolViolationError(f"malformed vector of length {length}: {error}") from error


def expand_payload(payload: Payload, length: int) -> FieldVector:
    """Return the vector of `payload`. Blinding makes every encoded vector longer than a seed."""
    if len(payload) == SEED_SIZE:
        return expand_seed(bytes(payload), length)
    return decode_peer_vector(payload, length)


def expand_payloads(payloads: Sequence[Payload], length: int) -> FieldMatrix:
    """Return the matrix whose rows are the vectors of `payloads`."""
    if not set(map(len, payloads)) <= {SEED_SIZE, length * ELEMENT_SIZE}:
        raise ProtocolViolationError(f"a payload is neither a seed nor a vector of length {length}")
    rows = [
        encode_vector(expand_seed(bytes(payload), length)) if len(payload) == SEED_SIZE else payload
        for payload in payloads
    ]
    return decode_peer_vector(b"".join(rows), len(rows) * length).reshape(-1, length)


def decode_table(data: bytes, item_count: int, row_length: int = FINGERPRINT_LENGTH) -> FieldMatrix:
    """Return F + 1 consecutive rows per item."""
    return decode_peer_vector(data, item_count * SHARE_THRESHOLD * row_length).reshape(-1, row_length)


def get_secret_rows(table: FieldMatrix) -> FieldMatrix:
    return table[::SHARE_THRESHOLD]


def evaluate_table(table: FieldMatrix, first_item: int, point: int, degree: int) -> FieldMatrix:
    """Return the row that `table` implies at `point` for each of its items, which start at `first_item`."""
    items = range(first_item, first_item + len(table) // SHARE_THRESHOLD)
    return multiply_matrices(_compute_table_weights(items, point, degree), table)


@cache
def _compute_table_weights(items: range, point: int, degree: int) -> FieldMatrix:
    weights = np.zeros((len(items), len(items), SHARE_THRESHOLD), np.uint32)
    for index, item in enumerate(items):
        weights[index, index] = compute_lagrange_weights(get_basis_points(item, degree), point)
    return weights.reshape(len(items), -1)


def require_equal(actual: FieldVector, expected: FieldVector, description: str) -> None:
    if actual.tobytes() != expected.tobytes():
        raise ProtocolViolationError(f"{description} does not match its fingerprint")
